package io.ltq.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final long CAPACITY_BYTES = 512_000;

    private final MemoryPool pool = new MemoryPool(CAPACITY_BYTES);

    @Test
    void revokesCacheForWorkingMemoryAndRestoresIt() {
        MemoryAccount working = MemoryAccount.ofWorkingMemory("working", 400_000, CAPACITY_BYTES);
        MemoryAccount cached = MemoryAccount.ofCache("cache", 300_000);
        Cache<Integer, Integer> cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cached.getLimitBytes())
                .weigher((Integer key, Integer value) -> 1_000)
                .build();
        cached.limitCache(cache);
        pool.addAccounts(List.of(working, cached));
        IntStream.range(0, 300).forEach(key -> cache.put(key, key));
        assertThat(cache.estimatedSize()).isEqualTo(300);

        working.addUsage(CAPACITY_BYTES - 75_000);
        assertThat(cache.estimatedSize()).isEqualTo(75);

        working.addUsage(-working.getUsedBytes());
        assertThat(cached.getLimitBytes()).isEqualTo(300_000);
    }

    @Test
    void withholdsHeadroomOnlyFromCaches() {
        MemoryAccount working = MemoryAccount.ofWorkingMemory("working", 0, CAPACITY_BYTES);
        MemoryAccount cached = MemoryAccount.ofCache("cache", CAPACITY_BYTES);
        new MemoryPool(CAPACITY_BYTES, 12_000).addAccounts(List.of(working, cached));

        working.addUsage(250_000);

        assertThat(cached.getLimitBytes()).isEqualTo(250_000);
        assertThat(working.getLimitBytes()).isEqualTo(CAPACITY_BYTES);
    }

    @Test
    void keepsGuaranteeFromOtherWorkingMemory() {
        MemoryAccount first = MemoryAccount.ofWorkingMemory("first", 200_000, CAPACITY_BYTES);
        MemoryAccount second = MemoryAccount.ofWorkingMemory("second", 12_000, CAPACITY_BYTES);
        pool.addAccounts(List.of(first, second));
        assertThat(second.getLimitBytes()).isEqualTo(312_000);

        second.addUsage(312_000);
        assertThat(first.getLimitBytes()).isEqualTo(200_000);
    }

    /** The maxima add up to three times the capacity. */
    @Test
    void boundsTotalWhileAllConsumersAreAtTheirLimits() {
        List<MemoryAccount> working = IntStream.range(0, 8)
                .mapToObj(index -> MemoryAccount.ofWorkingMemory("working", 10_000L * index, CAPACITY_BYTES / 4))
                .toList();
        pool.addAccounts(working);
        pool.addAccounts(List.of(
                MemoryAccount.ofCache("first", CAPACITY_BYTES / 2),
                MemoryAccount.ofCache("second", CAPACITY_BYTES / 2)));
        Random random = new Random(1);
        long peakBytes = 0;
        for (int step = 0; step < 100_000; step++) {
            MemoryAccount account = working.get(random.nextInt(working.size()));
            int byteCount = 1 + random.nextInt(random.nextBoolean() ? 100 : 20_000);
            if (random.nextInt(200) == 0) {
                account.addUsage(-account.getUsedBytes());
            } else if (account.hasRoom(byteCount)) {
                account.addUsage(byteCount);
            }
            peakBytes = Math.max(peakBytes, pool.getWorkingBytes());
            assertThat(pool.getWorkingBytes() + pool.getCacheLimitBytes())
                    .isLessThanOrEqualTo(CAPACITY_BYTES + working.size() * pool.granularityBytes);
        }
        assertThat(peakBytes).isGreaterThan(CAPACITY_BYTES * 99 / 100);
    }
}
