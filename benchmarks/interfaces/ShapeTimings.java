import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import java.io.IOException;
import java.util.Locale;

/** Times each query of shapes.txt on the embedded engine at two sizes, to expose superlinear growth. */
public final class ShapeTimings {
    private static final int SMALL_BOOK_COUNT = 2_000;
    private static final int LARGE_BOOK_COUNT = 10 * SMALL_BOOK_COUNT;
    private static final int TIMEOUT_MILLIS = 60_000;

    private record Measurement(double seconds, String outcome) {}

    /** Takes a seed and, optionally, a regular expression that selects queries by name. */
    public static void main(String[] arguments) throws IOException {
        String namePattern = arguments.length > 1 ? arguments[1] : ".*";
        try (CatalogServer server = new CatalogServer(Long.parseLong(arguments[0]));
                EmbeddedEngine engine = server.createEngine()) {
            System.out.printf(Locale.ROOT, "%-20s %,8d %,8d  ratio%n", "books", SMALL_BOOK_COUNT, LARGE_BOOK_COUNT);
            for (CatalogQuery query : CatalogQuery.readQueries()) {
                if (query.name().matches(namePattern)) {
                    printTimings(engine, server, query);
                }
            }
        }
    }

    private static void printTimings(EmbeddedEngine engine, CatalogServer server, CatalogQuery query) {
        String smallQuery = query.formatSparql(server, SMALL_BOOK_COUNT);
        measureQuery(engine, smallQuery); // Warm-up.
        Measurement small = measureQuery(engine, smallQuery);
        Measurement large = measureQuery(engine, query.formatSparql(server, LARGE_BOOK_COUNT));
        System.out.printf(
                Locale.ROOT,
                "%-20s %6.2f s %6.2f s %6.1f  %s%n",
                query.name(),
                small.seconds(),
                large.seconds(),
                large.seconds() / small.seconds(),
                large.outcome());
    }

    private static Measurement measureQuery(EmbeddedEngine engine, String sparql) {
        long startNanos = System.nanoTime();
        String outcome = "";
        try (EmbeddedQuery query = engine.submitQuery(QueryRequest.newBuilder(sparql).setTimeoutMs(TIMEOUT_MILLIS).build())) {
            for (QueryEvent event : query) {
                if (event instanceof QueryEvent.End end) {
                    outcome = end.rowCount() + " rows" + (end.reasons().isEmpty() ? "" : ", partial: " + end.reasons());
                } else if (event instanceof QueryEvent.Failure failure) {
                    outcome = failure.code().getWireName();
                }
            }
        }
        return new Measurement((System.nanoTime() - startNanos) / 1e9, outcome);
    }
}
