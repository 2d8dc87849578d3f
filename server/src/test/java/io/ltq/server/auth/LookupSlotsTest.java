package io.ltq.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LookupSlotsTest {
    private final LookupSlots slots = new LookupSlots(2);

    @Test
    void evictsOldestLookupForNewOne() {
        CompletableFuture<String> oldest = startHangingLookup();
        CompletableFuture<String> newer = startHangingLookup();

        assertThat(startImmediateLookup()).isCompletedWithValue("keys");

        assertThat(oldest).isCompletedWithValue("evicted");
        assertThat(newer).isNotDone();
    }

    @Test
    void releasesSlotsOfEndedLookups() {
        CompletableFuture<String> oldest = startHangingLookup();

        startImmediateLookup();
        slots.runLookup(eviction -> CompletableFuture.failedFuture(new IllegalStateException()));
        startImmediateLookup();

        assertThat(oldest).isNotDone();
    }

    private CompletableFuture<String> startHangingLookup() {
        return slots.runLookup(eviction -> eviction.thenApply(unused -> "evicted"));
    }

    private CompletableFuture<String> startImmediateLookup() {
        return slots.runLookup(eviction -> CompletableFuture.completedFuture("keys"));
    }
}
