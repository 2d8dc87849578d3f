package io.ltq.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonTest {
    private static final String URL = "https://pod.example/posts/";

    @Test
    void omitsUnusedRefreshFields() {
        assertThat(Json.MAPPER.valueToTree(newRequest().build()).fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder(
                        "query", "maxDocuments", "timeoutMs", "fetchTimeoutMs", "maxAgeSeconds", "previewRows");
    }

    @Test
    void keepsRefreshFieldsInJsonAndInCopies() {
        QueryRequest request = newRequest()
                .setPrefetch(List.of(URL))
                .setRetainDocuments(true)
                .setPrevious("id")
                .setReuseSeconds(30)
                .setChanged(List.of(URL + "new"))
                .setSettleMs(100)
                .setPriority(QueryPriority.BATCH)
                .build();
        assertThat(Json.decodeValue(Json.encodeValue(request), QueryRequest.class))
                .isEqualTo(request);
        assertThat(request.toBuilder().build()).isEqualTo(request);
    }

    @Test
    void namesInvalidRefreshField() {
        Map.of(
                        "reuseSeconds requires previous", newRequest().setReuseSeconds(0),
                        "reuseSeconds must be in",
                                newRequest().setPrevious("id").setReuseSeconds(3_601),
                        "settleMs must be in", newRequest().setSettleMs(0),
                        "prefetch must have at most", newRequest().setPrefetch(Collections.nCopies(20_001, URL)),
                        "changed must have at most", newRequest().setChanged(Collections.nCopies(1_001, URL)),
                        "changed[1] must be", newRequest().setChanged(List.of(URL, "posts/")))
                .forEach((message, builder) -> assertThatThrownBy(builder::build)
                        .isInstanceOf(LtqException.class)
                        .hasMessageContaining(message));
    }

    @Test
    void encodesReusedCountAmongCountsAndSpeculativeCountBesideThem() {
        QueryEvent end = new QueryEvent.End(
                Completeness.COMPLETE,
                1,
                Map.of(Outcome.READ, 5),
                Map.of(),
                List.of(),
                List.of(),
                null,
                List.of(),
                3,
                2);
        byte[] json = Json.encodeValue(end);
        assertThat(new String(json, UTF_8))
                .contains("\"counts\":{\"read\":5,\"reused\":3}", "\"speculativeCount\":2")
                .doesNotContain("reusedCount");
        assertThat(Json.decodeValue(json, QueryEvent.class)).isEqualTo(end);
    }

    private static QueryRequest.Builder newRequest() {
        return QueryRequest.newBuilder("ASK {}");
    }
}
