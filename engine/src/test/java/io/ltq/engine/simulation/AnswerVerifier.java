package io.ltq.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TermEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.exec.QueryExec;

/** Checks an ended query: its manifest against {@link NaiveClosure}, and its rows against ARQ over that manifest. */
final class AnswerVerifier {
    private final QueryHandle handle;
    private final Map<String, ManifestEntry> entries = new LinkedHashMap<>();
    private final Map<String, Graph> graphs = new HashMap<>();

    private AnswerVerifier(QueryHandle handle, SimulatedWeb web) {
        this.handle = handle;
        handle.iterateManifest().forEachRemaining(entry -> {
            assertThat(entries.put(entry.url(), entry))
                    .as("second entry for a URL")
                    .isNull();
            if (entry.outcome() == Outcome.READ) {
                String body = new String(web.getServedVersion(entry).body(), UTF_8);
                graphs.put(
                        entry.url(),
                        RDFParser.fromString(body, Lang.TURTLE)
                                .base(entry.url())
                                .toGraph());
            }
        });
    }

    static void verifyAnswer(QueryHandle handle, SimulatedWeb web) {
        QueryEvent.End end = Simulation.getEnd(handle);
        AnswerVerifier verifier = new AnswerVerifier(handle, web);
        Query query = QueryFactory.create(handle.getRequest().query());
        verifier.verifyManifest(query, end);
        verifier.verifyRows(query);
        assertThat(end.rowCount()).isEqualTo(handle.getRowCount());
    }

    private void verifyManifest(Query query, QueryEvent.End end) {
        assertThat(entries.keySet())
                .as("closure of the rule")
                .isEqualTo(new NaiveClosure(handle.getAccepted(), query, entries, graphs).computeUrls());
        for (Outcome outcome : Outcome.values()) {
            long expectedCount = entries.values().stream()
                    .filter(entry -> entry.outcome() == outcome)
                    .count();
            assertThat(end.counts()).containsEntry(outcome, (int) expectedCount);
        }
        int skippedCount = end.counts().get(Outcome.SKIPPED);
        assertThat(entries.size() - skippedCount)
                .isLessThanOrEqualTo(handle.getRequest().maxDocuments());
        assertThat(end.status() == Completeness.COMPLETE)
                .isEqualTo(skippedCount + end.counts().get(Outcome.FAILED) == 0);
        Set<String> seedUrls = handle.getAccepted().seeds().stream()
                .map(NaiveClosure::removeFragment)
                .collect(Collectors.toSet());
        assertThat(entries.values())
                .allMatch(entry -> seedUrls.contains(entry.url())
                        ? entry.discoveredFrom() == null
                        : entries.containsKey(entry.discoveredFrom()));
    }

    /** Queries with ORDER BY must order their rows totally, so that only one sequence is right. */
    private void verifyRows(Query query) {
        List<Map<String, RdfTerm>> actualRows = Arrays.stream(handle.getOffsetsInFinalOrder())
                .mapToObj(offset -> eraseBlankNodeLabels(handle.getRow(offset).bindings()))
                .toList();
        if (query.isAskType()) {
            assertThat(actualRows)
                    .hasSize(QueryExec.dataset(buildDataset()).query(query).ask() ? 1 : 0);
        } else if (query.hasOrderBy()) {
            assertThat(actualRows).isEqualTo(evaluateQuery(query));
        } else {
            long limit = query.hasLimit() ? query.getLimit() : Long.MAX_VALUE;
            query.setLimit(Query.NOLIMIT);
            List<Map<String, RdfTerm>> expectedRows = evaluateQuery(query);
            assertThat(actualRows).hasSize((int) Math.min(limit, expectedRows.size()));
            Map<Map<String, RdfTerm>, Integer> remainingCounts = new HashMap<>();
            expectedRows.forEach(row -> remainingCounts.merge(row, 1, Integer::sum));
            assertThat(actualRows).allMatch(row -> remainingCounts.merge(row, -1, Integer::sum) >= 0);
        }
    }

    private List<Map<String, RdfTerm>> evaluateQuery(Query query) {
        List<Map<String, RdfTerm>> rows = new ArrayList<>();
        try (QueryExec execution =
                QueryExec.dataset(buildDataset()).query(query).build()) {
            execution.select().forEachRemaining(binding -> {
                Map<String, RdfTerm> row = new HashMap<>();
                for (Var variable : query.getProjectVars()) {
                    if (binding.contains(variable)) {
                        byte[] encoded = TermEncoding.encodeNode(binding.get(variable));
                        row.put(variable.getName(), TermEncoding.decodeTerm(encoded, 0, encoded.length));
                    }
                }
                rows.add(eraseBlankNodeLabels(row));
            });
        }
        return rows;
    }

    private DatasetGraph buildDataset() {
        DatasetGraph dataset = DatasetGraphFactory.createGeneral();
        graphs.forEach((url, graph) -> {
            dataset.addGraph(NodeFactory.createURI(url), graph);
            graph.find().forEach(dataset.getDefaultGraph()::add);
        });
        return dataset;
    }

    private static Map<String, RdfTerm> eraseBlankNodeLabels(Map<String, RdfTerm> row) {
        Map<String, RdfTerm> erased = new TreeMap<>(row);
        erased.replaceAll((variable, term) -> term.type().equals(RdfTerm.BLANK_NODE) ? RdfTerm.ofBlankNode("") : term);
        return erased;
    }
}
