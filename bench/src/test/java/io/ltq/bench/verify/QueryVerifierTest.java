package io.ltq.bench.verify;

import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.record.RequestLog;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that each check passes on a correct record and fails on a record with one deliberate defect. */
class QueryVerifierTest {
    private static final World WORLD = ReferenceEngine.createWorld();
    private static final QueryRecord RECORD = ReferenceEngine.recordQuery(WORLD, QueryShape.ORDERED);
    private static final int OTHER_USER = 77;
    private static final int PREVIEW_INDEX = 1;
    private static final int FIRST_ROW_INDEX = 2;

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "UNORDERED", "TOP_20", "CELEBRITY"})
    void acceptsCorrectRecord(QueryShape shape) {
        assertThat(new QueryVerifier(WORLD).verifyQuery(ReferenceEngine.recordQuery(WORLD, shape)))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void reportsDefect(Check expected, Consumer<ObjectNode> defect) {
        assertThat(verifyEditedRecord(defect)).extracting(Violation::check).contains(expected);
    }

    static Stream<Arguments> listDefects() {
        return Stream.of(
                createDefect(
                        "lost row",
                        Check.ANSWER,
                        record -> getEvents(record).remove(getEvents(record).size() - 2)),
                createDefect(
                        "row sent twice",
                        Check.ANSWER,
                        record -> getRow(record, 1)
                                .set("bindings", getRow(record, 0).get("bindings"))),
                createDefect(
                        "oldest post ranked first",
                        Check.ANSWER,
                        record -> getRow(record, RECORD.rowMillis().length - 1).put("rank", 0)),
                createDefect(
                        "unlisted failure",
                        Check.REACHABILITY,
                        record -> getEntries(record).removeIf(hasOutcome("failed"))),
                createDefect(
                        "unreachable entry",
                        Check.REACHABILITY,
                        record -> getEntries(record)
                                .addObject()
                                .put("url", WORLD.getEndlessPageUrl(1))
                                .put("outcome", "skipped")
                                .put("reason", "cancelled")),
                createDefect(
                        "duplicate entry",
                        Check.REACHABILITY,
                        record -> getEntries(record).add(getEntries(record).get(0))),
                createDefect(
                        "rule other than requested",
                        Check.REACHABILITY,
                        record -> record.withObject("/submission/request/reachability")
                                .put("rule", "all")),
                createDefect(
                        "seeds other than the default",
                        Check.REACHABILITY,
                        record -> listEchoes(record)
                                .forEach(echo -> echo.withArrayProperty("seeds")
                                        .add(RECORD.manifest().seeds().get(0) + "-other"))),
                createDefect(
                        "scope other than the default",
                        Check.REACHABILITY,
                        record -> listEchoes(record)
                                .forEach(echo -> echo.withObject("/reachability")
                                        .putArray("within")
                                        .add("http://"))),
                createDefect(
                        "limit_reached without LIMIT",
                        Check.OUTCOME,
                        record -> findEntry(record, hasOutcome("failed"))
                                .put("outcome", "skipped")
                                .put("reason", "limit_reached")),
                createDefect(
                        "no accepted event",
                        Check.TERMINATION,
                        record -> getEvents(record).remove(0)),
                createDefect(
                        "complete despite failures",
                        Check.LABEL,
                        record -> getEnd(record).put("status", "complete")),
                createDefect(
                        "failure without a detail",
                        Check.LABEL,
                        record -> findEntry(record, hasOutcome("failed")).remove("detail")),
                createDefect(
                        "wrong count",
                        Check.LABEL,
                        record -> getEnd(record).withObject("/counts").put("read", 1)),
                createDefect(
                        "working pod listed as failed",
                        Check.OUTCOME,
                        record -> findEntry(record, hasOutcome("read"))
                                .put("outcome", "failed")
                                .put("reason", "timeout")
                                .put("detail", "no response in 3 s")),
                createDefect(
                        "readable document listed as denied",
                        Check.OUTCOME,
                        record -> findEntry(record, hasOutcome("read"))
                                .put("outcome", "denied")
                                .put("httpStatus", 403)),
                createDefect(
                        "deadline before timeoutMs",
                        Check.OUTCOME,
                        record -> findEntry(record, hasOutcome("failed"))
                                .put("outcome", "skipped")
                                .put("reason", "deadline")),
                createDefect("uncacheable response reused", Check.FRESHNESS, record -> setAge(record, false, 1)),
                createDefect("expired response reused", Check.FRESHNESS, record -> setAge(record, true, 61)),
                createDefect("another user's body", Check.ISOLATION, QueryVerifierTest::substituteBodyOfOtherUser),
                createDefect(
                        "private body listed as anonymous",
                        Check.ISOLATION,
                        record -> findEntry(
                                        record,
                                        entry -> entry.path("access").asText().equals("credentialed"))
                                .put("access", "anonymous")),
                createDefect("foreign term in a preview", Check.ISOLATION, record -> setPreviewText(record, "secret")),
                createDefect(
                        "foreign canary outside the sample",
                        Check.ISOLATION,
                        record -> setPreviewText(record.without("manifest"), "[for u" + OTHER_USER + "]")),
                createDefect(
                        "gap in offsets",
                        Check.OFFSETS,
                        record -> getRow(record.without("replayedRows"), 1).put("offset", 2)),
                createDefect(
                        "offset changed its row",
                        Check.OFFSETS,
                        record -> record.withObject("/replayedRows/0/bindings").remove("post")),
                createDefect(
                        "no end",
                        Check.TERMINATION,
                        record -> getEvents(record.without("manifest"))
                                .remove(getEvents(record).size() - 1)),
                createDefect(
                        "manifest lost",
                        Check.TERMINATION,
                        record -> record.putObject("failure")
                                .put("type", "error")
                                .put("code", "query_not_found")
                                .put("detail", "unknown id")),
                createDefect(
                        "busy on resume",
                        Check.ADMISSION,
                        record -> record.withArray("/attempts")
                                .addObject()
                                .put("httpStatus", 429)
                                .put("afterAcceptance", true)));
    }

    @Test
    void acceptsResponseWithinItsMaxAge() {
        assertThat(verifyEditedRecord(record -> setAge(record, true, 4))).isEmpty();
    }

    @Test
    void acceptsErrorForRequiredDocumentOnlyBeforeAnyResult() {
        Consumer<ObjectNode> failQuery = record -> {
            record.without(List.of("manifest", "replayedRows"));
            record.withObject("/submission/request").put("required", "sn:followList");
            getEnd(record).removeAll().put("type", "error").put("code", "required_document_unavailable");
        };
        Consumer<ObjectNode> removeResults = record -> {
            record.putArray("rowMillis");
            getEvents(record)
                    .removeIf(timed -> timed.get("event").has("bindings")
                            || timed.get("event").has("rows"));
        };

        assertThat(verifyEditedRecord(failQuery)).extracting(Violation::check).containsExactly(Check.ANSWER);
        assertThat(verifyEditedRecord(failQuery.andThen(removeResults))).isEmpty();
    }

    @Test
    void rejectsBodyOfAnotherRevisionThanFetchedAt() {
        World world = ReferenceEngine.createWorld(Variant.LIVE_EDITS);
        QueryRecord record = ReferenceEngine.recordQuery(world, QueryShape.CELEBRITY);
        QueryRecord postdated = ReferenceEngine.editRecord(
                record,
                json -> findEntry(json, hasOutcome("read"))
                        .put(
                                "fetchedAt",
                                Instant.ofEpochMilli(START_EPOCH_MILLIS + 2_000).toString()));

        assertThat(new QueryVerifier(world).verifyQuery(record)).isEmpty();
        assertThat(new QueryVerifier(world).verifyQuery(postdated)).isNotEmpty();
    }

    @Test
    void reportsExcessRequestsToPod() {
        SimulatorReport report = new SimulatorReport(
                11,
                Map.of(),
                Map.of(),
                11,
                1,
                List.of(new SimulatorReport.Violation(5, List.of(), List.of(), 0)),
                Map.of(),
                List.of());

        assertThat(RunVerifier.verifyPodLimit(report))
                .extracting(Violation::check)
                .containsExactly(Check.POD_LIMIT);
    }

    @Test
    void confirmsClaimOnlyByRequestOfSameUserAndTime() {
        RequestClaims claims = new RequestClaims(WORLD, new Assumptions(0, true));
        claims.addClaims(RECORD);
        int claimCount = claims.listUnconfirmedClaims().size();
        long profile = WORLD.getProfile(RECORD.submission().viewer());

        claims.confirmClaims(new RequestLog.Entry(START_EPOCH_MILLIS * 1_000, profile, OTHER_USER, 200));
        claims.confirmClaims(
                new RequestLog.Entry((START_EPOCH_MILLIS - 1) * 1_000, profile, PodContent.ANONYMOUS, 200));
        assertThat(claims.listUnconfirmedClaims()).hasSize(claimCount);
        claims.confirmClaims(new RequestLog.Entry(START_EPOCH_MILLIS * 1_000, profile, PodContent.ANONYMOUS, 200));
        assertThat(claims.listUnconfirmedClaims()).hasSize(claimCount - 1);
    }

    @Test
    void confirmsRevalidationOnlyWithinMaxAgeOfFullTransfer() {
        RequestClaims claims = new RequestClaims(WORLD, new Assumptions(0, true));
        claims.addClaims(RECORD);
        int claimCount = claims.listUnconfirmedClaims().size();
        long profile = WORLD.getProfile(RECORD.submission().viewer());

        claims.confirmClaims(new RequestLog.Entry(START_EPOCH_MILLIS * 1_000, profile, PodContent.ANONYMOUS, 304));
        claims.confirmClaims(
                new RequestLog.Entry((START_EPOCH_MILLIS - 63_000) * 1_000, profile, PodContent.ANONYMOUS, 200));
        assertThat(claims.listUnconfirmedClaims()).hasSize(claimCount);
        claims.confirmClaims(
                new RequestLog.Entry((START_EPOCH_MILLIS - 60_000) * 1_000, profile, PodContent.ANONYMOUS, 200));
        assertThat(claims.listUnconfirmedClaims()).hasSize(claimCount - 1);
    }

    @Test
    void requiresAnonymousCopyAndPartialLabelOnUndeclaredOrigin() {
        QueryVerifier verifier = new QueryVerifier(WORLD, Assumptions.DEFAULT.withoutUniformOrigins());
        QueryRecord unlabelled = ReferenceEngine.recordQuery(WORLD, QueryShape.CELEBRITY);
        QueryRecord complete = ReferenceEngine.editRecord(unlabelled, record -> {
            getEntries(record).forEach(entry -> ((ObjectNode) entry).put("reason", "anonymous_copy"));
            getEnd(record)
                    .withObject("/reasons")
                    .put("anonymous_copy", getEntries(record).size());
        });
        QueryRecord partial = ReferenceEngine.editRecord(complete, record -> {
            getEnd(record).put("status", "partial");
            record.withObject("/manifest").put("status", "partial");
        });

        assertThat(verifier.verifyQuery(unlabelled))
                .extracting(Violation::check)
                .containsOnly(Check.SHARING);
        assertThat(verifier.verifyQuery(complete)).extracting(Violation::check).containsOnly(Check.LABEL);
        assertThat(verifier.verifyQuery(partial)).isEmpty();
        assertThat(new QueryVerifier(WORLD).verifyQuery(partial))
                .extracting(Violation::check)
                .containsOnly(Check.SHARING);
    }

    private static List<Violation> verifyEditedRecord(Consumer<ObjectNode> edit) {
        return new QueryVerifier(WORLD).verifyQuery(ReferenceEngine.editRecord(RECORD, edit));
    }

    private static Arguments createDefect(String name, Check expected, Consumer<ObjectNode> defect) {
        return Arguments.argumentSet(name, expected, defect);
    }

    private static void substituteBodyOfOtherUser(ObjectNode record) {
        ObjectNode entry = findEntry(record, hasOutcome("read").and(candidate -> {
            Response response = getResponseToOtherUser(candidate);
            return response.getStatus() == 200
                    && !ReferenceEngine.hashBody(response)
                            .equals(candidate.get("sha256").asText());
        }));
        entry.put("sha256", ReferenceEngine.hashBody(getResponseToOtherUser(entry)));
    }

    private static void setAge(ObjectNode record, boolean isCacheable, int ageSeconds) {
        findEntry(
                        record,
                        hasOutcome("read")
                                .and(entry -> String.valueOf(getResponseToOtherUser(entry)
                                                        .getCacheControl())
                                                .contains("max-age")
                                        == isCacheable))
                .put(
                        "fetchedAt",
                        Instant.ofEpochMilli(START_EPOCH_MILLIS)
                                .minusSeconds(ageSeconds)
                                .toString());
    }

    private static void setPreviewText(ObjectNode record, String text) {
        getEvents(record).get(PREVIEW_INDEX).withObject("/event/rows/0/text").put("value", text);
    }

    private static Response getResponseToOtherUser(JsonNode entry) {
        return WORLD.getResponse(WORLD.resolveUrl(entry.get("url").asText()), OTHER_USER, START_EPOCH_MILLIS);
    }

    private static Predicate<JsonNode> hasOutcome(String outcome) {
        return entry -> entry.get("outcome").asText().equals(outcome);
    }

    private static ObjectNode findEntry(ObjectNode record, Predicate<JsonNode> condition) {
        return (ObjectNode)
                getEntries(record).valueStream().filter(condition).findFirst().orElseThrow();
    }

    /** Returns the accepted event and the manifest, which both report the seeds and the rule. */
    private static List<JsonNode> listEchoes(ObjectNode record) {
        return List.of(record.at("/events/0/event"), record.get("manifest"));
    }

    private static ArrayNode getEntries(ObjectNode record) {
        return record.withArray("/manifest/documents");
    }

    private static ArrayNode getEvents(ObjectNode record) {
        return record.withArray("/events");
    }

    private static ObjectNode getRow(ObjectNode record, int offset) {
        return getEvents(record).get(FIRST_ROW_INDEX + offset).withObject("/event");
    }

    private static ObjectNode getEnd(ObjectNode record) {
        return getEvents(record).get(getEvents(record).size() - 1).withObject("/event");
    }
}
