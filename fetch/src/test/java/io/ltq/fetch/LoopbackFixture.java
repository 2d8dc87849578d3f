package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.junit.jupiter.api.AfterEach;

/** A fetcher that may contact only the test's own servers. Tests change its fields before the first request. */
abstract class LoopbackFixture {
    static final int GENEROUS_TIMEOUT_MS = 30_000;

    private final EventLoopGroup group = Transports.createEventLoopGroup(2, "test-fetch");
    final List<TestServer> servers = new ArrayList<>();
    private PodFetcher fetcher;

    final List<String> resolvedHosts = new CopyOnWriteArrayList<>();
    final Map<String, List<InetAddress>> addressesByHost = new ConcurrentHashMap<>();
    final List<FetchSession> sessions = new CopyOnWriteArrayList<>();
    FetchConfig config = FetchConfig.DEFAULT;
    SendAuthority authority = SendAuthority.EXCLUSIVE;
    TimeSource timeSource = TimeSource.SYSTEM;
    String user = "user";
    int resolverDelayMs;
    int fetchTimeoutMs = GENEROUS_TIMEOUT_MS;
    volatile FetchPolicy policy = new FetchPolicy(List.of(), List.of(), List.of(), List.of(), true);

    @AfterEach
    void stopAll() {
        if (fetcher != null) {
            fetcher.close();
        }
        group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        servers.forEach(TestServer::close);
    }

    /** Starts a plain server, whose first path segments are pods, and adds it to all lists of the policy. */
    TestServer startServer(Protocol protocol, Consumer<Call> handler) {
        TestServer server = addServer(new TestServer(protocol, null, handler));
        List<String> origins = servers.stream().map(TestServer::getOrigin).toList();
        policy = createPolicy(
                origins,
                origins,
                servers.stream()
                        .filter(other -> other.protocol == Protocol.HTTP_2)
                        .map(TestServer::getOrigin)
                        .toList());
        return server;
    }

    /** Restricts the policy to {@code origins}, whose first path segments are pods, over HTTP/1.1 and without bearer tokens. */
    void setPodOrigins(List<String> origins) {
        policy = createPolicy(origins, List.of(), List.of());
    }

    private static FetchPolicy createPolicy(
            List<String> origins, List<String> bearerOrigins, List<String> http2Origins) {
        List<String> podPatterns =
                origins.stream().map(origin -> origin + "/*/").toList();
        return new FetchPolicy(podPatterns, origins, bearerOrigins, http2Origins, true);
    }

    /** Starts a server for the host {@code pod.test}. */
    TestServer startTlsServer(Protocol protocol, X509Bundle issuer, Consumer<Call> handler) throws Exception {
        return startTlsServer(protocol, issuer, "pod.test", handler);
    }

    TestServer startTlsServer(Protocol protocol, X509Bundle issuer, String certificateName, Consumer<Call> handler)
            throws Exception {
        X509Bundle leaf = new CertificateBuilder()
                .subject("CN=pod")
                .addExtensionOctetString(
                        Extension.subjectAlternativeName.getId(),
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, certificateName)).getEncoded())
                .buildIssuedBy(issuer);
        SslContext tls = SslContextBuilder.forServer(leaf.getKeyPair().getPrivate(), leaf.getCertificatePath())
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        protocol == Protocol.HTTP_2 ? "h2" : "http/1.1"))
                .build();
        return addServer(new TestServer(protocol, tls, handler));
    }

    /** Starts a TLS server, makes it the only trusted and allowed one, and returns its origin. */
    String startTrustedTlsServer(Protocol protocol, Consumer<Call> handler) throws Exception {
        X509Bundle issuer = new CertificateBuilder()
                .subject("CN=Test CA")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        String origin =
                "https://pod.test:" + startTlsServer(protocol, issuer, handler).getPort();
        config = new FetchConfig(0, 1000, 10, Duration.ZERO, Duration.ZERO, List.of(issuer.getCertificate()));
        setPodOrigins(List.of(origin));
        return origin;
    }

    TestServer addServer(TestServer server) {
        servers.add(server);
        return server;
    }

    void setLimits(int maxDocumentBytes, int maxConnections) {
        config = new FetchConfig(
                config.cacheBytes(),
                maxDocumentBytes,
                maxConnections,
                config.maxFlushInterval(),
                config.hedgeDelay(),
                List.of());
    }

    /** A host name resolves to 127.0.0.1 unless {@link #addressesByHost} has it. */
    PodFetcher getFetcher() {
        if (fetcher == null) {
            fetcher = new PodFetcher(config, () -> policy, authority, group, timeSource, eventLoop -> host -> {
                resolvedHosts.add(host);
                Executor resolverExecutor = resolverDelayMs == 0
                        ? Runnable::run
                        : task -> eventLoop.schedule(task, resolverDelayMs, MILLISECONDS);
                return CompletableFuture.supplyAsync(
                        () -> addressesByHost.getOrDefault(host, List.of(NetUtil.LOCALHOST4)), resolverExecutor);
            });
        }
        return fetcher;
    }

    FetchResult fetchDocument(String url) {
        return fetchDocument(url, null);
    }

    FetchResult fetchDocument(String url, PodCredential credential) {
        return startQuery(List.of(url), credential).get(0).join();
    }

    List<FetchResult> fetchDocuments(List<String> urls, PodCredential credential) {
        return startQuery(urls, credential).stream()
                .map(CompletableFuture::join)
                .toList();
    }

    List<CompletableFuture<FetchResult>> startQuery(List<String> urls, PodCredential credential) {
        return startQuery(urls, credential, null);
    }

    List<CompletableFuture<FetchResult>> startQuery(
            List<String> urls, PodCredential credential, PredicateSet predicates) {
        List<CompletableFuture<FetchResult>> results = urls.stream()
                .map(url -> new CompletableFuture<FetchResult>().orTimeout(2 * GENEROUS_TIMEOUT_MS, MILLISECONDS))
                .toList();
        startQuery(
                urls,
                credential,
                predicates,
                (requestId, result) -> results.get(requestId).complete(result));
        return results;
    }

    void startQuery(List<String> urls, PodCredential credential, PredicateSet predicates, FetchListener listener) {
        long nowNanos = System.nanoTime();
        FetchContext context = new FetchContext(
                        user, credential, nowNanos, nowNanos + MINUTES.toNanos(1), fetchTimeoutMs, 60)
                .withPredicates(predicates);
        FetchSession session = getFetcher().openSession(context, listener);
        sessions.add(session);
        for (int index = 0; index < urls.size(); index++) {
            session.requestDocument(index, urls.get(index), index == 0 ? FetchPriority.URGENT : FetchPriority.NORMAL);
        }
        session.flushRequests();
    }

    static List<String> createUrls(int count, IntFunction<String> urlFactory) {
        return IntStream.range(0, count).mapToObj(urlFactory).toList();
    }

    static void assertWithinPodLimit(List<Call> calls) {
        for (int index = 10; index < calls.size(); index++) {
            assertThat(calls.get(index).arrivalNanos() - calls.get(index - 10).arrivalNanos())
                    .isGreaterThan(SECONDS.toNanos(1));
        }
    }

    static void assertMissed(FetchResult result, Reason reason, String... detailParts) {
        assertThat(result).isInstanceOfSatisfying(FetchResult.Missed.class, missed -> {
            assertThat(missed.reason()).as("%s", missed).isEqualTo(reason);
            assertThat(missed.detail()).isNotBlank();
            Stream.of(detailParts).forEach(part -> assertThat(missed.detail()).contains(part));
        });
    }

    static String getBodyText(FetchResult result) {
        assertThat(result).isInstanceOf(FetchResult.Fetched.class);
        return new String(((FetchResult.Fetched) result).body(), UTF_8);
    }
}
