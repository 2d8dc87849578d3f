package io.ltq.cli.query;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryPriority;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.cli.SettingsProvider;
import io.ltq.cli.TextFiles;
import io.ltq.engine.rdf.TermEncoding;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryException;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.Syntax;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.system.PrefixMap;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.util.NodeFactoryExtra;
import org.apache.jena.sys.JenaSystem;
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
            names = "--parameter",
            paramLabel = "NAME=TERM",
            description = "Replace ?NAME by a term as in Turtle: <IRI>, 42 or \"2027-01-08\"^^xsd:date; repeatable.")
    private Map<String, String> termParameters = new LinkedHashMap<>();

    @Option(
            names = "--string-parameter",
            paramLabel = "NAME=TEXT",
            description = "Replace ?NAME by a string with exactly this text; repeatable.")
    private Map<String, String> stringParameters = new LinkedHashMap<>();

    @Option(
            names = "--seed",
            split = SettingsProvider.URL_SEPARATOR,
            hideParamSyntax = true,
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

    @Option(
            names = "--within",
            split = SettingsProvider.URL_SEPARATOR,
            hideParamSyntax = true,
            paramLabel = "PREFIX",
            description = "Read only URLs with this prefix; repeatable.")
    private @Nullable List<String> within;

    @Option(
            names = "--required",
            paramLabel = "PATH",
            description = "Fail, without any row, unless the documents along this property path can be read.")
    private @Nullable String required;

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

    @Option(
            names = "--prefetch",
            split = SettingsProvider.URL_SEPARATOR,
            hideParamSyntax = true,
            paramLabel = "URL",
            description = "Request this at once, in case the rule reaches it; repeatable.")
    private List<String> prefetch = new ArrayList<>();

    @Option(
            names = "--prefetch-file",
            paramLabel = "FILE",
            description = "Prefetch the URLs in this file, one per line.")
    private @Nullable Path prefetchFile;

    @Option(names = "--retain-documents", description = "With --server: let later queries reuse this one's documents.")
    private boolean retainDocuments;

    @Option(
            names = "--previous",
            paramLabel = "ID",
            description = "With --server: reuse or prefetch this earlier query's documents.")
    private @Nullable String previous;

    @Option(
            names = "--reuse-seconds",
            paramLabel = "S",
            description = "The greatest age of a reused document (default: 0).")
    private @Nullable Integer reuseSeconds;

    @Option(
            names = "--changed",
            split = SettingsProvider.URL_SEPARATOR,
            hideParamSyntax = true,
            paramLabel = "URL",
            description = "Read this document past every cache; repeatable.")
    private @Nullable List<String> changed;

    @Option(
            names = "--settle-ms",
            paramLabel = "MS",
            description = "The age from which a request does not delay the settled event (default: "
                    + QueryRequest.DEFAULT_SETTLE_MS + ").")
    private @Nullable Integer settleMs;

    @Option(
            names = "--priority",
            paramLabel = "PRIORITY",
            description = "interactive (default), or batch to yield to such queries.")
    private @Nullable QueryPriority priority;

    QueryRequest createRequest(@Nullable PodCredential credential) {
        // No line break follows, so that syntax errors keep their line numbers.
        String prologue = base == null ? "" : "BASE <" + base + "> ";
        String query = prologue + readQuery();
        return QueryRequest.newBuilder(query)
                .setParameters(parseParameters(query))
                .setRequired(required)
                .setSeeds(seeds)
                .setReachability(
                        rule == null && path == null && within == null ? null : new Reachability(rule, path, within))
                .setMaxDocuments(maxDocuments)
                .setTimeoutMs(timeoutMs)
                .setFetchTimeoutMs(fetchTimeoutMs)
                .setMaxAgeSeconds(maxAgeSeconds)
                .setPreviewRows(previewRows)
                .setPodCredential(credential)
                .setPrefetch(listPrefetchUrls())
                .setRetainDocuments(retainDocuments)
                .setPrevious(previous)
                .setReuseSeconds(reuseSeconds)
                .setChanged(changed)
                .setSettleMs(settleMs)
                .setPriority(priority)
                .build();
    }

    private List<String> listPrefetchUrls() {
        String text = prefetchFile == null ? "" : TextFiles.readText(prefetchFile);
        return Stream.concat(prefetch.stream(), text.lines().map(String::strip).filter(line -> !line.isEmpty()))
                .toList();
    }

    private @Nullable Map<String, RdfTerm> parseParameters(String query) {
        Map<String, RdfTerm> parameters = new LinkedHashMap<>();
        termParameters.forEach((name, term) -> parameters.put(name, parseTerm(name, term, query)));
        stringParameters.forEach((name, text) -> {
            if (parameters.put(name, RdfTerm.ofLiteral(text, null, null)) != null) {
                throw new IllegalArgumentException("--parameter and --string-parameter both set " + name);
            }
        });
        return parameters.isEmpty() ? null : parameters;
    }

    private static RdfTerm parseTerm(String name, String term, String query) {
        JenaSystem.init();
        try {
            byte[] encoded = TermEncoding.encodeNode(NodeFactoryExtra.parseNode(term, readPrefixes(query)));
            return TermEncoding.decodeTerm(encoded, 0, encoded.length);
        } catch (RiotException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "--parameter " + name
                            + " must be <IRI>, a name with one of the query's prefixes, a number or a quoted literal; for plain text use --string-parameter",
                    e);
        }
    }

    /** Returns the query's prefixes, and else those of RDF, RDFS, OWL, XSD and Dublin Core. */
    private static PrefixMap readPrefixes(String queryText) {
        Query query = new Query();
        try {
            QueryFactory.parse(query, queryText, null, Syntax.syntaxARQ);
        } catch (QueryException e) {
            // The prefixes precede the error, which the engine reports.
        }
        PrefixMap prefixes = PrefixMapFactory.create(PrefixMapping.Standard);
        prefixes.putAll(query.getPrefixMapping());
        return prefixes;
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
