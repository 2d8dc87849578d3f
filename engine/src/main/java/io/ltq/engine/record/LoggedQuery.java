package io.ltq.engine.record;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.PinnedDocument;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The content of a query's log. All terms are ids in {@code dictionary}, which a resuming executor goes on using.
 *
 * @param reusedEntries the {@code fetchedAt} of each reused document, by URL term. A resuming executor adds to it
 * @param isOutdated whether an earlier release logged rows or pins, under rules that differ from this release's
 */
public record LoggedQuery(
        QueryHeader header,
        TermDictionary dictionary,
        RowSource rows,
        List<PinnedDocument> pinnedDocuments,

        Int2LongMap reusedEntries,
        boolean isOutdated,
        @Nullable QueryEnding ending) {
    /** A row as the evaluator emitted it. */
    public record Row(int rank, int[] terms, int[] sortKey) {}

    /** Decodes the rows on each call, since millions of them as objects would take five times their query's memory. */
    public interface RowSource {
        void forEach(Consumer<Row> consumer);
    }

    /** Returns the content of the log of a query that has just been accepted. */
    public static LoggedQuery ofHeader(QueryHeader header) {
        return new LoggedQuery(
                header, new TermDictionary(), consumer -> {}, List.of(), new Int2LongOpenHashMap(0), false, null);
    }
}
