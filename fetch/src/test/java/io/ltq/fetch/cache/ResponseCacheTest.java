package io.ltq.fetch.cache;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.ResponseInterpreter.Content;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocator;
import io.netty.util.AsciiString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseCacheTest implements TimeSource {
    private static final String ORIGIN = "https://pods.test";
    private static final OriginRules RULES = PodLocator.of(
                    new FetchPolicy(List.of(), List.of(), List.of(), List.of(), false))
            .getRules(ORIGIN);
    private static final int MAX_BYTES = 100_000;

    private long nowNanos;
    private final RunningClock clock = new RunningClock(this);
    private final CacheBudget budget = new CacheBudget(MAX_BYTES, 2);
    private final ResponseCache cache = new ResponseCache(budget, clock);

    @Test
    void keepsResponseInUseThroughAScan() {
        storeDocument(cache, "/popular", 1000);
        for (int index = 0; index < 1000; index++) {
            storeDocument(cache, "/" + index, 1000);
            assertThat(containsDocument("/popular")).isTrue();
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(MAX_BYTES);
        }
    }

    @Test
    void yieldsBorrowedSpaceToAnotherLoop() {
        storeDocument(cache, "/large", 90_000);
        assertThat(containsDocument("/large")).isTrue();

        storeDocument(new ResponseCache(budget, clock), "/other", 40_000);
        cache.evictResponses();

        assertThat(budget.getUsedBytes()).isBetween(40_000L, 41_000L);
    }

    @Test
    void freesExpiredResponses() {
        storeDocument(cache, "/doc", 1000);
        while (nowNanos < SECONDS.toNanos(30)) {
            nowNanos += MAX_TICK_NANOS;
            clock.beginTick();
            cache.evictResponses();
        }

        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void neverReturnsResponseOfUrlWithSameHash() {
        storeDocument(cache, "/Aa", 10);

        assertThat(containsDocument("/BB")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 404})
    void returnsEveryComponentOfAStoredResponse(int status) {
        DocumentUrl url = DocumentUrl.parse(ORIGIN + "/doc");
        ResponseHead head = new ResponseHead(status);
        head.addField("ETag", "\"caf\u00e9\"");
        head.addField("Cache-Control", "public, max-age=60");
        head.addField("Age", "7");
        ResponseInterpreter.SentRequest request =
                new ResponseInterpreter.SentRequest(url, RULES, CredentialScope.ANONYMOUS, 11, 13);
        PodResponse response = status == 200
                ? new ResponseInterpreter()
                        .interpretDocument(request, head, "text/turtle", Content.of(Body.of(new byte[] {1, 2})))
                : new ResponseInterpreter().interpretHead(request, head, null);

        cache.storeResponse(url, response);

        assertThat(cache.findResponse(url, CredentialScope.ANONYMOUS, RULES))
                .usingRecursiveComparison()
                .withEqualsForFields(
                        (CharSequence actual, CharSequence expected) -> AsciiString.contentEquals(actual, expected),
                        "entityTag")
                .isEqualTo(response);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }

    private boolean containsDocument(String path) {
        return cache.findResponse(DocumentUrl.parse(ORIGIN + path), CredentialScope.ANONYMOUS, RULES) != null;
    }

    private void storeDocument(ResponseCache target, String path, int byteCount) {
        DocumentUrl url = DocumentUrl.parse(ORIGIN + path);
        ResponseInterpreter.SentRequest request =
                new ResponseInterpreter.SentRequest(url, RULES, CredentialScope.ANONYMOUS, nowNanos, 0);
        target.storeResponse(
                url,
                new ResponseInterpreter()
                        .interpretDocument(
                                request,
                                new ResponseHead(200),
                                "text/turtle",
                                Content.of(Body.of(new byte[byteCount]))));
    }
}
