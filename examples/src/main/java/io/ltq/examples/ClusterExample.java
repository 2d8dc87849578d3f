package io.ltq.examples;

import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.api.RowPage;
import io.ltq.api.client.LtqClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs a homepage on a cluster, prints two pages of it, and lists the documents that failed. */
public final class ClusterExample {
    private static final int PAGE_SIZE = 20;

    private ClusterExample() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 3) {
            throw new IllegalArgumentException("expected three arguments: SERVER_URL QUERY_FILE TOKEN_FILE");
        }
        QueryRequest request = QueryRequest.newBuilder(Files.readString(Path.of(arguments[1])))
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))
                .build();
        String token = Files.readString(Path.of(arguments[2])).strip();
        LtqClient client = LtqClient.newBuilder(List.of(URI.create(arguments[0])))
                .setTokenSupplier(() -> token)
                .setBusyTimeout(Duration.ofSeconds(30))
                .build();

        String queryId = runQuery(client, request);
        printPage(client.getRows(queryId, 0, PAGE_SIZE));
        printPage(client.getRows(queryId, PAGE_SIZE, PAGE_SIZE));
        for (ManifestEntry entry :
                client.getManifest(queryId, Outcome.FAILED, null).documents()) {
            System.out.println("Not read: " + entry.url() + " " + entry.reason());
        }
    }

    /** Reads the stream to its end and returns the query's id. */
    private static String runQuery(LtqClient client, QueryRequest request) {
        String queryId = "";
        try (QueryStream stream = client.submitQuery(request)) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.Accepted accepted) {
                    queryId = accepted.id();
                } else if (event instanceof QueryEvent.Progress progress) {
                    System.out.println(progress.documentsRead() + " documents read");
                } else if (event instanceof QueryEvent.End end) {
                    System.out.println(end.status() + " with " + end.rowCount() + " rows");
                } else if (event instanceof QueryEvent.Failure failure) {
                    throw new LtqException(failure.code(), failure.detail());
                }
            }
        }
        return queryId;
    }

    private static void printPage(RowPage page) {
        System.out.println("Rows from index " + page.start() + ":");
        for (Map<String, RdfTerm> row : page.rows()) {
            // Values come from pods; JSON escapes their line breaks and escape characters.
            System.out.println(Json.MAPPER.valueToTree(row).toString());
        }
    }
}
