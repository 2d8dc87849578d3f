package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The pod limit holds as a server's process sees it, although its kernel buffers requests beyond their timeout. */
class SuspendedServerTest extends LoopbackFixture {
    /** Longer than a request stays open, plus the arrival bound and the release delay of its permit. */
    private static final long SUSPENSION_NANOS = SECONDS.toNanos(8);

    /** Far less than the time after which permits are released without evidence. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);

    @ParameterizedTest
    @EnumSource
    void keepsThePodLimitWhenTheServerResumes(Protocol protocol) throws InterruptedException {
        TestServer server = startServer(protocol, Call::sendTurtle);
        List<String> urls = createUrls(20, index -> server.getOrigin() + "/pod/" + index);
        assertThat(fetchDocument(server.getOrigin() + "/other/doc")).isInstanceOf(Fetched.class);

        fetchTimeoutMs = 1_000;
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        CompletableFuture<Void> suspension = new CompletableFuture<>();
        server.calls.get(0).context().executor().execute(() -> {
            suspension.complete(null);
            resumption.join();
        });
        // The server's thread may still be reading, and would answer the next requests before it runs the task.
        suspension.join();
        try {
            for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < SUSPENSION_NANOS; ) {
                assertThat(fetchDocuments(urls, null))
                        .extracting(result -> ((Missed) result).reason())
                        .isSubsetOf(Reason.TIMEOUT, Reason.POD_UNAVAILABLE);
                Thread.sleep(100);
            }
            fetchTimeoutMs = GENEROUS_TIMEOUT_MS;
            var results = startQuery(urls, null);
            resumption.complete(null);
            assertThat(results)
                    .allSatisfy(result ->
                            assertThat(result).succeedsWithin(RECOVERY_TIMEOUT).isInstanceOf(Fetched.class));
        } finally {
            resumption.complete(null);
        }
        assertWithinPodLimit(server.calls.subList(1, server.calls.size()));
    }

    /**
     * At a direct origin, the pod has no permit left for a request that could show that its server reads. Any other may have
     * queued the requests, so the pod needs one of a node's standby permits.
     */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void retriesTheOnlyPodOfAnOriginAfterItsStall(boolean usesTls, boolean isDirect) throws Exception {
        AtomicBoolean stalled = new AtomicBoolean(true);
        Consumer<Call> handler = call -> {
            if (!stalled.get()) {
                call.sendTurtle();
            }
        };
        String origin = usesTls
                ? startTrustedServer(handler)
                : startServer(Protocol.HTTP_1, handler).getOrigin();
        List<String> urls = createUrls(20, index -> origin + "/pod/" + index);
        if (isDirect) {
            config = new FetchConfig(
                    0, 1000, 100, Duration.ZERO, Duration.ZERO, config.extraCaCertificates(), List.of(origin));
        } else {
            authority = (shard, nowNanos) -> PermitGrant.of(10, 7);
        }
        fetchTimeoutMs = 2_000;
        assertThat(fetchDocuments(urls, null)).hasOnlyElementsOfType(Missed.class);

        stalled.set(false);
        await().atMost(RECOVERY_TIMEOUT).until(() -> fetchDocument(urls.get(19)) instanceof Fetched);
    }

    private String startTrustedServer(Consumer<Call> handler) throws Exception {
        X509Bundle issuer = new CertificateBuilder()
                .subject("CN=Test CA")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        String origin = "https://pod.test:"
                + startTlsServer(Protocol.HTTP_1, issuer, handler).getPort();
        config = new FetchConfig(0, 1000, 100, Duration.ZERO, Duration.ZERO, List.of(issuer.getCertificate()));
        policy = new FetchPolicy(List.of(origin + "/*/"), List.of(origin), List.of(), List.of(), true);
        return origin;
    }
}
