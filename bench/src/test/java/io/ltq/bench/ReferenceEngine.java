package io.ltq.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.Completeness;
import io.ltq.api.Json;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.bench.oracle.DocumentGraphs;
import io.ltq.bench.oracle.ReachabilityClosure;
import io.ltq.bench.oracle.ReferenceAnswer;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecord.TimedEvent;
import io.ltq.simulator.content.Digests;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;

/** Produces the record that a client of a correct engine would have, by fetching level by level without a network. */
public final class ReferenceEngine {
    public static final long START_EPOCH_MILLIS = 1_800_000_000_000L;
    public static final int END_MILLIS = 5_000;
    private static final Reachability RULE = Reachability.ofRule(Reachability.Rule.QUERY);

    private final World world;
    private final WorkloadQuery workloadQuery;
    private final DocumentGraphs documents = new DocumentGraphs(url -> null);
    private final Map<String, ManifestEntry> entries = new LinkedHashMap<>();

    private ReferenceEngine(World world, WorkloadQuery workloadQuery) {
        this.world = world;
        this.workloadQuery = workloadQuery;
    }

    public static World createWorld(Variant... variants) {
        return new World(
                WorldSettings.of(variants).withFollowLimit(16),
                OriginLayout.ofPortRange(false, List.of("pods.test"), 9000, 4));
    }

    public static QueryRecord recordQuery(World world, QueryShape shape) {
        return new ReferenceEngine(
                        world, new Workload(world).sampleQuery(shape, new SplittableRandom(1), START_EPOCH_MILLIS))
                .runQuery();
    }

    /** Returns a copy of {@code record} with {@code edit} applied to its JSON form. */
    public static QueryRecord editRecord(QueryRecord record, Consumer<ObjectNode> edit) {
        ObjectNode json = Json.MAPPER.valueToTree(record);
        edit.accept(json);
        return Json.MAPPER.convertValue(json, QueryRecord.class);
    }

    public static String hashBody(Response response) {
        return HexFormat.of().formatHex(Digests.computeSha256(response.copyBody()));
    }

    private QueryRecord runQuery() {
        Query query = QueryFactory.create(workloadQuery.sparql());
        List<String> seeds = List.of(workloadQuery.seed());
        for (int entryCount = -1; entryCount < entries.size(); ) {
            entryCount = entries.size();
            ReachabilityClosure.computeUrls(query, seeds, RULE, documents)
                    .forEach(url -> entries.computeIfAbsent(url, this::fetchDocument));
        }
        ReferenceAnswer answer = ReferenceAnswer.evaluateQuery(query, documents.buildDataset());
        List<Map<String, RdfTerm>> bindings = answer.tieGroups().stream()
                .flatMap(List::stream)
                .limit(answer.limit())
                .map(ReferenceEngine::convertRow)
                .toList();
        List<QueryEvent.Row> rows = IntStream.range(0, bindings.size())
                .mapToObj(offset -> new QueryEvent.Row(offset, offset, bindings.get(offset)))
                .toList();
        QueryEvent.End end = createEnd(rows.size());
        List<TimedEvent> events = new ArrayList<>();
        events.add(new TimedEvent(
                10,
                new QueryEvent.Accepted(
                        "q1", QueryForm.SELECT, query.getResultVars(), query.hasOrderBy(), seeds, RULE)));
        events.add(new TimedEvent(1_000, new QueryEvent.Preview(bindings.subList(0, 1))));
        rows.forEach(row -> events.add(new TimedEvent(END_MILLIS, row)));
        events.add(new TimedEvent(END_MILLIS, end));
        return new QueryRecord(
                new QueryRecord.Submission(
                        workloadQuery.viewer(), workloadQuery.shape(), START_EPOCH_MILLIS, workloadQuery.toRequest()),
                List.of(new QueryRecord.Attempt("http://engine.test", "/v1/queries", 0, 10, 201, false)),
                events,
                rows.stream().mapToInt(row -> END_MILLIS).toArray(),
                null,
                new Manifest(
                        "q1",
                        end.status(),
                        rows.size(),
                        workloadQuery.sparql(),
                        null,
                        seeds,
                        RULE,
                        null,
                        List.copyOf(entries.values())),
                rows);
    }

    private ManifestEntry fetchDocument(String url) {
        long document = world.resolveUrl(url);
        Response response = world.getResponse(document, workloadQuery.viewer(), START_EPOCH_MILLIS);
        ObjectNode entry = Json.MAPPER.createObjectNode().put("url", url);
        if (world.getHealth(PodContent.getPod(document), START_EPOCH_MILLIS) != PodHealth.WORKING) {
            entry.put("outcome", "failed").put("reason", "timeout").put("detail", "no response in 3 s");
        } else if (response.getStatus() == 200) {
            documents.addDocument(url, response.getContentType(), response.copyBody(), null);
            entry.put("outcome", "read")
                    .put("sha256", hashBody(response))
                    .put("access", response.isPublic() ? "anonymous" : "credentialed")
                    .put("fetchedAt", Instant.ofEpochMilli(START_EPOCH_MILLIS).toString());
        } else if (response.getStatus() == 301) {
            documents.addRedirect(url, response.getLocation());
            entry.put("outcome", "redirected").put("location", response.getLocation());
        } else {
            entry.put("outcome", response.getStatus() == 404 ? "absent" : "denied")
                    .put("httpStatus", response.getStatus());
        }
        return Json.MAPPER.convertValue(entry, ManifestEntry.class);
    }

    private QueryEvent.End createEnd(int rowCount) {
        Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
        entries.values().forEach(entry -> counts.merge(entry.outcome(), 1, Integer::sum));
        int failedCount = counts.getOrDefault(Outcome.FAILED, 0);
        return new QueryEvent.End(
                failedCount == 0 ? Completeness.COMPLETE : Completeness.PARTIAL,
                rowCount,
                counts,
                Map.of(Reason.TIMEOUT, failedCount),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    private static Map<String, RdfTerm> convertRow(Map<String, Node> row) {
        Map<String, RdfTerm> bindings = new HashMap<>();
        row.forEach((variable, term) -> bindings.put(
                variable,
                term.isURI()
                        ? RdfTerm.ofIri(term.getURI())
                        : RdfTerm.ofLiteral(term.getLiteralLexicalForm(), term.getLiteralDatatypeURI(), null)));
        return bindings;
    }
}
