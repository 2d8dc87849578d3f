package io.ltq.bench.oracle;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.vocabulary.RDF;

/** Applies the defaults of docs/apps/reachability.md to a request. */
public final class RequestDefaults {
    private final QueryRequest request;
    private final Query query;
    private final QueryPatterns patterns;

    /** {@code query} is the parsed text of {@code request}. */
    public RequestDefaults(QueryRequest request, Query query) {
        this.request = request;
        this.query = query;
        this.patterns = new QueryPatterns(query);
    }

    public Set<String> resolveSeeds() {
        if (request.seeds() != null) {
            return request.seeds().stream()
                    .filter(seed -> !seed.equals(RDF.Nodes.nil.getURI()))
                    .collect(Collectors.toSet());
        }
        return Stream.concat(streamSeedCandidates(), query.getResultURIs().stream())
                .filter(term -> ReachabilityClosure.getDocumentUrl(term) != null)
                .map(Node::getURI)
                .collect(Collectors.toSet());
    }

    public Reachability resolveReachability() {
        Reachability requested = request.reachability();
        if (requested != null && requested.rule() != null) {
            return requested;
        }
        boolean containsSeed = Stream.concat(
                        streamSeedCandidates(), patterns.getPatterns().stream().map(TriplePath::getObject))
                .filter(Node::isURI)
                .map(Node::getURI)
                .anyMatch(resolveSeeds()::contains);
        return new Reachability(
                containsSeed ? Reachability.Rule.QUERY : Reachability.Rule.MATCH,
                null,
                requested == null ? null : requested.within());
    }

    private Stream<Node> streamSeedCandidates() {
        return Stream.concat(
                patterns.getValuesTerms().stream(),
                patterns.getPatterns().stream()
                        .flatMap(pattern -> Vocabulary.streamDataTerms(
                                pattern.getSubject(), pattern.getPredicate(), pattern.getObject())));
    }
}
