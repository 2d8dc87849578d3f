package io.ltq.bench.verify;

import io.ltq.api.Completeness;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reason;
import io.ltq.bench.oracle.DocumentGraphs;
import io.ltq.bench.oracle.QueryParameters;
import io.ltq.bench.oracle.QueryPatterns;
import io.ltq.bench.oracle.ReferenceAnswer;
import io.ltq.bench.oracle.RowComparison;
import io.ltq.simulator.content.Digests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphUtil;
import org.apache.jena.query.Query;
import org.apache.jena.riot.RiotException;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/** Checks one ended query against its manifest and the bodies of any {@link DocumentSource}. */
public final class AnswerVerifier {
    private final Manifest manifest;
    private final List<QueryEvent> events;
    private final Query query;
    private final ViolationCollector collector;

    private AnswerVerifier(Query query, Manifest manifest, List<QueryEvent> events) {
        this.manifest = manifest;
        this.events = events;
        this.query = query;
        this.collector = new ViolationCollector(manifest.id());
    }

    /**
     * Checks the rows, their offsets and order, the reachable set, the label, the counts and the origin of each body.
     *
     * @param events the query's stream from offset 0 to its end
     * @return an empty list if the answer is right
     */
    public static List<Violation> verifyAnswer(Manifest manifest, List<QueryEvent> events, DocumentSource source) {
        return verifyAnswer(
                QueryParameters.parseQuery(manifest.query(), manifest.parameters()), manifest, events, source, true);
    }

    static List<Violation> verifyAnswer(
            Query query,
            Manifest manifest,
            List<QueryEvent> events,
            DocumentSource source,
            boolean mayHaveBeenTakenOver) {
        AnswerVerifier verifier = new AnswerVerifier(query, manifest, events);
        verifier.runChecks(source, mayHaveBeenTakenOver);
        return verifier.collector.getViolations();
    }

    private void runChecks(DocumentSource source, boolean mayHaveBeenTakenOver) {
        List<Map<String, RdfTerm>> rows = arrangeRows();
        checkLabel(rows.size());
        checkLimitReached(rows.size());
        DocumentGraphs documents = new DocumentGraphs(source::findJsonLdContext);
        if (manifest.documents().stream().allMatch(entry -> loadEntry(entry, source, documents))) {
            new ReachabilityVerifier(query, manifest, documents, collector).verifyUrls(mayHaveBeenTakenOver);
            DatasetGraph dataset = documents.buildDataset();
            RowComparison.findDifference(
                            ReferenceAnswer.evaluateQuery(query, dataset),
                            query.isReduced() ? rows.stream().distinct().toList() : rows)
                    .ifPresent(difference -> collector.addViolation(Check.ANSWER, difference));
            checkPreviews(dataset.getDefaultGraph());
        }
    }

    /** Builds the client's list by inserting each row at its rank. */
    private List<Map<String, RdfTerm>> arrangeRows() {
        List<Map<String, RdfTerm>> rows = new ArrayList<>();
        selectEvents(QueryEvent.Row.class).forEach(row -> {
            collector.requireEqual(Check.OFFSETS, "offset", row.offset(), rows.size());
            boolean isRankValid =
                    query.hasOrderBy() ? row.rank() >= 0 && row.rank() <= rows.size() : row.rank() == rows.size();
            if (!isRankValid) {
                collector.addViolation(Check.OFFSETS, "offset " + row.offset() + " has rank " + row.rank());
            }
            rows.add(isRankValid ? row.rank() : rows.size(), row.bindings());
        });
        return rows;
    }

    private void checkLabel(int rowCount) {
        Map<Outcome, Integer> counts = countEntries(ManifestEntry::outcome);
        Completeness status = manifest.documents().stream().anyMatch(AnswerVerifier::makesAnswerPartial)
                ? Completeness.PARTIAL
                : Completeness.COMPLETE;
        collector.requireEqual(Check.LABEL, "manifest.status", manifest.status(), status);
        collector.requireEqual(Check.LABEL, "manifest.rowCount", manifest.rowCount(), rowCount);
        collector.requireEqual(
                Check.TERMINATION,
                "the number of end events",
                selectEvents(QueryEvent.End.class).count(),
                1L);
        selectEvents(QueryEvent.End.class).forEach(end -> {
            collector.requireEqual(Check.LABEL, "end.status", end.status(), status);
            collector.requireEqual(Check.LABEL, "end.rowCount", end.rowCount(), rowCount);
            collector.requireEqual(Check.LABEL, "end.counts", removeZeros(end.counts()), counts);
            collector.requireEqual(
                    Check.LABEL, "end.reasons", removeZeros(end.reasons()), countEntries(ManifestEntry::reason));
        });
        manifest.documents().stream()
                .filter(entry -> !hasRequiredFields(entry))
                .forEach(entry -> collector.addViolation(Check.LABEL, "the fields do not fit the outcome in " + entry));
    }

    private static boolean makesAnswerPartial(ManifestEntry entry) {
        return !ReachabilityVerifier.isSpeculative(entry)
                && (entry.outcome() == Outcome.FAILED
                        || entry.outcome() == Outcome.SKIPPED
                        || entry.reason() == Reason.ANONYMOUS_COPY);
    }

    /** The rows of CONSTRUCT and DESCRIBE are triples, whose number does not show whether LIMIT was reached. */
    private void checkLimitReached(int rowCount) {
        boolean isPossible = (query.isAskType() && rowCount > 0)
                || (query.hasLimit() && (!query.isSelectType() || rowCount == query.getLimit()));
        // A speculative request that is still open at the end has this reason too.
        boolean isListed = manifest.documents().stream()
                .anyMatch(
                        entry -> entry.reason() == Reason.LIMIT_REACHED && !ReachabilityVerifier.isSpeculative(entry));
        if (isListed && !isPossible) {
            collector.addViolation(Check.OUTCOME, "limit_reached is listed, but " + rowCount + " rows reach no limit");
        }
    }

    static boolean hasRequiredFields(ManifestEntry entry) {
        if (entry.reason() != null && entry.reason().getOutcome() != entry.outcome()) {
            return false;
        }
        return switch (entry.outcome()) {
            case READ -> entry.sha256() != null && entry.access() != null && entry.fetchedAt() != null;
            case REDIRECTED -> entry.location() != null;
            case DENIED, ABSENT -> entry.httpStatus() != null;
            case NOT_RDF -> entry.contentType() != null;
            case FAILED, SKIPPED -> entry.reason() != null;
        };
    }

    /** Returns false if the entry's body is unusable, in which case no reference answer exists. */
    private boolean loadEntry(ManifestEntry entry, DocumentSource source, DocumentGraphs documents) {
        if (entry.outcome() == Outcome.REDIRECTED && entry.location() != null) {
            documents.addRedirect(entry.url(), entry.location());
        }
        if (entry.outcome() != Outcome.READ) {
            return true;
        }
        Optional<DocumentSource.Body> body = source.findBodies(entry)
                .filter(candidate -> HexFormat.of()
                        .formatHex(Digests.computeSha256(candidate.bytes()))
                        .equals(entry.sha256()))
                .findFirst();
        if (body.isEmpty()) {
            collector.addViolation(Check.ISOLATION, "the user could not have obtained the body of " + entry);
            return false;
        }
        try {
            documents.addDocument(
                    entry.url(),
                    body.get().contentType(),
                    body.get().bytes(),
                    body.get().contextUrl());
            documents.setNextPage(entry.url(), body.get().nextPageUrl());
            return true;
        } catch (RiotException exception) {
            collector.addViolation(Check.OUTCOME, entry.url() + " is read but malformed: " + exception.getMessage());
            return false;
        }
    }

    /** The documents behind a preview are unknown, but each term that it took from them is in a document read. */
    private void checkPreviews(Graph merge) {
        QueryPatterns patterns = new QueryPatterns(query);
        selectEvents(QueryEvent.Preview.class)
                .flatMap(preview -> preview.rows().stream())
                .flatMap(row -> row.entrySet().stream())
                .distinct()
                .filter(binding -> query.isSelectType() && patterns.isBoundByDocuments(Var.alloc(binding.getKey())))
                .map(binding -> RowComparison.convertTerm(binding.getValue()))
                .filter(term -> !term.isBlank() && !GraphUtil.containsNode(merge, term))
                .forEach(term -> collector.addViolation(
                        Check.ISOLATION, "a preview has " + term + ", which is in no document read"));
    }

    private <T extends QueryEvent> Stream<T> selectEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    private <K> Map<K, Integer> countEntries(Function<ManifestEntry, @Nullable K> classifier) {
        Map<K, Integer> counts = new HashMap<>();
        manifest.documents().stream()
                .map(classifier)
                .filter(Objects::nonNull)
                .forEach(key -> counts.merge(key, 1, Integer::sum));
        return counts;
    }

    private static <K> Map<K, Integer> removeZeros(Map<K, Integer> counts) {
        Map<K, Integer> nonZeroCounts = new HashMap<>(counts);
        nonZeroCounts.values().removeIf(count -> count == 0);
        return nonZeroCounts;
    }
}
