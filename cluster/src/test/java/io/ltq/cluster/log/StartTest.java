package io.ltq.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.ClusterTimes;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StartTest extends LogClusterTestBase {
    @Test
    @Tag("slow")
    void waitsForCoordinatorsThatFailDuringTheStart() throws Exception {
        cluster.getMetadata().listChildren("/ledgers");
        cluster.stopCoordinator();
        FutureTask<BookKeeperLogStore> start = new FutureTask<>(() -> cluster.startNode("a"));
        new Thread(start).start();

        try {
            assertThatThrownBy(() -> start.get(4 * ClusterTimes.COORDINATOR_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isInstanceOf(TimeoutException.class);
        } finally {
            cluster.startCoordinator();
        }

        assertThat(start).succeedsWithin(Duration.ofMinutes(2));
    }
}
