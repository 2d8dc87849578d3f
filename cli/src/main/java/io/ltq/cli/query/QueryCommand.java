package io.ltq.cli.query;

import com.google.common.base.Suppliers;
import io.ltq.api.Completeness;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.cli.ExitCodes;
import io.ltq.cli.output.BufferedPrinter;
import io.ltq.cli.output.EventPrinter;
import io.ltq.cli.output.OutputFormat;
import io.ltq.cli.output.Terminal;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.fetch.FetchOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one query on an embedded engine or a cluster and prints its results. */
@Command(
        name = "query",
        description = "Run a query: in this process, or on a cluster with --server.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {"0:complete", "1:error", "2:invalid option or query", "3:partial", "4:the cluster is busy"},
        footer = {
            "%nExamples:",
            "  ltq query 'SELECT * { <https://alice.example/profile/card#me> ?p ?o }'",
            "  ltq query --file posts.rq --rule solid --allow-origin http://localhost:3000",
            "  ltq query --file homepage.rq --rule demand --server http://127.0.0.1:8080 --token-file token --format csv > rows.csv"
        })
public final class QueryCommand implements Callable<Integer> {
    @Mixin
    private final RequestOptions requestOptions = new RequestOptions();

    @Mixin
    private final CredentialOption credentialOption = new CredentialOption();

    @Mixin
    private final ServerOptions serverOptions = new ServerOptions();

    @Option(names = "--resume", paramLabel = "ID", description = "Read the results of an earlier query on --server.")
    private @Nullable String resumedId;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "With --server, a repeated command with this key reads the same query (default: a random key).")
    private @Nullable String idempotencyKey;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description =
                    "table, ndjson (the event stream), json, xml, csv (escapes spreadsheet formulas), rawcsv, tsv, turtle or ntriples (default: table on a terminal, else json or turtle).")
    private OutputFormat format = OutputFormat.AUTO;

    @Option(names = "--manifest", paramLabel = "FILE", description = "Write the manifest to this JSON file.")
    private @Nullable Path manifestFile;

    @Option(
            names = "--explain",
            description = "Also print the compiled rule, the operators, the probe orders and the timings.")
    private boolean explain;

    @Option(
            names = "--request-rate",
            paramLabel = "ORIGIN=RATE",
            description =
                    "Requests per second for each pod of this origin, from 1 to 1000 (default: 10). Raise it only for a server of your own.")
    private Map<String, Integer> requestRates = new HashMap<>();

    @Mixin(name = "fetch")
    private final FetchOptions fetchOptions = new FetchOptions();

    @CommandLine.Spec
    private CommandLine.Model.@Nullable CommandSpec spec;

    /** A started query, wherever it runs. */
    private record Execution(
            QueryStream events, Function<String, Manifest> manifestById, Function<String, String> explanationById) {}

    @Override
    public Integer call() {
        PodCredential credential = serverOptions.readExplicitCredential(credentialOption);
        return serverOptions.hasServers() || resumedId != null ? runOnCluster(credential) : runEmbedded(credential);
    }

    private int runEmbedded(@Nullable PodCredential credential) {
        if (idempotencyKey != null) {
            throw new IllegalArgumentException("--idempotency-key needs --server; this process keeps no query");
        }
        if (serverOptions.signsIn()) {
            throw new IllegalArgumentException(
                    "--sign-in needs --server; this process uses --credential-file directly");
        }
        String token = serverOptions.readToken();
        QueryRequest request = requestOptions.createRequest(
                credential == null && token != null ? new PodCredential.Bearer(token) : credential);
        if (request.previous() != null || request.retainDocuments()) {
            throw new IllegalArgumentException(
                    "--previous and --retain-documents need --server; this process keeps no query");
        }
        try (EmbeddedEngine engine = new EmbeddedEngine(
                fetchOptions.toPolicy(), fetchOptions.toConfig(), EngineConfig.DEFAULT, requestRates)) {
            EmbeddedQuery query = engine.submitQuery(request);
            return printExecution(new Execution(query, id -> query.getManifest(), id -> query.getExplanation()));
        }
    }

    private int runOnCluster(@Nullable PodCredential credential) {
        rejectFetchOptions();
        if (!requestRates.isEmpty()) {
            throw new IllegalArgumentException(
                    "--request-rate has no effect with --server; a cluster sends each pod at most 10 requests per second");
        }
        LtqClient client = serverOptions.createClient(credentialOption);
        Function<String, String> explanationById =
                id -> Objects.requireNonNullElse(client.getStatus(id).explanation(), "");
        if (resumedId != null) {
            return printExecution(
                    new Execution(client.resumeQuery(resumedId, 0, credential), client::getManifest, explanationById));
        }
        QueryRequest request = requestOptions.createRequest(credential);
        QueryStream events =
                idempotencyKey == null ? client.submitQuery(request) : client.submitQuery(request, idempotencyKey);
        return printExecution(new Execution(events, client::getManifest, explanationById));
    }

    private void rejectFetchOptions() {
        CommandLine.Model.CommandSpec command = Objects.requireNonNull(spec);
        for (CommandLine.Model.OptionSpec option :
                Objects.requireNonNull(command.mixins().get("fetch")).options()) {
            if (command.commandLine().getParseResult().hasMatchedOption(option.longestName())) {
                throw new IllegalArgumentException(option.longestName()
                        + " has no effect with --server; the cluster's operator sets it on the nodes");
            }
        }
    }

    @SuppressWarnings("ClosingStandardOutputStreams") // Closing the printer only flushes its stream.
    private int printExecution(Execution execution) {
        try (QueryStream events = execution.events()) {
            QueryEvent.Accepted accepted = (QueryEvent.Accepted) Objects.requireNonNull(events.readEvent());
            if (serverOptions.hasServers()) {
                System.err.println("Query " + Terminal.escapeText(accepted.id()));
            }
            try (BufferedPrinter results = new BufferedPrinter(format, accepted, System.out)) {
                EventPrinter printer = new EventPrinter(results, System.err, Terminal.isStandardError());
                printer.printEvent(accepted);
                return reportEnd(execution, accepted, printUntilEnd(events, printer));
            }
        }
    }

    private static QueryEvent.End printUntilEnd(QueryStream events, EventPrinter printer) {
        for (QueryEvent event : events) {
            printer.printEvent(event);
            if (event instanceof QueryEvent.Failure failure) {
                throw new LtqException(failure.code(), failure.detail());
            } else if (event instanceof QueryEvent.End end) {
                return end;
            }
        }
        throw new IllegalStateException("the event stream stopped before the query's end");
    }

    private int reportEnd(Execution execution, QueryEvent.Accepted accepted, QueryEvent.End end) {
        Supplier<Manifest> manifest =
                Suppliers.memoize(() -> execution.manifestById().apply(accepted.id()));
        UnreadDocuments.listCauses(end, manifest).forEach(line -> System.err.println(Terminal.escapeText(line)));
        Advice.listSuggestions(accepted, end, manifest, serverOptions.hasServers())
                .forEach(System.err::println);
        if (explain) {
            System.err.println(Terminal.escapeLines(execution.explanationById().apply(accepted.id())));
        }
        if (manifestFile != null) {
            writeManifest(manifestFile, manifest.get());
        }
        return end.status() == Completeness.COMPLETE ? ExitCodes.SUCCESS : ExitCodes.PARTIAL;
    }

    private static void writeManifest(Path file, Manifest manifest) {
        try {
            Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), manifest);
        } catch (IOException e) {
            throw new IllegalStateException("cannot write --manifest: " + e.getMessage(), e);
        }
    }
}
