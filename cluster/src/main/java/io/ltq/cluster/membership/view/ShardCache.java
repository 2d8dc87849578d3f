package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One value per shard, in pages that are allocated on first use, so that a new view costs no array of all shards.
 * Thread-safe; a race may lose a value, which the caller computes again.
 */
final class ShardCache<T> {
    private static final int PAGE_SIZE = 256;

    private final AtomicReferenceArray<@Nullable AtomicReferenceArray<@Nullable T>> pages =
            new AtomicReferenceArray<>(SHARD_COUNT / PAGE_SIZE);

    @Nullable
    T findValue(int shard) {
        AtomicReferenceArray<@Nullable T> page = pages.get(shard / PAGE_SIZE);
        return page == null ? null : page.get(shard % PAGE_SIZE);
    }

    void putValue(int shard, @Nullable T value) {
        AtomicReferenceArray<@Nullable T> page = pages.get(shard / PAGE_SIZE);
        if (page == null) {
            page = new AtomicReferenceArray<>(PAGE_SIZE);
            pages.setRelease(shard / PAGE_SIZE, page);
        }
        page.setRelease(shard % PAGE_SIZE, value);
    }
}
