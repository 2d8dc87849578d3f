package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.harness.DelayRelay;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.PrivateNamespaces;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * A written request arrives within the bound on which a pod's next owner relies. The fetcher keeps its authority, so it resets
 * no connection, just like a paused owner.
 */
@Tag("slow")
@ExtendWith(PrivateNamespaces.class)
class ArrivalBoundTest {
    private static final String SERVER_ADDRESS = "192.0.2.1";
    private static final String CLIENT_ADDRESS = "192.0.2.2";
    private static final int CONTROL_PORT = 9000;
    private static final String ORIGIN = "http://" + SERVER_ADDRESS + ":" + (CONTROL_PORT + 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The last request that is written may exceed the congestion window; a successor holds a permit back for it. */
    private static final int HOLDBACK_COUNT = 1;

    @BeforeAll
    static void requireRelay() {
        DelayRelay.assumeAvailable();
    }

    @Test
    void writesNoHttp2RequestBehindFullCongestionWindow(@TempDir Path unusedDirectory) throws Exception {
        try (DelayRelay relay = DelayRelay.connectLocalAddresses(CLIENT_ADDRESS, SERVER_ADDRESS)) {
            verifyArrivalBound(relay);
        }
    }

    private static void verifyArrivalBound(DelayRelay relay) throws Exception {
        FetchPolicy policy =
                new FetchPolicy(List.of(ORIGIN + "/*/"), List.of(ORIGIN), List.of(), List.of(ORIGIN), true);
        OriginLayout layout = OriginLayout.ofPortRange(false, List.of(SERVER_ADDRESS), CONTROL_PORT, 1);
        EventLoopGroup group = Transports.createEventLoopGroup(1, "test-fetch");
        try (Simulator simulator = Simulator.start(
                        FaultRun.WORLD, ServerSettings.DEFAULT, new ProcessAssignment(layout, 0, null));
                PodFetcher fetcher = new PodFetcher(
                        FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, group, TimeSource.SYSTEM)) {
            requestDocuments(fetcher, "warm-up", 500);
            Conditions.waitUntil("the warm-up has ended", () -> fetcher.getOpenDocumentCount() == 0);
            assertThat(simulator.getReport().requestCount()).isEqualTo(500);

            relay.setDelay(Duration.ofSeconds(2), SERVER_ADDRESS);
            requestDocuments(fetcher, "first", 1);
            // A retransmission timeout reduces the congestion window to one segment.
            Thread.sleep(500);
            requestDocuments(fetcher, "burst", 500);
            Thread.sleep(200);

            long writtenCount = fetcher.getCount(FetchCounter.REQUESTS_SENT);
            Thread.sleep(Duration.ofNanos(SendAuthority.ARRIVAL_BOUND_NANOS).toMillis());
            assertThat(writtenCount - simulator.getReport().requestCount())
                    .as("the requests still in transit after the arrival bound")
                    .isLessThanOrEqualTo(HOLDBACK_COUNT);
            Conditions.waitUntil(
                    "the burst has arrived", () -> simulator.getReport().requestCount() >= 1_001);
        } finally {
            group.shutdownGracefully().sync();
        }
    }

    /** Requests one document from each of {@code podCount} pods. */
    private static void requestDocuments(PodFetcher fetcher, String podPrefix, int podCount) {
        long nowNanos = System.nanoTime();
        FetchSession session = fetcher.openSession(
                new FetchContext("user", null, nowNanos, nowNanos + TIMEOUT.toNanos(), (int) TIMEOUT.toMillis(), 0),
                (requestId, result) -> {});
        for (int index = 0; index < podCount; index++) {
            session.requestDocument(index, ORIGIN + "/" + podPrefix + index + "/document", FetchPriority.NORMAL);
        }
        session.flushRequests();
    }
}
