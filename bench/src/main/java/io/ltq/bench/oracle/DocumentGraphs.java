package io.ltq.bench.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.RiotException;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.jspecify.annotations.Nullable;

/** The documents that one query read, parsed by Jena, and the redirects that it met. Not thread-safe. */
public final class DocumentGraphs {
    private final Map<String, Graph> graphs = new LinkedHashMap<>();
    private final Map<String, String> redirects = new HashMap<>();
    private final Map<String, @Nullable String> nextPages = new HashMap<>();
    private final BodyParser parser;

    /** {@code jsonLdContexts} returns the body of a remote JSON-LD context; nothing is loaded from the network. */
    public DocumentGraphs(Function<String, byte @Nullable []> jsonLdContexts) {
        parser = new BodyParser(jsonLdContexts);
    }

    /**
     * Adds a document. Its blank nodes are its own, and all graphs of a quad format count as its triples.
     *
     * @param contextUrl the JSON-LD context that the response's Link field names
     * @throws RiotException if {@code body} is not RDF of {@code contentType}
     */
    public void addDocument(String url, String contentType, byte[] body, @Nullable String contextUrl) {
        graphs.put(url, parser.parseBody(url, contentType, body, contextUrl));
    }

    public void addRedirect(String url, String location) {
        redirects.put(url, location);
    }

    public void setNextPage(String url, @Nullable String nextPageUrl) {
        nextPages.put(url, nextPageUrl);
    }

    /** Returns the page that follows the document at {@code url} after redirects, or null. */
    @Nullable
    String getNextPage(String url) {
        return nextPages.get(resolveRedirects(url));
    }

    @Nullable
    String getRedirectTarget(String url) {
        return redirects.get(url);
    }

    /** Returns the triples of {@code url} after redirects; none if that document was not read. */
    Graph getGraph(String url) {
        return graphs.getOrDefault(resolveRedirects(url), Graph.emptyGraph);
    }

    String resolveRedirects(String url) {
        String target = url;
        Set<String> visitedUrls = new HashSet<>();
        while (visitedUrls.add(target)) {
            target = redirects.getOrDefault(target, target);
        }
        return target;
    }

    /** Returns what a query would have if it had fetched only {@code urls}. */
    DocumentGraphs selectDocuments(Set<String> urls) {
        DocumentGraphs selection = new DocumentGraphs(url -> null);
        selection.graphs.putAll(graphs);
        selection.graphs.keySet().retainAll(urls);
        selection.redirects.putAll(redirects);
        selection.redirects.keySet().retainAll(urls);
        selection.nextPages.putAll(nextPages);
        selection.nextPages.keySet().retainAll(urls);
        return selection;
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
