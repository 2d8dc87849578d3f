package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A provider with a subdomain per pod and a wildcard certificate. Each document's body is its host's first label, and the provider has all hosts but those of control requests. */
class ConnectionSharingTest extends LoopbackFixture {
    private static final String SHARING_PROPERTY = "ltq.shareConnections";
    private static final int HOST_COUNT = 100;
    private static final String PRIMING_PATH = "/priming";

    private static final PodCredential CREDENTIAL = new PodCredential.Bearer("secret");

    private TestServer server;
    private volatile Consumer<Call> controlHandler = call -> call.sendStatus(404);
    private int primingCount;

    @BeforeEach
    void enableSharing() {
        System.setProperty(SHARING_PROPERTY, "true");
    }

    @AfterEach
    void disableSharing() {
        System.clearProperty(SHARING_PROPERTY);
    }

    @Test
    void sharesNothingByDefault() throws Exception {
        disableSharing();
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);

        assertReadsAllHosts("first");
        assertReadsAllHosts("second");

        assertThat(server.calls).hasSize(2 * HOST_COUNT).noneMatch(ConnectionSharingTest::isShared);
    }

    @Test
    void readsAllHostsOverFewConnections() throws Exception {
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);
        waitUntilShared();

        assertReadsAllHosts("pod");

        assertThat(listCalls("pod")).hasSize(HOST_COUNT).allMatch(ConnectionSharingTest::isShared);
        assertThat(listCalls("pod").stream().map(Call::getConnection).distinct())
                .hasSizeLessThanOrEqualTo(2);
    }

    /** The proxy chooses a backend by the name in the handshake, and its default backend lacks the pods named "other". */
    @ParameterizedTest
    @ValueSource(ints = {421, 404, 403, 302, 200, 503})
    void repeatsMisdirectedRequestOverOwnConnection(int status) throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (isShared(call) && getHostLabel(call).startsWith("other")) {
                call.sendStatus(status, "content-type", "text/html", "location", "/sign-up");
            } else {
                sendHostLabel(call);
            }
        });
        waitUntilShared();

        assertReadsAllHosts("other");
        assertThat(listCalls("other")).anyMatch(ConnectionSharingTest::isShared);

        assertReadsAllHosts("otherlater");
        assertThat(listCalls("otherlater")).hasSize(HOST_COUNT).noneMatch(ConnectionSharingTest::isShared);
    }

    @Test
    void sharesNothingWithDefaultBackendThatIgnoresAuthority() throws Exception {
        startProvider(
                Protocol.HTTP_2,
                call -> call.sendResponse(200, (isShared(call) ? "first0" : getHostLabel(call)).getBytes(UTF_8)));

        for (int round = 0;
                server.calls.stream()
                                .filter(call ->
                                        isShared(call) && !getHostLabel(call).startsWith("ltq"))
                                .count()
                        < 4;
                round++) {
            assertThat(round).as("rounds without samples").isLessThan(20);
            assertReadsAllHosts(round == 0 ? "first" : "round" + round + "-");
        }

        assertReadsAllHosts("last");
    }

    /** The default backend has the hosts that primed it, and answers for all others with one pod's documents. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesNoDocumentAndSendsNoCredentialIfDefaultBackendHasFallbackPod(boolean isPrivate) throws Exception {
        Consumer<Call> fallbackPod = call -> {
            if (isPrivate && !hasCredential(call)) {
                call.sendStatus(401);
            } else {
                call.sendResponse(200, "fallback".getBytes(UTF_8));
            }
        };
        startProvider(Protocol.HTTP_2, call -> {
            if (isShared(call) && getHostLabel(call).startsWith("other")) {
                fallbackPod.accept(call);
            } else {
                sendHostLabel(call);
            }
        });
        // The fallback pod lacks the path of the priming documents.
        controlHandler = call -> {
            if (call.path().equals(PRIMING_PATH)) {
                call.sendStatus(404);
            } else {
                fallbackPod.accept(call);
            }
        };
        waitUntilShared();

        assertReadsAllHosts("other", CREDENTIAL);
        assertReadsAllHosts("otheranonymous");

        assertThat(listCalls("other")).noneMatch(call -> isShared(call) && hasCredential(call));
        assertThat(listCalls("ltq"))
                .anyMatch(call -> !call.path().equals(PRIMING_PATH))
                .noneMatch(ConnectionSharingTest::hasCredential);
    }

    @Test
    void sendsNoCredentialToDefaultBackendThatLacksHost() throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (isShared(call) && getHostLabel(call).startsWith("other")) {
                call.sendStatus(404);
            } else {
                sendHostLabel(call);
            }
        });
        waitUntilShared();

        assertReadsAllHosts("other", CREDENTIAL);

        assertThat(listCalls("other"))
                .anyMatch(ConnectionSharingTest::isShared)
                .allMatch(call -> isShared(call) != hasCredential(call));
    }

    @Test
    void sharesPrivateDocumentsAfterOneAnonymousRequestPerHost() throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (hasCredential(call)) {
                sendHostLabel(call);
            } else {
                call.sendStatus(401);
            }
        });
        waitUntilShared(CREDENTIAL);

        assertThat(getBodyText(fetchDocument(getUrl("pod"), CREDENTIAL))).isEqualTo("pod");
        assertThat(getBodyText(fetchDocument(getUrl("pod") + "2", CREDENTIAL))).isEqualTo("pod");

        assertThat(listCalls("pod"))
                .allMatch(ConnectionSharingTest::isShared)
                .extracting(ConnectionSharingTest::hasCredential)
                .containsExactly(false, true, true);
    }

    @Test
    void usesOwnConnectionsIfControlRequestIsUnanswered() throws Exception {
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);
        waitUntilShared();
        controlHandler = call -> {};

        assertReadsAllHosts("pod", CREDENTIAL);

        assertThat(listCalls("pod")).hasSize(HOST_COUNT).noneMatch(ConnectionSharingTest::isShared);
    }

    @Test
    void repeatsErrorOnlyUntilHostHasServedDocument() throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (call.path().endsWith("missing")) {
                call.sendStatus(404);
            } else {
                sendHostLabel(call);
            }
        });
        waitUntilShared();

        assertThat(fetchDocument(getUrl("pod") + "-first-missing")).isInstanceOf(FetchResult.Absent.class);
        assertThat(getBodyText(fetchDocument(getUrl("pod")))).isEqualTo("pod");
        assertThat(fetchDocument(getUrl("pod") + "-second-missing")).isInstanceOf(FetchResult.Absent.class);

        assertThat(listCalls("pod"))
                .extracting(ConnectionSharingTest::isShared)
                .containsExactly(true, false, true, true);
    }

    @Test
    void sharesNothingForOnlyHostThatAcceptsBearerTokens() throws Exception {
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);
        List<String> bearerOrigins = List.of("https://trusted.pods.test:" + server.getPort());
        policy = new FetchPolicy(policy.podPatterns(), policy.allowedOrigins(), bearerOrigins, List.of(), true);
        waitUntilShared();

        assertThat(getBodyText(fetchDocument(getUrl("trusted")))).isEqualTo("trusted");

        assertThat(listCalls("trusted")).noneMatch(ConnectionSharingTest::isShared);
    }

    @Test
    void sendsNothingForHostWithOtherAddressOrWithoutPermission() throws Exception {
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);
        addressesByHost.put("moved.pods.test", List.of(NetUtil.createInetAddressFromIpAddressString("127.0.0.2")));
        waitUntilShared();

        assertMissed(fetchDocument(getUrl("moved")), Reason.UNREACHABLE);
        policy = new FetchPolicy(policy.podPatterns(), List.of(), List.of(), List.of(), false);
        assertMissed(fetchDocument(getUrl("private")), Reason.BLOCKED_ADDRESS);

        assertThat(listCalls("moved")).isEmpty();
        assertThat(listCalls("private")).isEmpty();
    }

    @Test
    void sharesNothingWithoutPodPattern() throws Exception {
        startProvider(Protocol.HTTP_2, ConnectionSharingTest::sendHostLabel);
        policy = new FetchPolicy(List.of(), policy.allowedOrigins(), List.of(), List.of(), true);

        assertReadsAllHosts("first");
        assertReadsAllHosts("second");

        assertThat(server.calls).noneMatch(ConnectionSharingTest::isShared);
    }

    @Test
    void sharesNothingOverHttp1() throws Exception {
        startProvider(Protocol.HTTP_1, ConnectionSharingTest::sendHostLabel);

        assertReadsAllHosts("first");
        assertReadsAllHosts("second");

        assertThat(server.calls).noneMatch(ConnectionSharingTest::isShared);
    }

    /** Each pod may have its own backend behind the proxy, which keeps the requests while that backend stalls. */
    @Test
    void holdsPermitsOfStalledHostWhileOthersAnswer() throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (!getHostLabel(call).equals("stalled")) {
                sendHostLabel(call);
            }
        });
        waitUntilShared();
        fetchTimeoutMs = 700;

        for (int round = 0; round < 12; round++) {
            int firstIndex = 10 * round;
            startQuery(createUrls(10, index -> getUrl("stalled") + (firstIndex + index)), null);
            fetchDocuments(createUrls(10, index -> getUrl("pod" + (firstIndex + index))), null);
            Thread.sleep(300);
        }

        assertThat(listCalls("stalled"))
                .allMatch(ConnectionSharingTest::isShared)
                .hasSizeBetween(1, 10);
    }

    /** The response that verifies the host is discarded, and the probe that it answers is the pod's only usable permit. */
    @Test
    void readsRecoveredHostWithItsFirstProbe() throws Exception {
        startProvider(Protocol.HTTP_2, call -> {
            if (!call.path().contains("dropped")) {
                sendHostLabel(call);
            }
        });
        waitUntilShared();
        fetchTimeoutMs = 700;
        fetchDocuments(createUrls(7, index -> getUrl("pod") + "-dropped" + index), null)
                .forEach(result -> assertMissed(result, Reason.TIMEOUT));
        fetchTimeoutMs = GENEROUS_TIMEOUT_MS;
        long startNanos = System.nanoTime();

        assertThat(getBodyText(fetchDocument(getUrl("pod"), CREDENTIAL))).isEqualTo("pod");

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .as("time before the second probe")
                .isLessThan(Duration.ofSeconds(10));
    }

    private void startProvider(Protocol protocol, Consumer<Call> handler) throws Exception {
        X509Bundle issuer = new CertificateBuilder()
                .subject("CN=Test CA")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server = startTlsServer(
                protocol,
                issuer,
                "*.pods.test",
                call -> (getHostLabel(call).startsWith("ltq") ? controlHandler : handler).accept(call));
        List<String> origins = List.of("https://*.pods.test:" + server.getPort());
        config = new FetchConfig(0, 1000, 1000, Duration.ZERO, Duration.ZERO, List.of(issuer.getCertificate()));
        policy = new FetchPolicy(origins, origins, origins, List.of(), true);
    }

    /** Reads new hosts until both event loops share their connections. */
    private void waitUntilShared() {
        waitUntilShared(null);
    }

    private void waitUntilShared(PodCredential credential) {
        Set<Object> sharedConnections = new HashSet<>();
        while (sharedConnections.size() < 2) {
            assertThat(primingCount)
                    .as("hosts read without two shared connections")
                    .isLessThan(1000);
            getBodyText(fetchDocument(
                    "https://priming" + primingCount++ + ".pods.test:" + server.getPort() + PRIMING_PATH, credential));
            // A sample is followed by a request over its host's own connection.
            Call lastCall = server.calls.get(server.calls.size() - 1);
            if (isShared(lastCall)) {
                sharedConnections.add(lastCall.getConnection());
            }
        }
    }

    private void assertReadsAllHosts(String prefix) {
        assertReadsAllHosts(prefix, null);
    }

    private void assertReadsAllHosts(String prefix, PodCredential credential) {
        List<String> labels = createUrls(HOST_COUNT, index -> prefix + index);
        List<FetchResult> results =
                fetchDocuments(labels.stream().map(this::getUrl).toList(), credential);
        assertThat(results.stream().map(LoopbackFixture::getBodyText)).containsExactlyElementsOf(labels);
    }

    private String getUrl(String hostLabel) {
        return "https://" + hostLabel + ".pods.test:" + server.getPort() + "/doc";
    }

    private List<Call> listCalls(String labelPrefix) {
        return server.calls.stream()
                .filter(call -> getHostLabel(call).startsWith(labelPrefix))
                .toList();
    }

    private static void sendHostLabel(Call call) {
        call.sendResponse(200, getHostLabel(call).getBytes(UTF_8));
    }

    private static String getHostLabel(Call call) {
        String host = call.headers().get("host");
        return host.substring(0, host.indexOf('.'));
    }

    private static boolean hasCredential(Call call) {
        return call.headers().get("authorization") != null;
    }

    private static boolean isShared(Call call) {
        return !call.serverName().startsWith(getHostLabel(call) + ".");
    }
}
