package io.ltq.cli.query;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.cli.TextFiles;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that make up a {@link QueryRequest}. */
final class RequestOptions {
    @Parameters(arity = "0..1", paramLabel = "QUERY", description = "The SPARQL query.")
    private @Nullable String queryText;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Read the query from a file; - is standard input.")
    private @Nullable Path queryFile;

    @Option(
            names = "--base",
            paramLabel = "IRI",
            description = "Resolve the query's relative IRIs, such as <#me>, against this.")
    private @Nullable URI base;

    @Option(
            names = "--seed",
            paramLabel = "IRI",
            description = "Start traversal here; repeatable (default: the query's IRIs).")
    private @Nullable List<String> seeds;

    @Option(
            names = "--rule",
            paramLabel = "RULE",
            description = "Which links to follow: query (default), demand, path, match, solid, all or none.")
    private Reachability.@Nullable Rule rule;

    @Option(names = "--path", paramLabel = "PATH", description = "Follow this SPARQL property path from the seeds.")
    private @Nullable String path;

    @Option(names = "--within", paramLabel = "PREFIX", description = "Read only URLs with this prefix; repeatable.")
    private @Nullable List<String> within;

    @Option(
            names = "--max-documents",
            paramLabel = "N",
            description = "The budget of documents (default: " + QueryRequest.DEFAULT_MAX_DOCUMENTS + ").")
    private @Nullable Integer maxDocuments;

    @Option(
            names = "--timeout-ms",
            paramLabel = "MS",
            description = "The deadline of the traversal (default: " + QueryRequest.DEFAULT_TIMEOUT_MS + ").")
    private @Nullable Integer timeoutMs;

    @Option(
            names = "--fetch-timeout-ms",
            paramLabel = "MS",
            description = "The timeout of one request (default: " + QueryRequest.DEFAULT_FETCH_TIMEOUT_MS + ").")
    private @Nullable Integer fetchTimeoutMs;

    @Option(
            names = "--max-age-seconds",
            paramLabel = "S",
            description =
                    "The greatest age of a cached response (default: " + QueryRequest.DEFAULT_MAX_AGE_SECONDS + ").")
    private @Nullable Integer maxAgeSeconds;

    @Option(
            names = "--preview-rows",
            paramLabel = "N",
            description = "The size of previews in ndjson output (default: " + QueryRequest.DEFAULT_PREVIEW_ROWS + ").")
    private @Nullable Integer previewRows;

    QueryRequest createRequest(@Nullable PodCredential credential) {
        // No line break follows, so that syntax errors keep their line numbers.
        String prologue = base == null ? "" : "BASE <" + base + "> ";
        return QueryRequest.newBuilder(prologue + readQuery())
                .setSeeds(seeds)
                .setReachability(
                        rule == null && path == null && within == null ? null : new Reachability(rule, path, within))
                .setMaxDocuments(maxDocuments)
                .setTimeoutMs(timeoutMs)
                .setFetchTimeoutMs(fetchTimeoutMs)
                .setMaxAgeSeconds(maxAgeSeconds)
                .setPreviewRows(previewRows)
                .setPodCredential(credential)
                .build();
    }

    private String readQuery() {
        if (queryFile != null && queryText == null) {
            return TextFiles.readText(queryFile);
        }
        if (queryFile != null || queryText == null) {
            throw new IllegalArgumentException("give the query either as an argument or with --file");
        }
        if (queryText.matches("\\S+\\.(rq|sparql)")) {
            throw new IllegalArgumentException(
                    "the argument is the query's text; to read a file, use --file " + queryText);
        }
        return queryText;
    }
}
