package io.ltq.engine.record;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.PinnedDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a query's log. All terms are ids in {@code dictionary}, which a resuming executor goes on using.
 *
 * @param resumedAtMillis the wall-clock time at which the latest executor started
 */
public record LoggedQuery(
        QueryHeader header,
        TermDictionary dictionary,
        List<Row> rows,
        List<PinnedDocument> pinnedDocuments,
        long resumedAtMillis,
        @Nullable QueryEnding ending) {
    /** A row as the evaluator emitted it. */
    public record Row(int rank, int[] terms, int[] sortKey) {}

    /** Returns the content of the log of a query that has just been accepted. */
    public static LoggedQuery ofHeader(QueryHeader header) {
        return new LoggedQuery(header, new TermDictionary(), List.of(), List.of(), header.acceptedAtMillis(), null);
    }
}
