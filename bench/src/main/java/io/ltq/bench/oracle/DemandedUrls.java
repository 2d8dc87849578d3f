package io.ltq.bench.oracle;

import io.ltq.api.Reachability;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryException;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.Syntax;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.exec.QueryExec;

/** Computes the URLs that the {@code demand} rule demands, by evaluating a manifest's link queries with Jena ARQ. */
public final class DemandedUrls {
    private static final Var LINK = Var.alloc("link");

    private final TraversalScope scope;
    private final List<Query> linkQueries;

    /** @throws QueryException unless the rule has link queries that are SPARQL 1.1 and project ?link */
    public DemandedUrls(TraversalScope scope) {
        this.scope = scope;
        Reachability reachability = scope.reachability();
        if (reachability.linkQueries() == null) {
            throw new QueryException("linkQueries is missing");
        }
        linkQueries = reachability.linkQueries().stream()
                .map(DemandedUrls::parseLinkQuery)
                .toList();
    }

    /** Returns whether a link query has a threshold, so that further documents can end the demand for a URL. */
    public boolean hasTopKStage() {
        return linkQueries.stream().anyMatch(linkQuery -> new QueryPatterns(linkQuery).hasSlice());
    }

    /** Returns the URLs that are demanded over all of {@code documents}. */
    public Set<String> computeUrls(DocumentGraphs documents) {
        ReachabilityClosure closure = ReachabilityClosure.computeClosure(scope, documents);
        Queue<String> pendingUrls = new ArrayDeque<>(scope.computeRequiredUrls(documents));
        Stream.concat(
                        scope.seeds().stream().map(NodeFactory::createURI),
                        selectLinks(documents.buildDataset()).stream())
                .flatMap(term -> Stream.ofNullable(ReachabilityClosure.getDocumentUrl(term)))
                .filter(closure.getReachedUrls()::contains)
                .forEach(pendingUrls::add);
        Set<String> demandedUrls = new HashSet<>();
        while (!pendingUrls.isEmpty()) {
            String url = pendingUrls.remove();
            if (demandedUrls.add(url)) {
                pendingUrls.add(Objects.requireNonNullElse(documents.getRedirectTarget(url), url));
                pendingUrls.addAll(closure.getProfileUrls(url));
                pendingUrls.addAll(closure.listPages(url));
            }
        }
        return demandedUrls;
    }

    /** Returns the URLs that become demanded if only demanded ones of {@code documents} are read, level by level. */
    public Set<String> computeLeastFixpoint(DocumentGraphs documents) {
        Set<String> urls = new HashSet<>();
        boolean hasGrown = true;
        while (hasGrown) {
            hasGrown = urls.addAll(computeUrls(documents.selectDocuments(urls)));
        }
        return urls;
    }

    private Set<Node> selectLinks(DatasetGraph dataset) {
        Set<Node> links = new HashSet<>();
        for (Query linkQuery : linkQueries) {
            try (QueryExec execution = ReferenceAnswer.createExecutor(dataset, new HashSet<>())
                    .query(linkQuery)
                    .build()) {
                execution.select().stream().filter(row -> row.contains(LINK)).forEach(row -> links.add(row.get(LINK)));
            }
        }
        return links;
    }

    private static Query parseLinkQuery(String sparql) {
        Query linkQuery = QueryFactory.create(sparql, Syntax.syntaxSPARQL_11);
        if (!linkQuery.isSelectType()
                || !linkQuery.getProjectVars().contains(LINK)
                || linkQuery.hasDatasetDescription()) {
            throw new QueryException("expected a SELECT query that projects ?link and has no FROM, got " + sparql);
        }
        return linkQuery;
    }
}
