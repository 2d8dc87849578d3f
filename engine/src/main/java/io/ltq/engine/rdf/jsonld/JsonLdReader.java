package io.ltq.engine.rdf.jsonld;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.context.ActiveContext;
import com.apicatalog.jsonld.deseralization.JsonLdToRdf;
import com.apicatalog.jsonld.document.Document;
import com.apicatalog.jsonld.document.JsonDocument;
import com.apicatalog.jsonld.expansion.Expansion;
import com.apicatalog.jsonld.json.JsonProvider;
import com.apicatalog.jsonld.json.JsonUtils;
import com.apicatalog.jsonld.lang.Keywords;
import com.apicatalog.jsonld.processor.ProcessingRuntime;
import com.apicatalog.jsonld.uri.UriResolver;
import com.apicatalog.rdf.api.RdfQuadConsumer;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIException;
import org.apache.jena.irix.IRIs;
import org.apache.jena.riot.RiotException;
import org.jspecify.annotations.Nullable;

/** Reads the triples of one JSON-LD document. Confined to one thread. */
public final class JsonLdReader {
    /** Scoped contexts can make expansion take far longer than the size of the body suggests. */
    private static final Duration MAX_EXPANSION_CPU_TIME = Duration.ofSeconds(10);

    /** Titanium's warnings quote documents, which may be private. The field keeps the logger and its level alive. */
    private static final Logger TITANIUM_LOGGER = Logger.getLogger("com.apicatalog.jsonld");

    static {
        TITANIUM_LOGGER.setLevel(Level.OFF);
    }

    private final JsonLdContexts contexts;
    private final ProcessingRuntime runtime;
    private @Nullable String missingContextUrl;

    public JsonLdReader(JsonLdContexts contexts) {
        this.contexts = contexts;
        JsonLdOptions options = new JsonLdOptions((contextUrl, loaderOptions) -> loadContext(contextUrl));
        runtime = new CpuLimitedRuntime(options, MAX_EXPANSION_CPU_TIME);
    }

    /**
     * Passes the triples of all graphs in {@code body} to {@code sink}.
     *
     * @throws RuntimeException if the document is malformed or lacks the context at {@link #getMissingContextUrl}
     */
    public void readTriples(String url, byte[] body, Consumer<Triple> sink) {
        try {
            JsonValue expanded = expandDocument(
                    parseJson(body).getJsonContent().orElseThrow(), URI.create(PercentEscaping.escapeText(url)));
            // In Titanium 1.7 this flag has the opposite effect: it drops the triples with a blank predicate.
            JsonLdToRdf.with(NodeMapCollector.collectNodes(expanded))
                    .produceGeneralizedRdf(true)
                    .provide(new TripleConverter(sink));
        } catch (JsonLdError e) {
            throw new RiotException(e);
        }
    }

    /** Returns the URL of the remote context that must be fetched before the document can be read, or null. */
    public @Nullable String getMissingContextUrl() {
        return missingContextUrl;
    }

    private JsonValue expandDocument(JsonValue document, URI base) throws JsonLdError {
        JsonArray localContexts = document instanceof JsonObject root
                ? JsonUtils.toJsonArray(root.getOrDefault(Keywords.CONTEXT, JsonValue.EMPTY_JSON_ARRAY))
                : JsonValue.EMPTY_JSON_ARRAY;
        Optional<ProcessedContext> firstContext =
                !localContexts.isEmpty() && localContexts.get(0) instanceof JsonString url
                        ? contexts.getProcessedContext(UriResolver.resolve(base, url.getString()), this::processContext)
                        : Optional.empty();
        if (firstContext.isEmpty()) {
            return Expansion.with(new ActiveContext(base, base, runtime), document, null, base)
                    .compute();
        }
        JsonObject remainder = JsonProvider.instance()
                .createObjectBuilder(document.asJsonObject())
                .add(
                        Keywords.CONTEXT,
                        JsonProvider.instance()
                                .createArrayBuilder(localContexts)
                                .remove(0))
                .build();
        return Expansion.with(firstContext.get().createActiveContext(base, runtime), remainder, null, base)
                .compute();
    }

    private Optional<ProcessedContext> processContext(String url) {
        try {
            return ProcessedContext.processContext(url, runtime);
        } catch (JsonLdError e) {
            throw new RiotException(e);
        }
    }

    private Document loadContext(URI contextUrl) throws JsonLdError {
        String url = PercentEscaping.unescapeText(contextUrl.toString()).split("#", 2)[0];
        byte[] body = contexts.findBody(url);
        if (body == null) {
            if ("http".equalsIgnoreCase(contextUrl.getScheme()) || "https".equalsIgnoreCase(contextUrl.getScheme())) {
                missingContextUrl = url;
            }
            throw new JsonLdError(JsonLdErrorCode.LOADING_REMOTE_CONTEXT_FAILED, "cannot load the context " + url);
        }
        Document context = parseJson(body);
        context.setDocumentUrl(contextUrl);
        return context;
    }

    private static Document parseJson(byte[] body) throws JsonLdError {
        try {
            return JsonDocument.of(new ByteArrayInputStream(PercentEscaping.escapeJson(body)));
        } catch (IOException e) {
            throw new JsonLdError(JsonLdErrorCode.LOADING_DOCUMENT_FAILED, e);
        }
    }

    private record TripleConverter(Consumer<Triple> sink) implements RdfQuadConsumer {
        @Override
        public RdfQuadConsumer quad(
                String subject,
                String predicate,
                String object,
                @Nullable String datatype,
                @Nullable String language,
                @Nullable String direction,
                @Nullable String graph) {
            sink.accept(
                    Triple.create(toResource(subject), toResource(predicate), toObject(object, datatype, language)));
            return this;
        }

        private static Node toObject(String value, @Nullable String datatype, @Nullable String language) {
            if (language != null) {
                return NodeFactory.createLiteralLang(PercentEscaping.unescapeText(value), language);
            }
            return datatype == null
                    ? toResource(value)
                    : NodeFactory.createLiteralDT(
                            PercentEscaping.unescapeText(value),
                            TypeMapper.getInstance().getSafeTypeByName(PercentEscaping.unescapeText(datatype)));
        }

        private static Node toResource(String id) {
            if (RdfQuadConsumer.isBlank(id)) {
                return NodeFactory.createBlankNode(id);
            }
            // Dot segments are removed from absolute IRIs too, as in the other syntaxes.
            return NodeFactory.createURI(PercentEscaping.unescapeText(id.contains("/.") ? removeDotSegments(id) : id));
        }

        private static String removeDotSegments(String iri) {
            try {
                return IRIs.resolve(iri, iri);
            } catch (IRIException e) {
                return iri;
            }
        }
    }
}
