package io.ltq.engine.execution;

import io.ltq.engine.evaluation.syntax.LocalVariables;
import io.ltq.engine.evaluation.syntax.PatternFormatter;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.reachability.QueryPatterns;
import io.ltq.engine.traversal.Traversal;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;

/**
 * Explains why an answer may lack rows although no document failed: the query looks where its rule does not fetch, or
 * names a graph that the dataset cannot have. Each kind of hint names only its first instance. See
 * journal/missing-row-hints.md. Confined to the query's thread.
 */
final class MissingRowHints {
    private static final String GRAPH_NAMING =
            "A graph is named by its document's URL after redirects, without a fragment.";

    private final PreparedQuery query;
    private final Query syntax;
    private final QueryPatterns patterns;
    private final Traversal traversal;
    private final DocumentTable documents;

    /** All documents of {@code traversal} must be settled. */
    MissingRowHints(PreparedQuery query, Traversal traversal) {
        this.query = query;
        this.traversal = traversal;
        documents = traversal.getDocuments();
        syntax = query.getPlan().getSyntax();
        patterns = query.getRule().patterns();
    }

    List<String> listHints(int rowCount) {
        List<String> hints = Stream.of(
                        explainConstantGraph(),
                        explainAssignedGraph(),
                        explainRedirect(),
                        explainUnreachedPattern(),
                        explainUnfollowedLink())
                .flatMap(Optional::stream)
                .toList();
        return hints.isEmpty() && rowCount == 0 ? explainFragment().stream().toList() : hints;
    }

    private Optional<String> explainConstantGraph() {
        return Stream.of(
                        patterns.streamGraphNames().filter(Node::isURI).map(Node::getURI),
                        syntax.getGraphURIs().stream(),
                        syntax.getNamedGraphURIs().stream())
                .flatMap(urls -> urls.flatMap(url -> explainMissingGraph(url).stream()))
                .findFirst();
    }

    private Optional<String> explainMissingGraph(String url) {
        DocumentOutcome outcome = documents.findOutcome(url);
        String cause;
        if (outcome instanceof DocumentOutcome.Read) {
            return Optional.empty();
        } else if (outcome instanceof DocumentOutcome.Redirected redirect) {
            cause = "It redirects to <" + redirect.location() + ">. " + GRAPH_NAMING;
        } else if (outcome != null) {
            cause = "Its document's outcome is " + outcome.kind().getWireName() + ".";
        } else {
            cause = url.contains("#")
                    ? GRAPH_NAMING
                    : "An IRI after GRAPH or FROM is not fetched: list it in the seeds.";
        }
        return Optional.of("There is no graph <" + url + ">. " + cause);
    }

    private Optional<String> explainAssignedGraph() {
        return patterns.streamGraphNames()
                .filter(name ->
                        query.getRule().followsChains() && patterns.isAssigned(name) && !patterns.isLinked(name))
                .findFirst()
                .map(name -> "GRAPH " + LocalVariables.toWrittenTerm(name)
                        + " fetches no document, because chains do not pass through AS. "
                        + "Use a variable of a triple pattern, or list the documents in the seeds.");
    }

    private Optional<String> explainRedirect() {
        return patterns.streamGraphNames()
                .filter(name -> patterns.isLinked(name) || patterns.isAssigned(name))
                .findFirst()
                .flatMap(name -> documents
                        .findRedirectedUrl()
                        .map(url -> "GRAPH " + LocalVariables.toWrittenTerm(name)
                                + " matches nothing for a URL that redirects, such as <" + url + ">. " + GRAPH_NAMING));
    }

    /** This is a guess, since the values of the variable are not known here. */
    private Optional<String> explainFragment() {
        return patterns.streamGraphNames()
                .filter(patterns::isLinked)
                .findFirst()
                .map(name -> "GRAPH " + LocalVariables.toWrittenTerm(name)
                        + " matches nothing for an IRI with a fragment. " + GRAPH_NAMING);
    }

    private Optional<String> explainUnfollowedLink() {
        return traversal
                .findUnfollowedLink()
                .map(link -> "The link "
                        + PatternFormatter.formatPattern(new TriplePath(link.triple()), syntax.getPrefixMapping())
                        + " in <" + link.documentUrl()
                        + "> was not followed, because the rule looks for a term's links only in "
                        + "its own documents and in one that links to it. Use the rule match.");
    }

    /** The other hints cover the patterns in a constant or an assigned graph. */
    private Optional<String> explainUnreachedPattern() {
        if (!query.getRule().followsChains()) {
            return Optional.empty();
        }
        BitSet reachedIndexes = ((PathAutomaton) query.getRule().links()).collectReachedPatterns();
        Set<TriplePath> coveredPatterns = patterns.streamGraphNames()
                .filter(name -> name.isURI() || patterns.isAssigned(name))
                .flatMap(name -> patterns.getGraphPatterns(name).stream())
                .collect(Collectors.toSet());
        List<TriplePath> allPatterns = patterns.getPatterns();
        return IntStream.range(0, allPatterns.size())
                .filter(index -> !reachedIndexes.get(index))
                .mapToObj(allPatterns::get)
                .filter(pattern -> !coveredPatterns.contains(pattern))
                .findFirst()
                .map(pattern -> "No document is fetched for "
                        + PatternFormatter.formatPattern(pattern, syntax.getPrefixMapping())
                        + ", because it is on no chain from a seed. Chains pass through the variables that triple "
                        + "patterns share, not through GRAPH, BIND or FILTER.");
    }
}
