package io.ltq.bench.verify;

import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static io.ltq.bench.ReferenceEngine.editRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A query reuses all documents of one that ran 30 s earlier, in a world whose documents and permissions have changed since. */
class ChainVerifierTest {
    private static final World WORLD = ReferenceEngine.createWorld(Variant.HEALTHY, Variant.LIVE_EDITS);
    private static final QueryRecord FIRST =
            editRecord(ReferenceEngine.recordQuery(WORLD, QueryShape.ORDERED), record -> {
                getRequest(record).put("retainDocuments", true);
                getEvents(record)
                        .insertObject(2)
                        .put("millis", 1_000)
                        .putObject("event")
                        .put("type", "settled")
                        .put("documentsPending", 0);
            });
    private static final QueryRecord SECOND = editRecord(FIRST, record -> {
        record.withObject("/submission").put("scheduledEpochMillis", START_EPOCH_MILLIS + 30_000);
        getRequest(record).put("previous", "q1").put("reuseSeconds", 30);
        record.withObject("/events/0/event").put("id", "q2").put("previousUsed", true);
        record.withObject("/manifest").put("id", "q2");
        getEntries(record)
                .forEach(entry -> ((ObjectNode) entry).put("reused", true).put("fetchedAt", formatTime(0)));
        getEndCounts(record).put("reused", getEntries(record).size());
    });

    @Test
    void acceptsReuseWithinReuseSeconds() {
        assertThat(verifyChain(FIRST, SECOND)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void reportsDefectOfSecondQuery(Check expected, String expectedDetail, Consumer<ObjectNode> defect) {
        assertThat(verifyChain(FIRST, editRecord(SECOND, defect)))
                .anyMatch(violation ->
                        violation.check() == expected && violation.detail().contains(expectedDetail));
    }

    static Stream<Arguments> listDefects() {
        return Stream.of(
                createDefect(
                        "body older than reuseSeconds",
                        Check.FRESHNESS,
                        "outcome=READ",
                        record -> getRequest(record).put("reuseSeconds", 29)),
                createDefect(
                        "denial older than reuseSeconds",
                        Check.FRESHNESS,
                        "outcome=DENIED",
                        record -> findEntry(record, "denied").put("fetchedAt", formatTime(-1_000))),
                createDefect(
                        "prolonged denial",
                        Check.REUSE,
                        "does not repeat",
                        record -> findEntry(record, "denied").put("fetchedAt", formatTime(20_000))),
                createDefect(
                        "prolonged body",
                        Check.REUSE,
                        "does not repeat",
                        record -> findEntry(record, "read").put("fetchedAt", formatTime(500))),
                createDefect(
                        "unlabelled reuse",
                        Check.FRESHNESS,
                        "cannot serve",
                        record -> getEntries(record).forEach(entry -> ((ObjectNode) entry).remove("reused"))),
                createDefect(
                        "reuse without fetchedAt",
                        Check.REUSE,
                        "must have fetchedAt",
                        record -> findEntry(record, "denied").remove("fetchedAt")),
                createDefect(
                        "reuse without previousUsed",
                        Check.REUSE,
                        "no previous query",
                        record -> record.withObject("/events/0/event").put("previousUsed", false)),
                createDefect(
                        "unknown previous query",
                        Check.REUSE,
                        "no client saw",
                        record -> getRequest(record).put("previous", "q0")),
                createDefect(
                        "another user's query",
                        Check.ISOLATION,
                        "used a query of user",
                        record -> record.withObject("/submission").put("viewer", 77)),
                createDefect(
                        "changed document reused",
                        Check.REUSE,
                        "a changed document",
                        record -> getRequest(record)
                                .putArray("changed")
                                .add(findEntry(record, "read").get("url").asText() + "#me")),
                createDefect("changed redirect's target reused", Check.REUSE, "a changed document", record -> {
                    ObjectNode redirect = findEntry(record, "redirected");
                    redirect.remove("reused");
                    getRequest(record).putArray("changed").add(redirect.get("url"));
                }),
                createDefect("required document reused", Check.REUSE, "a required document", record -> {
                    getRequest(record).put("required", "sn:followList");
                    record.withObject("/manifest").put("required", "sn:followList");
                }),
                createDefect(
                        "wrong count",
                        Check.LABEL,
                        "counts.reused",
                        record -> getEndCounts(record).put("reused", 1)),
                createDefect(
                        "no settled event",
                        Check.LABEL,
                        "0 settled",
                        record -> getEvents(record).remove(2)),
                createDefect(
                        "second settled event",
                        Check.LABEL,
                        "2 settled",
                        record -> getEvents(record).insert(2, getEvents(record).get(2))));
    }

    @Test
    void reportsReuseOfDocumentsThatWereNotRetained() {
        assertThat(verifyChain(editRecord(FIRST, record -> getRequest(record).remove("retainDocuments")), SECOND))
                .extracting(Violation::check)
                .containsOnly(Check.REUSE);
    }

    @Test
    void reportsChangedDocumentFromCache() {
        QueryRecord cached = editRecord(
                FIRST,
                record -> record.withObject("/submission").put("scheduledEpochMillis", START_EPOCH_MILLIS + 500));
        String cacheableUrl = FIRST.manifest().documents().stream()
                .map(entry -> entry.url())
                .filter(url -> String.valueOf(WORLD.getResponse(WORLD.resolveUrl(url), 0, START_EPOCH_MILLIS)
                                .getCacheControl())
                        .contains("max-age"))
                .findFirst()
                .orElseThrow();
        Consumer<ObjectNode> refetchOthers = record -> getEntries(record).forEach(entry -> {
            if (entry.has("fetchedAt") && !entry.get("url").asText().equals(cacheableUrl)) {
                ((ObjectNode) entry).put("fetchedAt", formatTime(500));
            }
        });

        assertThat(verifyChain(editRecord(cached, refetchOthers))).isEmpty();
        assertThat(verifyChain(editRecord(
                        cached,
                        refetchOthers.andThen(
                                record -> getRequest(record).putArray("changed").add(cacheableUrl)))))
                .extracting(Violation::check)
                .containsExactly(Check.FRESHNESS);
    }

    private static List<Violation> verifyChain(QueryRecord... records) {
        ChainVerifier chains = new ChainVerifier(Assumptions.DEFAULT);
        List<Violation> violations = new ArrayList<>(new QueryVerifier(WORLD).verifyQuery(records[records.length - 1]));
        Stream.of(records).forEach(chains::addQuery);
        violations.addAll(chains.listViolations());
        return violations;
    }

    private static Arguments createDefect(
            String name, Check expected, String expectedDetail, Consumer<ObjectNode> defect) {
        return Arguments.of(expected, expectedDetail, Named.of(name, defect));
    }

    private static String formatTime(long offsetMillis) {
        return Instant.ofEpochMilli(START_EPOCH_MILLIS + offsetMillis).toString();
    }

    private static ObjectNode findEntry(ObjectNode record, String outcome) {
        return (ObjectNode) getEntries(record)
                .valueStream()
                .filter(entry -> entry.get("outcome").asText().equals(outcome))
                .findFirst()
                .orElseThrow();
    }

    private static ObjectNode getRequest(ObjectNode record) {
        return record.withObject("/submission/request");
    }

    private static ArrayNode getEntries(ObjectNode record) {
        return record.withArray("/manifest/documents");
    }

    private static ArrayNode getEvents(ObjectNode record) {
        return record.withArray("/events");
    }

    private static ObjectNode getEndCounts(ObjectNode record) {
        return getEvents(record).get(getEvents(record).size() - 1).withObject("/event/counts");
    }
}
