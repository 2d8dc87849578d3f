package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.fetch.schedule.SimulatedPods.Arrival;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sessions of queries that retain their documents, and those for changed documents. */
class CacheUseTest {
    private static final String PATH = "/pod/document";

    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @ParameterizedTest
    @CsvSource({"200,ALL,1", "404,ALL,1", "200,DOCUMENTS,1", "404,DOCUMENTS,2"})
    void servesRetainingQueryOnlyDocumentsFromCache(int status, FetchContext.CacheUse cacheUse, int expectedCount) {
        setReply(status, "");
        pods.fetchDocument("anonymous-1", PATH);
        pods.contextModifier = context -> context.withCacheUse(cacheUse);
        pods.fetchDocument("anonymous-2", PATH);
        assertThat(pods.arrivals).hasSize(expectedCount);
    }

    @Test
    void readsChangedDocumentByOwnRequestPastProxies() {
        setReply(200, "");
        pods.queryAgeSeconds = 1;
        pods.requestDocuments("anonymous-1", List.of(PATH));
        pods.runFor(10);
        pods.contextModifier = FetchContext::withoutCaching;
        assertThat(pods.fetchDocument("anonymous-2", PATH).isRead()).isTrue();
        assertThat(pods.arrivals).extracting(Arrival::bypassesCaches).containsExactly(false, true);
    }

    @Test
    void servesUserNoOlderVersionAfterChangedDocument() {
        setReply(200, "old");
        pods.fetchDocument("alice", PATH);
        setReply(200, "new");
        pods.contextModifier = FetchContext::withoutCaching;
        assertThat(pods.fetchDocument("alice", PATH).getBody()).isEqualTo("new");
        pods.contextModifier = UnaryOperator.identity();
        assertThat(pods.fetchDocument("alice", PATH).getBody()).isEqualTo("new");
        assertThat(pods.arrivals).extracting(Arrival::authorization).containsExactly("Bearer alice", "none");
    }

    private void setReply(int status, String body) {
        pods.responder = arrival -> new Reply(status, 100, body, "cache-control", "public, max-age=3600");
    }
}
