package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.util.Base64URL;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pods treat an expired token as none. */
class ExpiredTokenTest extends LoopbackFixture {
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    @ParameterizedTest
    @ValueSource(ints = {200, 401, 403, 404})
    void usesNoResponseToAnExpiredToken(int status) {
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendStatus(status));

        FetchResult result = fetchDocument(pod.getOrigin() + "/a/doc", createBearer(now.minusSeconds(60)));

        assertMissed(result, Reason.CREDENTIAL_REJECTED, "expired at " + now.minusSeconds(60));
    }

    /** All times are relative to this node's clock. */
    @ParameterizedTest
    @CsvSource({
        "404, 600, 1200, Missed",
        "200, 600, 1200, Fetched",
        "404, -600, -1200, Absent",
        "200, -600, -1200, Fetched"
    })
    void judgesExpiryByThePodsClock(int status, int expirySeconds, int podSeconds, String expectedResult) {
        TestServer pod = startServer(
                Protocol.HTTP_1, call -> call.sendStatus(status, "date", formatDate(now.plusSeconds(podSeconds))));

        FetchResult result = fetchDocument(pod.getOrigin() + "/a/doc", createBearer(now.plusSeconds(expirySeconds)));

        assertThat(result.getClass().getSimpleName()).isEqualTo(expectedResult);
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 404})
    void readsTheDocumentOnceTheTokenIsRenewed(int status) {
        TestServer pod = startServer(
                Protocol.HTTP_1,
                call -> call.sendStatus(
                        call.headers().get("authorization").equals("Bearer fresh") ? 200 : status,
                        "date",
                        formatDate(now.minusSeconds(1))));
        CompletableFuture<FetchResult> result = startQuery(List.of(pod.getOrigin() + "/a/doc"), createBearer(now))
                .get(0);
        await().until(() -> !pod.calls.isEmpty());

        sessions.get(0).updateCredential(new PodCredential.Bearer("fresh"));

        assertThat(result.join()).isInstanceOf(FetchResult.Fetched.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 401, 403, 404})
    void usesNoResponseToAnOpaqueTokenAfterExpiresAt(int status) {
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendStatus(status));

        FetchResult result =
                fetchDocument(pod.getOrigin() + "/a/doc", new PodCredential.Bearer("opaque", now.minusSeconds(60)));

        assertMissed(result, Reason.CREDENTIAL_REJECTED, "expired at " + now.minusSeconds(60));
    }

    @Test
    void acceptsADeadLinkAfterOneRequestBeforeExpiresAt() {
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendStatus(404));

        FetchResult result =
                fetchDocument(pod.getOrigin() + "/a/doc", new PodCredential.Bearer("opaque", PodCredential.MAX_EXPIRY));

        assertThat(result).isEqualTo(new FetchResult.Absent(404));
        assertThat(pod.calls).hasSize(1);
    }

    @Test
    void readsTheDocumentOnceExpiresAtOfTheSameTokenIsExtended() {
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendStatus(200));
        CompletableFuture<FetchResult> result = startQuery(
                        List.of(pod.getOrigin() + "/a/doc"), new PodCredential.Bearer("opaque", now))
                .get(0);
        await().until(() -> !pod.calls.isEmpty());

        sessions.get(0).updateCredential(new PodCredential.Bearer("opaque", now.plusSeconds(600)));

        assertThat(result.join()).isInstanceOf(FetchResult.Fetched.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 403, 404})
    void usesNoResponseThatReportsAnInvalidToken(int status) {
        TestServer pod = startServer(
                Protocol.HTTP_1, call -> call.sendStatus(status, "www-authenticate", "Bearer error=\"invalid_token\""));

        FetchResult result = fetchDocument(pod.getOrigin() + "/a/doc", createBearer(now.plusSeconds(600)));

        assertMissed(result, Reason.CREDENTIAL_REJECTED, "invalid_token");
    }

    private static String formatDate(Instant time) {
        return DateFormatter.format(Date.from(time));
    }

    private static PodCredential createBearer(Instant expiresAt) {
        return new PodCredential.Bearer(
                "e30." + Base64URL.encode("{\"exp\":" + expiresAt.getEpochSecond() + "}") + ".c2ln");
    }
}
