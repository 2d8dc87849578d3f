package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tokens state no expiry, and the pod treats an expired one as none. */
class OpaqueTokenTest extends LoopbackFixture {
    private final Map<Integer, CompletableFuture<FetchResult>> results = new ConcurrentHashMap<>();
    private final TestServer pod = startServer(Protocol.HTTP_1, this::serveCall);
    private volatile String validToken = "first";
    private volatile int refusalStatus = 404;
    private volatile String failingPath = "";
    private volatile Runnable failureListener = () -> {};
    private volatile Runnable refusalListener = () -> {};

    @ParameterizedTest
    @ValueSource(ints = {403, 404})
    void blamesTheTokenOnceItNoLongerReadsAPrivateDocument(int status) {
        refusalStatus = status;
        readDocuments("public1", "public2", "public3", "public4", "private1");
        validToken = "none";
        readDocuments("public5");

        assertMissed(fetchInSession("private2"), Reason.CREDENTIAL_REJECTED, "no longer reads");
        assertMissed(fetchInSession("private3"), Reason.CREDENTIAL_REJECTED, "no longer reads");
    }

    @Test
    void testsTheTokenAgainAfterADeadLink() {
        readDocuments("private1");

        assertThat(fetchInSession("missing")).isEqualTo(new FetchResult.Absent(404));
        validToken = "none";
        assertMissed(fetchInSession("private2"), Reason.CREDENTIAL_REJECTED, "no longer reads");
    }

    @Test
    void trustsNoRefusalWhileTheTestOfTheTokenFails() {
        readDocuments("private1");
        assertThat(fetchInSession("missing1")).isEqualTo(new FetchResult.Absent(404));

        failingPath = "/a/private1";
        assertMissed(fetchInSession("missing2"), Reason.CREDENTIAL_REJECTED, "no longer reads");

        failingPath = "";
        assertThat(fetchInSession("missing3")).isEqualTo(new FetchResult.Absent(404));
    }

    @Test
    void repeatsATestOfTheTokenThatFailedOnce() {
        readDocuments("private1");
        assertThat(fetchInSession("missing1")).isEqualTo(new FetchResult.Absent(404));

        failingPath = "/a/private1";
        failureListener = () -> failingPath = "";

        assertThat(fetchInSession("missing2")).isEqualTo(new FetchResult.Absent(404));
    }

    @Test
    void testsTheTokenOnADocumentThatWasReadBeforeATakeover() {
        readDocuments("public1");
        sessions.get(0).recordRestoredRead(pod.getOrigin() + "/a/private1");
        validToken = "none";

        assertMissed(fetchInSession("private2"), Reason.CREDENTIAL_REJECTED, "no longer reads");
    }

    @Test
    void testsAPublicDocumentOnlyOnce() {
        readDocuments("public1");

        assertThat(List.of(fetchInSession("missing1"), fetchInSession("missing2")))
                .containsOnly(new FetchResult.Absent(404));
        assertThat(pod.calls).hasSize(4);
    }

    @Test
    void readsTheDocumentWithARenewedToken() {
        readDocuments("private1");
        validToken = "second";
        refusalListener = () -> sessions.get(0).updateCredential(new PodCredential.Bearer("second"));

        assertThat(fetchInSession("private2")).isInstanceOf(FetchResult.Fetched.class);
        assertThat(fetchInSession("missing")).isEqualTo(new FetchResult.Absent(404));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 403, 404})
    void usesNoResponseThatReportsAnInvalidToken(int status) {
        TestServer reporter = startServer(
                Protocol.HTTP_1, call -> call.sendStatus(status, "www-authenticate", "Bearer error=\"invalid_token\""));

        FetchResult result = fetchDocument(reporter.getOrigin() + "/a/doc", new PodCredential.Bearer("expired"));

        assertMissed(result, Reason.CREDENTIAL_REJECTED, "invalid_token");
    }

    private void serveCall(Call call) {
        boolean isAuthorized = ("Bearer " + validToken).equals(call.headers().get("authorization"));
        if (call.path().equals(failingPath)) {
            failureListener.run();
            call.sendStatus(500);
        } else if (call.path().contains("public")
                || (isAuthorized && call.path().contains("private"))) {
            call.sendResponse(200, "<> <p> 1 .".getBytes(UTF_8));
        } else {
            refusalListener.run();
            call.sendStatus(isAuthorized ? 404 : refusalStatus);
        }
    }

    private void readDocuments(String... names) {
        for (String name : names) {
            assertThat(fetchInSession(name)).isInstanceOf(FetchResult.Fetched.class);
        }
    }

    private FetchResult fetchInSession(String name) {
        if (sessions.isEmpty()) {
            startQuery(
                    List.of(),
                    new PodCredential.Bearer("first"),
                    null,
                    (requestId, result) -> results.get(requestId).complete(result));
        }
        int requestId = results.size();
        results.put(requestId, new CompletableFuture<FetchResult>().orTimeout(2, MINUTES));
        FetchSession session = sessions.get(0);
        session.requestDocument(requestId, pod.getOrigin() + "/a/" + name, FetchPriority.URGENT);
        session.flushRequests();
        return results.get(requestId).join();
    }
}
