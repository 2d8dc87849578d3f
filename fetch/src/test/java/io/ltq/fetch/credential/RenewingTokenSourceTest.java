package io.ltq.fetch.credential;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential.Dpop;
import io.ltq.fetch.credential.TokenEndpointClient.Grant;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RenewingTokenSourceTest {
    private final ManualClock clock = new ManualClock();
    private final List<CompletableFuture<Grant>> requests = new ArrayList<>();
    private final List<Instant> requestTimes = new ArrayList<>();
    private final RenewingTokenSource source = new RenewingTokenSource(this::recordRequest, clock);

    @Test
    void prefersTheSuccessorOfATokenThatIsAboutToExpire() {
        source.getToken();
        grantToken(0);
        clock.advanceTime(Duration.ofMillis(99_600));

        CompletableFuture<Dpop> token = source.getToken();
        Dpop second = grantToken(1);

        assertThat(token).isCompletedWithValue(second);
    }

    @Test
    void keepsAValidTokenWhileItsRenewalIsSlowOrFails() {
        source.getToken();
        Dpop first = grantToken(0);
        clock.advanceTime(Duration.ofSeconds(80));

        assertThat(source.getToken()).isCompletedWithValue(first);
        requests.get(1).completeExceptionally(new IOException("status 503"));
        assertThat(source.getToken()).isCompletedWithValue(first);
        assertThat(requests).hasSize(2);

        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(source.getToken()).isCompletedWithValue(first);
        Dpop second = grantToken(2);
        assertThat(source.getToken()).isCompletedWithValue(second);
    }

    @Test
    void neverReturnsAnExpiredToken() {
        source.getToken();
        grantToken(0);
        clock.advanceTime(Duration.ofSeconds(100));

        assertThat(source.getToken()).isNotDone();
        requests.get(1).completeExceptionally(new IOException("status 503"));
        assertThat(source.getToken()).isCompletedExceptionally();
    }

    @Test
    void keepsATokenThatOnePodRejectsUntilItHasASuccessor() {
        source.getToken();
        Dpop first = grantToken(0);

        CompletableFuture<Dpop> replacement = source.replaceToken(first);
        assertThat(source.getToken()).isCompletedWithValue(first);
        requests.get(1).completeExceptionally(new IOException("status 503"));
        assertThat(replacement).isCompletedExceptionally();
        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(source.getToken()).isCompletedWithValue(first);
        assertThat(requests).hasSize(2);

        replacement = source.replaceToken(first);
        Dpop second = grantToken(2);
        assertThat(replacement).isCompletedWithValue(second);
        assertThat(source.replaceToken(first)).isCompletedWithValue(second);
    }

    private CompletableFuture<Grant> recordRequest() {
        CompletableFuture<Grant> request = new CompletableFuture<>();
        requests.add(request);
        requestTimes.add(Instant.ofEpochMilli(clock.getEpochMillis()));
        return request;
    }

    private Dpop grantToken(int requestIndex) {
        Dpop token = new Dpop("token-" + requestIndex, Map.of());
        requests.get(requestIndex)
                .complete(new Grant(token, Duration.ofSeconds(100).toNanos()));
        return token.withExpiresAt(requestTimes.get(requestIndex).plusSeconds(100));
    }
}
