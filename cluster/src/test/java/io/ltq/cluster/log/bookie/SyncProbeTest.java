package io.ltq.cluster.log.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SyncProbeTest {
    @Test
    void reportsDiskOnlyWhileItsSyncIsOverdue() {
        List<CompletableFuture<Void>> syncs = new ArrayList<>();
        SyncProbe probe = new SyncProbe(() -> {
            syncs.add(new CompletableFuture<>());
            return syncs.get(syncs.size() - 1);
        });
        for (int call = 0; call < SyncProbe.MAX_PENDING_CALL_COUNT; call++) {
            assertThat(probe.probeDisk()).isTrue();
        }

        assertThat(probe.probeDisk()).isFalse();
        assertThat(syncs).hasSize(1);

        syncs.get(0).complete(null);
        assertThat(probe.probeDisk()).isTrue();
    }
}
