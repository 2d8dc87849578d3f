package io.ltq.bench.oracle;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.util.NodeUtils;

/** Maps each valid value of a reference answer's GROUP_CONCAT columns to the term that the answer has for it. */
final class ConcatenationIndex {
    /** All orders of a concatenation have the same key. */
    private record Key(String variable, String sortedCharacters) {
        Key(String variable, Node literal) {
            this(variable, sortCharacters(literal.getLiteralLexicalForm()));
        }
    }

    private final Map<Key, Set<Concatenation>> candidatesByKey = new HashMap<>();

    ConcatenationIndex(ReferenceAnswer answer) {
        Map<Node, List<Concatenation>> concatenationsByTerm =
                answer.concatenations().stream().collect(Collectors.groupingBy(Concatenation::toCanonicalTerm));
        answer.tieGroups().stream()
                .flatMap(List::stream)
                .forEach(row -> row.forEach((variable, term) -> {
                    for (Concatenation concatenation : concatenationsByTerm.getOrDefault(term, List.of())) {
                        candidatesByKey
                                .computeIfAbsent(new Key(variable, term), key -> new LinkedHashSet<>())
                                .add(concatenation);
                    }
                }));
    }

    /** Returns the canonical term of the concatenation that {@code term} is an order of, or else {@code term}. */
    Node canonicalizeTerm(String variable, Node term) {
        if (candidatesByKey.isEmpty() || !NodeUtils.isSimpleString(term)) {
            return term;
        }
        List<Node> matches = candidatesByKey.getOrDefault(new Key(variable, term), Set.of()).stream()
                .filter(candidate -> candidate.matchesText(term.getLiteralLexicalForm()))
                .map(Concatenation::toCanonicalTerm)
                .toList();
        return matches.isEmpty() || matches.contains(term) ? term : matches.get(0);
    }

    private static String sortCharacters(String text) {
        int[] codePoints = text.codePoints().sorted().toArray();
        return new String(codePoints, 0, codePoints.length);
    }
}
