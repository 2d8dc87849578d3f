package io.ltq.bench.oracle;

import io.ltq.api.RdfTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;

/**
 * Compares rows in final order with a reference answer. Each range of indexes must hold rows of the tie group that
 * covers it, as a multiset. Blank nodes are compared up to one renaming for the whole answer, except in a tie group
 * that OFFSET or LIMIT cuts, where they are compared row by row.
 */
public final class RowComparison {
    private static final Node TIE_GROUP = NodeFactory.createURI("urn:tie-group");

    private RowComparison() {}

    /** Returns a description of the first difference, if there is one. */
    public static Optional<String> findDifference(ReferenceAnswer expected, List<Map<String, RdfTerm>> actualRows) {
        ConcatenationIndex concatenations = new ConcatenationIndex(expected);
        List<Map<String, Node>> actual =
                actualRows.stream().map(row -> convertRow(row, concatenations)).toList();
        if (actual.size() != expected.countRows()) {
            return Optional.of(describeCountDifference(expected, actual));
        }
        Graph expectedBlankRows = GraphMemFactory.createDefaultGraphSameTerm();
        Graph actualBlankRows = GraphMemFactory.createDefaultGraphSameTerm();
        long groupStart = -expected.offset();
        for (List<Map<String, Node>> group : expected.tieGroups()) {
            int start = clampIndex(groupStart, actual.size());
            groupStart += group.size();
            List<Map<String, Node>> range = actual.subList(start, clampIndex(groupStart, actual.size()));
            Optional<Map<String, Node>> extraRow = findExtraRow(range, group);
            if (extraRow.isPresent()) {
                return Optional.of("row " + extraRow.get() + " is not expected at indexes [" + start + ", "
                        + (start + range.size()) + "), which lack "
                        + findExtraRow(group, range).orElseThrow());
            }
            if (range.size() == group.size()) {
                encodeBlankRows(group, start, expectedBlankRows);
                encodeBlankRows(range, start, actualBlankRows);
            }
        }
        return actualBlankRows.isIsomorphicWith(expectedBlankRows)
                ? Optional.empty()
                : Optional.of("no renaming of blank nodes makes the rows equal to the expected rows");
    }

    public static Node convertTerm(RdfTerm term) {
        if (term.type().equals(RdfTerm.IRI)) {
            return NodeFactory.createURI(term.value());
        } else if (term.type().equals(RdfTerm.BLANK_NODE)) {
            return NodeFactory.createBlankNode(term.value());
        } else if (term.language() != null) {
            return NodeFactory.createLiteralLang(term.value(), term.language());
        } else if (term.datatype() != null) {
            return NodeFactory.createLiteralDT(term.value(), NodeFactory.getType(term.datatype()));
        }
        return NodeFactory.createLiteralString(term.value());
    }

    private static Map<String, Node> convertRow(Map<String, RdfTerm> bindings, ConcatenationIndex concatenations) {
        Map<String, Node> row = new HashMap<>();
        bindings.forEach(
                (variable, term) -> row.put(variable, concatenations.canonicalizeTerm(variable, convertTerm(term))));
        return row;
    }

    private static String describeCountDifference(ReferenceAnswer expected, List<Map<String, Node>> actual) {
        List<Map<String, Node>> candidates =
                expected.tieGroups().stream().flatMap(List::stream).toList();
        return "expected " + expected.countRows() + " rows, got " + actual.size()
                + findExtraRow(actual, candidates)
                        .map(row -> "; unexpected: " + row)
                        .orElse("")
                + findExtraRow(candidates, actual)
                        .map(row -> "; missing: " + row)
                        .orElse("");
    }

    private static int clampIndex(long index, int size) {
        return (int) Math.max(0, Math.min(index, size));
    }

    /** Returns a row of the multiset difference {@code minuend - subtrahend}. */
    private static Optional<Map<String, Node>> findExtraRow(
            List<Map<String, Node>> minuend, List<Map<String, Node>> subtrahend) {
        Map<Map<String, Node>, Integer> counts = new HashMap<>();
        subtrahend.forEach(row -> counts.merge(canonicalizeRow(row), 1, Integer::sum));
        return minuend.stream()
                .filter(row -> counts.merge(canonicalizeRow(row), -1, Integer::sum) < 0)
                .findFirst();
    }

    /** Names each blank node after the first variable that is bound to it. */
    private static Map<String, Node> canonicalizeRow(Map<String, Node> row) {
        Map<Node, Node> renaming = new HashMap<>();
        Map<String, Node> canonicalRow = new TreeMap<>(row);
        canonicalRow.replaceAll((variable, term) ->
                term.isBlank() ? renaming.computeIfAbsent(term, key -> NodeFactory.createBlankNode(variable)) : term);
        return canonicalRow;
    }

    /** Encodes rows as triples, which reduces their equality up to renaming to graph isomorphism. */
    private static void encodeBlankRows(List<Map<String, Node>> rows, int groupStart, Graph graph) {
        for (Map<String, Node> row : rows) {
            if (row.values().stream().anyMatch(Node::isBlank)) {
                Node rowNode = NodeFactory.createBlankNode();
                graph.add(rowNode, TIE_GROUP, NodeFactory.createLiteralString(Integer.toString(groupStart)));
                row.forEach((variable, term) ->
                        graph.add(rowNode, NodeFactory.createURI("urn:variable:" + variable), term));
            }
        }
    }
}
