package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionHandlingTest extends LoopbackFixture {
    @ParameterizedTest
    @EnumSource
    void keepsPodLimitAcrossSpellings(Protocol protocol) {
        TestServer server = startServer(protocol, Call::sendTurtle);
        List<String> spellings = List.of("/alice/", "/%61lice/", "/x/../alice/", "//alice/");

        assertThat(fetchDocuments(createUrls(16, index -> server.getOrigin() + spellings.get(index % 4) + index), null))
                .hasOnlyElementsOfType(Fetched.class);
        assertWithinPodLimit(server.calls);
        assertThat(getFetcher().getOpenDocumentCount()).isZero();
    }

    /** Enough requests for one of many origins that they are batched, and its new pods move to other event loops. */
    @Test
    void keepsPodLimitWhileDominantOriginSpreadsOverLoops() {
        TestServer server = startServer(Protocol.HTTP_2, Call::sendTurtle);
        List<String> podPatterns = new ArrayList<>(policy.podPatterns());
        podPatterns.addAll(createUrls(3, index -> "https://unused" + index + ".test/*/"));
        policy = new FetchPolicy(podPatterns, policy.allowedOrigins(), List.of(), policy.http2Origins(), true);
        List<String> urls =
                new ArrayList<>(createUrls(100, index -> server.getOrigin() + "/" + index % 10 + "/early" + index));
        urls.addAll(Collections.nCopies(9000, server.getOrigin() + "/popular/doc"));
        urls.addAll(createUrls(100, index -> server.getOrigin() + "/" + index % 20 + "/late" + index));

        assertThat(fetchDocuments(urls, null)).hasOnlyElementsOfType(Fetched.class);
        server.calls.stream()
                .collect(Collectors.groupingBy(call -> call.path().split("/", -1)[1]))
                .values()
                .forEach(ConnectionHandlingTest::assertWithinPodLimit);
    }

    /** Netty's HPACK decoder is the reference; a wrong table index would send one user's token for another. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 4096, 1_000_000})
    void sendsEachRequestWithItsOwnToken(int headerTableBytes) {
        TestServer server = startServer(
                Protocol.HTTP_2,
                call -> call.sendResponse(
                        200, call.headers().get("authorization").getBytes(UTF_8)));
        server.settings.headerTableSize(headerTableBytes).maxConcurrentStreams(50);
        Random random = new Random(headerTableBytes);
        Map<String, List<CompletableFuture<FetchResult>>> resultsByToken = new HashMap<>();
        for (int user = 0; user < 40; user++) {
            String token = user + "x".repeat(user == 7 ? 40_000 : random.nextInt(1500));
            String prefix = server.getOrigin() + "/" + user + "-";
            resultsByToken.put(
                    token,
                    startQuery(
                            createUrls(12, index -> prefix + index % 4 + "/" + index),
                            new PodCredential.Bearer(token)));
        }

        resultsByToken.forEach((token, results) -> assertThat(results)
                .allMatch(result -> getBodyText(result.join()).equals("Bearer " + token)));
    }

    @Test
    void retriesStaleConnectionOnNewOne() {
        Set<Channel> usedConnections = new HashSet<>();
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            if (usedConnections.add(call.getConnection())) {
                call.sendTurtle();
            } else {
                call.context().close();
            }
        });

        assertThat(fetchDocuments(createUrls(200, index -> server.getOrigin() + "/" + index + "/doc"), null))
                .hasOnlyElementsOfType(Fetched.class);
        assertThat(fetchDocuments(createUrls(200, index -> server.getOrigin() + "/" + index + "/other"), null))
                .hasOnlyElementsOfType(Fetched.class);
        assertThat(getFetcher().getCount(FetchCounter.RETRIES)).isPositive();
    }

    @Test
    void retriesStreamsAfterGoAway() {
        AtomicBoolean first = new AtomicBoolean(true);
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (first.getAndSet(false)) {
                call.sendGoAway(0, Http2Error.NO_ERROR);
            } else {
                call.sendTurtle();
            }
        });

        assertThat(fetchDocument(server.getOrigin() + "/a/doc")).isInstanceOf(Fetched.class);
        assertThat(server.calls).extracting(Call::getConnection).hasSize(2).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource
    void reportsPodThatDropsRequests(Protocol protocol) {
        TestServer server = startServer(protocol, call -> call.context().close());

        assertMissed(fetchDocument(server.getOrigin() + "/a/doc"), Reason.UNREACHABLE, "The server");
        assertThat(server.calls).hasSize(1);
    }

    @Test
    void leavesConnectionsToOtherOriginsWhileOneHangs() {
        setLimits(10_000, 40);
        TestServer hanging = startServer(Protocol.HTTP_1, call -> {});
        TestServer healthy = startServer(Protocol.HTTP_1, Call::sendTurtle);
        List<CompletableFuture<FetchResult>> hangingResults =
                startQuery(createUrls(200, index -> hanging.getOrigin() + "/" + index + "/doc"), null);
        await().until(() -> hanging.calls.size() >= 30);

        assertThat(fetchDocuments(createUrls(200, index -> healthy.getOrigin() + "/" + index + "/doc"), null))
                .hasOnlyElementsOfType(Fetched.class);
        assertThat(hangingResults).noneMatch(CompletableFuture::isDone);
        assertThat(hanging.calls).hasSizeLessThan(40);
    }

    /** At first the server stops reading each connection, so that requests stay in the socket buffers. */
    @Test
    void discardsBufferedRequestsOnLossOfAuthorityAndRepeatsThemLater() {
        AtomicInteger permitCount = new AtomicInteger(10);
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        AtomicBoolean reading = new AtomicBoolean();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (reading.get() && call.getConnection().config().isAutoRead()) {
                call.sendTurtle();
            } else {
                call.stopReading();
            }
        });
        List<CompletableFuture<FetchResult>> results = startQuery(
                createUrls(400, index -> server.getOrigin() + "/" + index + "/doc"),
                new PodCredential.Bearer("x".repeat(60_000)));
        await().pollInterval(Duration.ofMillis(5)).until(() -> !server.calls.isEmpty());

        // With authority, this only waits until the event loops have written all that they can.
        getFetcher().stopUnauthorizedSends().join();

        permitCount.set(0);
        getFetcher().stopUnauthorizedSends().join();
        Channel unread = server.calls.get(0).getConnection();
        await().until(() ->
                !unread.writeAndFlush(new DefaultHttp2PingFrame(0)).await().isSuccess());
        reading.set(true);
        permitCount.set(10);

        assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(Fetched.class);
    }

    @Test
    void appliesChangedPolicyToWaitingRequests() {
        AtomicInteger permitCount = new AtomicInteger();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        TestServer server = startServer(Protocol.HTTP_1, call -> call.sendStatus(401));
        List<CompletableFuture<FetchResult>> results = startQuery(
                createUrls(8, index -> server.getOrigin() + "/" + index + "/doc"), new PodCredential.Bearer("secret"));
        await().until(() -> getFetcher().getOpenDocumentCount() == 8);

        policy = new FetchPolicy(List.of(server.getOrigin()), policy.allowedOrigins(), List.of(), List.of(), true);
        permitCount.set(10);

        assertThat(results)
                .extracting(CompletableFuture::join)
                .containsOnly(new Missed(Reason.CREDENTIAL_WITHHELD, 401));
        assertThat(server.calls).noneMatch(call -> call.headers().contains("authorization"));
    }

    @Test
    void blocksOriginsThatAreNotAllowed() {
        TestServer server = addServer(new TestServer(Protocol.HTTP_1, null, Call::sendTurtle));
        String suffix = ":" + server.getPort() + "/a/doc";
        assertMissed(fetchDocument("https://unlisted.test" + suffix), Reason.BLOCKED_ADDRESS, "--allow-origin");

        policy = new FetchPolicy(List.of(), List.of(), List.of(), List.of(), false);

        assertThat(fetchDocuments(
                        List.of(
                                "http://plain.test" + suffix,
                                "https://127.0.0.1" + suffix,
                                "https://loopback.test" + suffix,
                                "http://"),
                        null))
                .allSatisfy(result -> assertMissed(result, Reason.BLOCKED_ADDRESS));
        assertThat(resolvedHosts).containsExactly("loopback.test");
        assertThat(getFetcher().getCount(FetchCounter.CONNECTIONS_OPENED)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void verifiesCertificatesAndNegotiatesProtocol(Protocol protocol) throws Exception {
        CertificateBuilder authorityBuilder =
                new CertificateBuilder().subject("CN=Test CA").setIsCertificateAuthority(true);
        X509Bundle trustedAuthority = authorityBuilder.buildSelfSigned();
        int trustedPort =
                startTlsServer(protocol, trustedAuthority, Call::sendTurtle).getPort();
        int untrustedPort = startTlsServer(protocol, authorityBuilder.buildSelfSigned(), Call::sendTurtle)
                .getPort();
        config = new FetchConfig(0, 1000, 10, Duration.ZERO, Duration.ZERO, List.of(trustedAuthority.getCertificate()));
        policy = new FetchPolicy(
                List.of(),
                List.of("https://*.test:" + trustedPort, "https://*.test:" + untrustedPort),
                List.of(),
                List.of(),
                true);

        assertThat(getBodyText(fetchDocument("https://pod.test:" + trustedPort + "/doc")))
                .isEqualTo(TestServer.TURTLE);
        assertThat(fetchDocuments(
                        List.of(
                                "https://other.test:" + trustedPort + "/doc",
                                "https://pod.test:" + untrustedPort + "/doc"),
                        null))
                .allSatisfy(result -> assertMissed(result, Reason.UNREACHABLE, "certificate is not accepted"));
    }
}
