import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.fetch.FetchPolicy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/** Runs one query per user, with client credentials, on a shared engine. Arguments: POD_ORIGIN ISSUER USER_COUNT (common | dedicated). */
public class EmbeddedClientCredentials {
    public static void main(String[] arguments) {
        String origin = arguments[0];
        String issuer = arguments[1];
        Executor executor = arguments[3].equals("common") ? ForkJoinPool.commonPool() : Executors.newFixedThreadPool(3);
        FetchPolicy policy = new FetchPolicy(List.of(origin + "/*/"), List.of(origin, issuer), List.of(), List.of(), true);
        try (EmbeddedEngine engine = new EmbeddedEngine(policy)) {
            IntStream.range(0, Integer.parseInt(arguments[2]))
                    .mapToObj(index -> CompletableFuture.runAsync(() -> runQuery(engine, origin, issuer, "user" + index), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        System.exit(0);
    }

    private static void runQuery(EmbeddedEngine engine, String origin, String issuer, String name) {
        long startNanos = System.nanoTime();
        QueryRequest request = QueryRequest.newBuilder("SELECT ?v { <" + origin + "/" + name + "/private#it> <urn:x:value> ?v }")
                .build()
                .withCredential(new PodCredential.ClientCredentials(issuer, name, "secret"));
        try (EmbeddedQuery query = engine.submitQuery(request)) {
            for (QueryEvent event : query) {
                if (event instanceof QueryEvent.End end) {
                    System.out.printf("%s rowCount=%d reasons=%s durationMs=%d%n",
                            end.status(), end.rowCount(), end.reasons(), (System.nanoTime() - startNanos) / 1_000_000);
                } else if (event instanceof QueryEvent.Failure failure) {
                    System.out.println(failure);
                }
            }
        }
    }
}
