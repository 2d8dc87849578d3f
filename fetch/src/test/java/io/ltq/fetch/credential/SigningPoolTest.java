package io.ltq.fetch.credential;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import io.ltq.api.PodCredential;
import io.ltq.fetch.pod.DocumentUrl;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SigningPoolTest {
    private static final DocumentUrl URL = DocumentUrl.parse("https://pod.invalid/doc");
    private static AccessToken token;

    private final ManualClock clock = new ManualClock();
    private final Queue<Runnable> threadQueue = new ArrayDeque<>();
    private final SigningPool pool = new SigningPool(threadQueue::add, clock);
    private final Credential credential = new Credential(
            CredentialScope.ANONYMOUS,
            CredentialScope.ANONYMOUS,
            null,
            () -> CompletableFuture.completedFuture(token),
            pool);

    @BeforeAll
    static void createToken() throws JOSEException {
        token = new AccessToken(
                new PodCredential.Bearer("token"),
                new ProofSigner(
                        ProofKey.parseKey(new RSAKeyGenerator(2048).generate().toJSONObject())));
    }

    @Test
    void sharesSigningTimeEquallyBetweenUsers() {
        List<String> completions = new ArrayList<>();
        for (String user : List.of("slow", "fast")) {
            Duration cost = Duration.ofMillis(user.equals("slow") ? 8 : 1);
            for (int index = 0; index < 20; index++) {
                credential.requestToken(URL, user, () -> false).thenRun(() -> {
                    completions.add(user);
                    clock.advanceTime(cost);
                });
            }
        }
        assertThat(completions).as("signatures on the calling thread").isEmpty();

        threadQueue.forEach(Runnable::run);

        assertThat(completions.subList(0, 18)).filteredOn("slow"::equals).hasSizeBetween(2, 3);
        assertThat(pool.getTotalNanos()).isEqualTo(Duration.ofMillis(180).toNanos());
    }

    @Test
    void signsNothingForAClosedSession() {
        CompletableFuture<AccessToken> signed = credential.requestToken(URL, "user", () -> true);

        threadQueue.forEach(Runnable::run);

        assertThat(signed).isCancelled();
    }

    @Test
    void usesAProofOnceAndOnlyWhileItIsRecent() {
        CompletableFuture<AccessToken> first = credential.requestToken(URL, "user", () -> false);
        CompletableFuture<AccessToken> second = credential.requestToken(URL, "user", () -> false);
        threadQueue.forEach(Runnable::run);

        assertThat(first.join().createHeaderFields(URL)).hasSize(2);
        assertThat(first.join().createHeaderFields(URL)).isNull();
        clock.advanceTime(Duration.ofSeconds(31));
        assertThat(second.join().createHeaderFields(URL)).isNull();
    }
}
