package io.ltq.examples;

import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.fetch.FetchPolicy;
import java.net.URI;
import java.util.List;

/** Lists the public documents of one pod with an engine in this process. The argument is the URL of the pod's root. */
public final class EmbeddedExample {
    private static final String QUERY = """
            PREFIX ldp: <http://www.w3.org/ns/ldp#>
            SELECT ?document WHERE { ?container ldp:contains ?document }
            """;

    private EmbeddedExample() {}

    public static void main(String[] arguments) {
        if (arguments.length != 1) {
            throw new IllegalArgumentException("expected one argument: POD_URL");
        }
        URI pod = URI.create(arguments[0]);
        // Listing the origin allows plain HTTP and local addresses; the last argument blocks all other origins.
        List<String> allowedOrigins = List.of(pod.getScheme() + "://" + pod.getAuthority());
        FetchPolicy policy = new FetchPolicy(List.of(), allowedOrigins, List.of(), List.of(), true);
        QueryRequest request = QueryRequest.newBuilder(QUERY)
                .setSeeds(List.of(pod.toString()))
                .setReachability(new Reachability(Reachability.Rule.PATH, "ldp:contains*", List.of(pod.toString())))
                .setTimeoutMs(120_000)
                .build();

        try (EmbeddedEngine engine = new EmbeddedEngine(policy);
                EmbeddedQuery query = engine.submitQuery(request)) {
            for (QueryEvent event : query) {
                if (event instanceof QueryEvent.Row row) {
                    row.bindings().values().forEach(EmbeddedExample::printTerm);
                } else if (event instanceof QueryEvent.Failure failure) {
                    throw new LtqException(failure.code(), failure.detail());
                }
            }
            Manifest manifest = query.getManifest();
            System.out.println(
                    manifest.status() + " with " + manifest.documents().size() + " manifest entries");
        }
    }

    /** Terms come from the pod, whose control characters must not reach the terminal. */
    private static void printTerm(RdfTerm term) {
        System.out.println(term.value().replaceAll("\\p{Cc}", "?"));
    }
}
