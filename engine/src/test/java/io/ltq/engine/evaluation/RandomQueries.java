package io.ltq.engine.evaluation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Triple;

/**
 * Generates SELECT queries and documents over a vocabulary so small that most patterns match. Every ORDER BY is total
 * over the projection, so that each query has exactly one right answer.
 */
final class RandomQueries {
    private static final List<String> VARIABLES = List.of("?a", "?b", "?c", "?d");

    /** Sets of terms among which {@code <} is partial or, through rounding, not transitive. */
    private static final List<String> COMPARED_TERMS = List.of(
            "1 01 2 1.0 1.5 0e0 -0e0 '2'^^xsd:int '1'^^xsd:float 'NaN'^^xsd:double 'x'^^xsd:integer",
            "16777216 16777217 16777216.5 '16777216'^^xsd:float",
            """
            '2027-01-01T00:00:00Z'^^xsd:dateTime '2027-01-01T20:00:00Z'^^xsd:dateTime '2027-01-01T10:00:00'^^xsd:dateTime
            '2027-01-01T24:00:00'^^xsd:dateTime '2027-01-01T14:00:00+14:00'^^xsd:dateTime
            '2027-01-01T00:00:00-14:00'^^xsd:dateTime '2027-01-03T00:00:00Z'^^xsd:dateTimeStamp '2027-01-01'^^xsd:date
            '2027-01-03'^^xsd:date '2027-01-02+14:00'^^xsd:date '2027-01-01Z'^^xsd:date '2027-01-02Z'^^xsd:date""",
            "'a' 'b' 'c' 'b'^^xsd:token 'a'@en 'b'@en 'c'@de true false 1 2 :n0");

    private final Random random;
    private final List<String> computedVariables = new ArrayList<>();

    RandomQueries(Random random) {
        this.random = random;
    }

    Map<String, List<Triple>> generateDocuments() {
        return fillDocuments(() -> chooseNode() + " " + choosePredicate() + " " + chooseTerm() + " .");
    }

    /** Generates the documents for {@link #generateInequalityQuery}: {@code :p} names a group and {@code :q} a value. */
    Map<String, List<Triple>> generateComparableDocuments() {
        String[] terms =
                COMPARED_TERMS.get(random.nextInt(COMPARED_TERMS.size())).split("\\s", -1);
        return fillDocuments(() -> chooseNode() + chooseText(" :p " + chooseNode(), " :q " + chooseText(terms)) + " .");
    }

    /** Generates the documents for {@link #generateLeafQuery}, in which {@code :s} and {@code :t} are frequent. */
    Map<String, List<Triple>> generateLeafDocuments() {
        return fillDocuments(() -> chooseNode() + " " + chooseText(choosePredicate(), choosePredicate(), ":s", ":t")
                + " " + chooseTerm() + " .");
    }

    private Map<String, List<Triple>> fillDocuments(Supplier<String> tripleGenerator) {
        Map<String, List<Triple>> documents = new LinkedHashMap<>();
        for (int index = 2 + random.nextInt(5); index >= 0; index--) {
            String turtle = repeatText(0, 7, tripleGenerator);
            documents.put("http://example.org/n" + index, EvaluationDriver.parseTurtle(turtle));
        }
        return documents;
    }

    String generateQuery() {
        return EvaluationDriver.PREFIXES + generateSelect(2);
    }

    /** Generates a random group with patterns that share only their subject, and whose predicates occur nowhere else. */
    String generateLeafQuery() {
        String leaves = chooseText(
                "?b :s ?x .", "?b :s ?x ; :t ?y .", "?b :s :n0 ; :t ?y .", "?b :s ?b .", "?b :s ?x . ?a :t ?y .");
        String link = chooseText(
                "?a :p ?b .",
                "?a :p+ ?b .",
                "?a :p ?b ; :q ?c .",
                "?a :p ?b . ?b :q ?c . :n0 :r ?c .",
                "{ ?a :p ?b } UNION { ?b :q ?a }");
        String group = chooseText(
                        "%s %s %s",
                        "%s OPTIONAL { %s %s }",
                        "%s OPTIONAL { ?a :q ?d } OPTIONAL { %s %s }",
                        "%s MINUS { %s %s }",
                        "%s FILTER EXISTS { %s %s }",
                        "%s %s FILTER NOT EXISTS { %s }")
                .formatted(generateGroup(random.nextInt(2)), link, leaves);
        return EvaluationDriver.PREFIXES + "SELECT ?a ?b ?c ?x ?y { " + group + " }";
    }

    /** Generates an EXISTS with an inequality, in forms that an extremum decides and in similar ones that it does not. */
    String generateInequalityQuery() {
        String outer = chooseText(
                "?a :q ?x", "?a :q ?x ; :p ?c", "?a :q ?x OPTIONAL { ?a :p ?c }", "?a :p ?c OPTIONAL { ?a :q ?x }");
        String inner =
                chooseText("?b :p ?c ; :q ?y", "[] :p ?c ; :q ?y", "?a :q ?y", "?b :p :n0 ; :q ?y", "?b :q ?x, ?y");
        String condition = chooseText("?y %s %s", "%2$s %1$s ?y")
                .formatted(chooseText("<", "<=", ">", ">="), chooseText("?x", "?x", "?x", "?x + 1", "?x - ?y", "1"));
        String group =
                "%s FILTER %s { %s FILTER(%s) }".formatted(outer, chooseText("EXISTS", "NOT EXISTS"), inner, condition);
        return EvaluationDriver.PREFIXES + "SELECT ?a ?c ?x ?g { "
                + chooseText("%s", "%s", "GRAPH ?g { %s }", "?a :p ?g FILTER EXISTS { %s }")
                        .formatted(group) + " }";
    }

    private String generateSelect(int depth) {
        String where = generateGroup(depth);
        List<String> projected = new ArrayList<>(Stream.generate(this::chooseAnyVariable)
                .limit(1 + random.nextInt(5))
                .distinct()
                .toList());
        String projection = String.join(" ", projected);
        String modifiers = "";
        String firstKey = chooseAnyVariable();
        if (random.nextInt(5) == 0) {
            if (random.nextInt(3) == 0) {
                projected.clear();
                projection = "";
            } else {
                modifiers = " GROUP BY " + projection + chooseText("", "", " HAVING (COUNT(*) > 1)");
            }
            String aggregate = generateAggregate();
            firstKey = createVariable();
            projected.add(firstKey);
            projection += " (" + aggregate + " AS " + firstKey + ")";
        }
        if (random.nextInt(3) == 0) {
            modifiers += " ORDER BY " + chooseText("%s", "DESC(%s)", "STR(%s)").formatted(firstKey) + " "
                    + String.join(" ", projected)
                    + chooseText("", "", "", " LIMIT 3", " OFFSET 1", " OFFSET 2 LIMIT 2");
        }
        return "SELECT " + chooseText("", "", "DISTINCT ") + projection + " " + where + modifiers;
    }

    private String generateAggregate() {
        String distinct = chooseText("", "DISTINCT ");
        return random.nextInt(4) == 0
                ? "COUNT(" + distinct + "*)"
                : chooseText("COUNT", "COUNT", "SUM", "MIN", "MAX", "AVG") + "(" + distinct + chooseAnyVariable() + ")";
    }

    private String generateGroup(int depth) {
        String first = random.nextInt(5) == 0 ? "" : generateTriples();
        return "{ " + first + " " + repeatText(first.isEmpty() ? 1 : 0, depth + 1, () -> generateElement(depth)) + " }";
    }

    private String generateElement(int depth) {
        return switch (random.nextInt(depth == 0 ? 6 : 14)) {
            case 0 -> generateTriples();
            case 1 -> "{ " + generatePathPattern() + " }";
            case 2 -> "FILTER(" + generateCondition(2) + ")";
            case 3 -> "FILTER " + generateExists(1);
            case 4 -> "BIND(" + generateValue() + " AS " + createVariable() + ")";
            case 5 ->
                "VALUES (?a " + chooseText("?b", "?c") + ") { "
                        + repeatText(
                                1,
                                4,
                                () -> "(" + chooseText(chooseNode(), chooseNode(), "UNDEF") + " "
                                        + chooseText(chooseTerm(), "UNDEF") + ")")
                        + " }";
            case 6, 7, 8 -> "OPTIONAL " + generateGroup(depth - 1);
            case 9 -> generateGroup(depth - 1) + " UNION " + generateGroup(depth - 1);
            case 10 -> "MINUS " + generateGroup(depth - 1);
            case 11 ->
                "GRAPH " + chooseText("?g", "?g", chooseVariable(), chooseNode()) + " " + generateGroup(depth - 1);
            case 12 -> "{ " + generateSelect(depth - 1) + " }";
            default -> generateGroup(depth - 1);
        };
    }

    private String generateTriples() {
        return repeatText(
                1,
                random.nextInt(4) == 0 ? 4 : 1,
                () -> String.join(
                        " ",
                        random.nextInt(8) == 0 ? chooseNode() : chooseVariable(),
                        random.nextInt(8) == 0 ? "?predicate" : choosePredicate(),
                        random.nextInt(8) == 0 ? chooseTerm() : chooseAnyVariable(),
                        "."));
    }

    private String generatePathPattern() {
        return chooseText(chooseVariable(), chooseVariable(), chooseNode()) + " " + generatePath(2) + " "
                + chooseText(chooseVariable(), chooseVariable(), chooseVariable(), chooseNode());
    }

    /** One step of each sequence is a predicate, since engines differ on empty sequences from a term in no triple. */
    private String generatePath(int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(8)) {
            case 0 -> chooseText("", "", "^") + choosePredicate();
            case 1 -> "^(" + generatePath(depth - 1) + ")";
            case 2 -> "(" + generatePath(depth - 1) + ")/" + choosePredicate();
            case 3 -> choosePredicate() + "/(" + generatePath(depth - 1) + ")";
            case 4 -> "(" + generatePath(depth - 1) + "|" + generatePath(depth - 1) + ")";
            case 5 -> chooseText("!:p", "!(:p|:q)", "!^:q", "!(:p|^:r)");
            default -> "(" + generatePath(depth - 1) + ")" + chooseText("*", "+", "?");
        };
    }

    /** Generates only patterns for which every published reading of substitution gives the same result. */
    private String generateExists(int depth) {
        String pattern = switch (random.nextInt(7)) {
            case 0 -> "{ " + generateTriples() + " } UNION { " + generateTriples() + " }";
            case 1 -> generateTriples() + " OPTIONAL { " + generateTriples() + " }";
            case 2 -> "GRAPH ?g { " + generateTriples() + " }";
            case 3 -> chooseVariable() + " " + choosePredicate() + "+ " + chooseVariable();
            default -> generateTriples();
        };
        String filter = random.nextBoolean() ? "" : " FILTER(" + generateCondition(depth) + ")";
        return chooseText("", "", "NOT ") + "EXISTS { " + pattern + filter + " }";
    }

    private String generateCondition(int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 9)) {
            case 0, 1 ->
                chooseAnyVariable() + chooseText(" != ", " != ", " = ") + chooseText(chooseAnyVariable(), chooseTerm());
            case 2 -> chooseText("BOUND(", "!BOUND(", "isIRI(") + chooseAnyVariable() + ")";
            case 3 -> "STR(" + chooseAnyVariable() + ") <= STR(" + chooseAnyVariable() + ")";
            case 4, 5 ->
                "(" + generateCondition(depth - 1) + chooseText(" || ", " || ", " && ") + generateCondition(depth - 1)
                        + ")";
            case 6 -> "!(" + generateCondition(depth - 1) + ")";
            default -> generateExists(depth - 1);
        };
    }

    private String generateValue() {
        return switch (random.nextInt(6)) {
            case 0 -> chooseTerm();
            case 1 -> chooseAnyVariable() + chooseText("", " + 1");
            case 2 -> "COALESCE(" + chooseText(chooseAnyVariable(), generateExists(0)) + ", " + chooseTerm() + ")";
            case 3 -> "IF(" + generateCondition(1) + ", " + chooseAnyVariable() + ", " + chooseTerm() + ")";
            default -> generateCondition(1);
        };
    }

    private String createVariable() {
        computedVariables.add("?v" + computedVariables.size());
        return computedVariables.get(computedVariables.size() - 1);
    }

    private String chooseAnyVariable() {
        if (!computedVariables.isEmpty() && random.nextInt(4) == 0) {
            return computedVariables.get(random.nextInt(computedVariables.size()));
        }
        return random.nextInt(15) == 0 ? "?g" : chooseVariable();
    }

    private String chooseVariable() {
        return VARIABLES.get(random.nextInt(VARIABLES.size()));
    }

    private String chooseNode() {
        return ":n" + random.nextInt(4);
    }

    private String choosePredicate() {
        return chooseText(":p", ":p", ":q", ":r");
    }

    private String chooseTerm() {
        return random.nextInt(4) == 0 ? chooseText("1", "2", "3", "'text'") : chooseNode();
    }

    private String chooseText(String... options) {
        return options[random.nextInt(options.length)];
    }

    private String repeatText(int minimumCount, int maximumCount, Supplier<String> generator) {
        return Stream.generate(generator)
                .limit(random.nextInt(minimumCount, maximumCount + 1))
                .collect(Collectors.joining(" "));
    }
}
