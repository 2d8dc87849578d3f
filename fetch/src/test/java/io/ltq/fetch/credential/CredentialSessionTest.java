package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Runs on the test's thread and clock alone. */
class CredentialSessionTest {
    private static final PodCredential CLIENT =
            new PodCredential.ClientCredentials("https://id.invalid", "app", "secret");
    private static final FetchResult REJECTED = new FetchResult.Missed(Reason.CREDENTIAL_REJECTED, 401);

    private final ManualClock clock = new ManualClock();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Queue<FetchListener> openGrants = new ArrayDeque<>();
    private final Map<Integer, FetchResult> results = new HashMap<>();

    /** Each is a request's id and the token that the session had at that time. */
    private final List<String> sentRequests = new ArrayList<>();

    private FetchSession session;
    private FetchListener podListener;
    private String installedToken = "none";
    private boolean isClosed;

    @Test
    void forwardsTheRequestsOfATokenWithoutTheLoop() {
        openSession(new PodCredential.Bearer("given"));

        session.requestDocument(0, "https://pod.invalid/0", FetchPriority.NORMAL);
        podListener.onResult(0, REJECTED);

        assertThat(sentRequests).hasSize(1);
        assertThat(results).containsEntry(0, REJECTED);
    }

    @Test
    void holdsRequestsUntilTheFirstToken() {
        openSession(CLIENT);
        requestDocuments(0, 1);
        assertThat(sentRequests).isEmpty();

        grantToken("first");

        assertThat(sentRequests).containsExactly("0 first", "1 first");
    }

    @Test
    void repeatsEachRejectedRequestOnceWithOneNewToken() {
        startWithToken(0, 1, 2);

        rejectRequests(0, 1);
        requestDocuments(3);
        grantToken("second");
        rejectRequests(2, 0);

        assertThat(sentRequests)
                .containsExactly("0 first", "1 first", "2 first", "3 first", "0 second", "1 second", "2 second");
        assertThat(results).containsOnlyKeys(0);
        assertThat(openGrants).isEmpty();
    }

    @Test
    void keepsASuspectTokenIfTheIssuerGivesNoOther() {
        startWithToken(0);

        rejectRequests(0);
        answerGrant(new FetchResult.Denied(401));
        requestDocuments(1);

        assertThat(results).containsOnly(Map.entry(0, REJECTED));
        assertThat(sentRequests).containsExactly("0 first", "1 first");
    }

    @Test
    void failsRequestsWhileTheIssuerRefusesAndThenRecovers() {
        openSession(CLIENT);
        requestDocuments(0);
        answerGrant(new FetchResult.Denied(401));
        requestDocuments(1);
        assertThat(results.values())
                .extracting("reason")
                .containsExactly(Reason.CREDENTIAL_REJECTED, Reason.CREDENTIAL_REJECTED);

        advanceTime(Duration.ofSeconds(1));
        requestDocuments(2);
        grantToken("first");

        assertThat(sentRequests).containsExactly("2 first");
    }

    @Test
    void renewsTheTokenWithoutARequestUntilTheSessionCloses() {
        startWithToken(0);

        advanceTime(Duration.ofSeconds(80));
        grantToken("second");
        advanceTime(Duration.ofSeconds(1));
        assertThat(installedToken).isEqualTo("second");

        session.close();
        advanceTime(Duration.ofSeconds(200));
        assertThat(isClosed).isTrue();
        assertThat(openGrants).isEmpty();
    }

    @Test
    void sendsWhatIsHeldWithTheCredentialOfAResume() {
        startWithToken(0);
        rejectRequests(0);

        session.updateCredential(new PodCredential.Bearer("given"));
        grantToken("late");

        assertThat(sentRequests).containsExactly("0 first", "0 given");
        assertThat(installedToken).isEqualTo("given");
    }

    private void startWithToken(int... requestIds) {
        openSession(CLIENT);
        requestDocuments(requestIds);
        grantToken("first");
    }

    private void openSession(PodCredential credential) {
        channel.freezeTime();
        session = new ClientCredentialsFetcher(FakeSession::new, channel.eventLoop(), clock)
                .openSession(new FetchContext("user", credential, 0, Long.MAX_VALUE, 3000, 0), results::put);
    }

    private void requestDocuments(int... requestIds) {
        for (int requestId : requestIds) {
            session.requestDocument(requestId, "https://pod.invalid/" + requestId, FetchPriority.NORMAL);
        }
        session.flushRequests();
        channel.runPendingTasks();
    }

    private void rejectRequests(int... requestIds) {
        for (int requestId : requestIds) {
            podListener.onResult(requestId, REJECTED);
        }
        channel.runPendingTasks();
    }

    private void grantToken(String token) {
        answerGrant(createJson("{\"token_type\":\"DPoP\",\"expires_in\":100,\"access_token\":\"" + token + "\"}"));
    }

    private void answerGrant(FetchResult result) {
        openGrants.remove().onResult(0, result);
        channel.runPendingTasks();
    }

    private void advanceTime(Duration duration) {
        clock.advanceTime(duration);
        channel.advanceTimeBy(duration.toMillis(), MILLISECONDS);
        channel.runPendingTasks();
        channel.runPendingTasks();
    }

    private static FetchResult createJson(String json) {
        return new FetchResult.Fetched(
                json.getBytes(UTF_8), "application/json", new byte[32], Access.CREDENTIALED, 0, 0, 0);
    }

    private final class FakeSession implements FetchSession {
        private final FetchListener listener;

        FakeSession(FetchContext context, FetchListener listener) {
            this.listener = listener;
            podListener = podListener == null ? listener : podListener;
        }

        @Override
        public void requestDocument(int requestId, String url, FetchPriority priority) {
            if (url.contains("openid-configuration")) {
                listener.onResult(requestId, createJson("{\"token_endpoint\":\"https://id.invalid/token\"}"));
            } else if (url.contains("/token")) {
                openGrants.add(listener);
            } else {
                sentRequests.add(requestId + " " + installedToken);
            }
        }

        @Override
        public void updateCredential(PodCredential credential) {
            installedToken = credential instanceof PodCredential.IssuedToken issued
                    ? issued.dpop().token()
                    : ((PodCredential.Bearer) credential).token();
        }

        @Override
        public void flushRequests() {}

        @Override
        public long getFaultDelayNanos() {
            return 0;
        }

        @Override
        public void close() {
            isClosed |= listener.equals(podListener);
        }
    }
}
