package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.Transports;
import io.ltq.server.warmup.WarmUp;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void traversesItsOwnPodsThroughAnEncryptedPeerConnection(@TempDir Path directory) throws Exception {
        EventLoopGroup loops = Transports.createEventLoopGroup(2, "test");
        PeerConfig peerConfig = new PeerConfig("unused.invalid", 1, ClusterCertificates.generate(directory), 1 << 20);
        WarmUp warmUp = new WarmUp(FetchConfig.DEFAULT, peerConfig, loops, loops, ForkJoinPool.commonPool());
        try {
            // On a slow machine, the first runs only load classes.
            Awaitility.await()
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() ->
                            assertThat(warmUp.runQueries(Duration.ofSeconds(2))).isGreaterThan(1_000));
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
        }
    }
}
