package io.ltq.bench.oracle;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.jena.atlas.web.ContentType;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFParserBuilder;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.jspecify.annotations.Nullable;

/** The documents that one query read, parsed by Jena, and the redirects that it met. Not thread-safe. */
public final class DocumentGraphs {
    private final Map<String, Graph> graphs = new LinkedHashMap<>();
    private final Map<String, String> redirects = new HashMap<>();
    private final Function<String, byte @Nullable []> jsonLdContexts;

    /** {@code jsonLdContexts} returns the body of a remote JSON-LD context; nothing is loaded from the network. */
    public DocumentGraphs(Function<String, byte @Nullable []> jsonLdContexts) {
        this.jsonLdContexts = jsonLdContexts;
    }

    /**
     * Adds a document. Its blank nodes are its own, and all graphs of a quad format count as its triples.
     *
     * @throws RiotException if {@code body} is not RDF of {@code contentType}
     */
    public void addDocument(String url, String contentType, byte[] body) {
        Lang language = RDFLanguages.contentTypeToLang(ContentType.create(contentType.toLowerCase(Locale.ROOT)));
        if (language == null) {
            throw new RiotException("contentType " + contentType + " is not an RDF format");
        }
        RDFParserBuilder parser = RDFParser.source(new ByteArrayInputStream(body))
                .lang(language)
                .base(url)
                .checking(false)
                .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError());
        if (language.equals(Lang.JSONLD)) {
            parser.set(LangJSONLD11.JSONLD_OPTIONS, new JsonLdOptions((iri, options) -> loadContext(iri.toString())));
        }
        Graph graph = GraphMemFactory.createDefaultGraphSameTerm();
        parser.parse(new StreamRDFBase() {
            @Override
            public void triple(Triple triple) {
                graph.add(triple);
            }

            @Override
            public void quad(Quad quad) {
                graph.add(quad.asTriple());
            }
        });
        graphs.put(url, graph);
    }

    private JsonDocument loadContext(String url) throws JsonLdError {
        byte[] body = jsonLdContexts.apply(url);
        if (body == null) {
            throw new JsonLdError(JsonLdErrorCode.LOADING_REMOTE_CONTEXT_FAILED, "unknown context " + url);
        }
        return JsonDocument.of(new ByteArrayInputStream(body));
    }

    public void addRedirect(String url, String location) {
        redirects.put(url, location);
    }

    @Nullable
    String getRedirectTarget(String url) {
        return redirects.get(url);
    }

    /** Returns the triples of {@code url} after redirects; none if that document was not read. */
    Graph getGraph(String url) {
        String target = url;
        Set<String> visitedUrls = new HashSet<>();
        while (visitedUrls.add(target)) {
            target = redirects.getOrDefault(target, target);
        }
        return graphs.getOrDefault(target, Graph.emptyGraph);
    }

    /** Returns the RDF merge as the default graph, and each document as a named graph under its URL. */
    public DatasetGraph buildDataset() {
        Graph merge = GraphMemFactory.createDefaultGraphSameTerm();
        DatasetGraph dataset = DatasetGraphFactory.createGeneral(merge);
        graphs.forEach((url, graph) -> {
            graph.find().forEach(merge::add);
            dataset.addGraph(NodeFactory.createURI(url), graph);
        });
        return dataset;
    }
}
