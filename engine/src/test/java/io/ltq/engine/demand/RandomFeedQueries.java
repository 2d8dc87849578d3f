package io.ltq.engine.demand;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates queries in which each pattern starts at a term that its scope binds. Other variables are reused across
 * scopes, so many queries are not well designed. Every ORDER BY is total over the projection.
 */
final class RandomFeedQueries {
    private static final String SEED = "<d0>";
    private static final List<String> NODE_VARIABLES = List.of("?a", "?b", "?c", "?d", "?link");

    private final Random random;
    private final boolean usesInverseSteps;
    private final List<String> valueVariables = new ArrayList<>();
    private int nameCount;

    RandomFeedQueries(Random random, boolean usesInverseSteps) {
        this.random = random;
        this.usesInverseSteps = usesInverseSteps;
    }

    String generateQuery() {
        boolean startsWithValues = random.nextInt(8) == 0;
        List<String> subjects = new ArrayList<>(List.of(startsWithValues ? "?me" : SEED));
        String where =
                "{ " + (startsWithValues ? "VALUES ?me { <d0> <d1> } " : "") + generateElements(subjects, 2) + " }";
        String key = valueVariables.isEmpty()
                ? "?a"
                : valueVariables.get(random.nextInt(3) == 0 ? valueVariables.size() - 1 : 0);
        String order = " ORDER BY " + chooseText("DESC(%s)", "%s").formatted(key);
        String slice = " LIMIT " + (1 + random.nextInt(4)) + chooseText("", "", " OFFSET 1");
        return switch (random.nextInt(10)) {
            case 0, 1 -> "SELECT " + chooseText("", "DISTINCT ") + key + " ?b ?c " + where + order + " ?b ?c" + slice;
            case 2 -> "SELECT " + chooseText("", "DISTINCT ") + "?b ?c " + where + order + " ?b ?c" + slice;
            case 3, 4 ->
                "SELECT " + key + " ?b (COUNT(?c) AS ?count) " + where + " GROUP BY " + key + " ?b"
                        + chooseText("", "", " HAVING (COUNT(*) > 1)", " HAVING (COUNT(*) < 3)") + order + " ?b"
                        + slice;
            case 5 -> "SELECT ?a (COUNT(*) AS ?count) " + where + " GROUP BY ?a";
            default -> "SELECT * " + where;
        };
    }

    /** Adds the variables that the elements always bind to {@code subjects}. */
    private String generateElements(List<String> subjects, int depth) {
        StringBuilder text = new StringBuilder(generatePattern(subjects));
        for (int count = depth + random.nextInt(3); count > 0; count--) {
            text.append(' ').append(generateElement(subjects, depth));
        }
        return text.toString();
    }

    private String generateElement(List<String> subjects, int depth) {
        return switch (random.nextInt(depth == 0 ? 8 : 17)) {
            case 0, 1, 2 -> generatePattern(subjects);
            case 3, 4 -> generateValuePattern(subjects);
            case 5, 6 -> generateValuePattern(subjects) + " FILTER (" + generateCondition() + ")";
            case 7 -> "FILTER (" + generateCondition() + ")";
            case 8, 9, 10 -> "OPTIONAL " + generateGroup(subjects, depth);
            case 11 -> generateUnion(subjects, depth);
            case 12 -> "MINUS " + generateGroup(subjects, depth);
            case 13, 14 -> "FILTER " + chooseText("EXISTS ", "NOT EXISTS ") + generateGroup(subjects, depth);
            case 15 -> generateSubquery(subjects, depth);
            default -> "{ " + generateElements(subjects, depth - 1) + " }";
        };
    }

    /** An OPTIONAL in the group sees only the group's own variables, so the group starts from one subject. */
    private String generateGroup(List<String> subjects, int depth) {
        return "{ " + generateElements(new ArrayList<>(List.of(chooseSubject(subjects))), depth - 1) + " }";
    }

    private String generateUnion(List<String> subjects, int depth) {
        if (random.nextBoolean()) {
            return generateGroup(subjects, depth) + " UNION " + generateGroup(subjects, depth);
        }
        String subject = chooseSubject(subjects);
        String object = chooseElement(NODE_VARIABLES);
        subjects.add(object);
        return "{ %1$s :p %2$s } UNION { %1$s :q %2$s ; :value %3$d }".formatted(subject, object, random.nextInt(4));
    }

    private String generateSubquery(List<String> subjects, int depth) {
        String subject = chooseSubject(subjects);
        if (subject.startsWith("?") && random.nextBoolean()) {
            String where = generateGroup(List.of(subject), depth);
            return random.nextBoolean()
                    ? "{ SELECT " + chooseText("", "DISTINCT ") + subject + " " + where + " }"
                    : "{ SELECT %1$s (COUNT(*) AS ?n%2$d) %3$s GROUP BY %1$s }".formatted(subject, nameCount++, where);
        }
        String variable = chooseElement(NODE_VARIABLES);
        String rest = generateElements(new ArrayList<>(List.of(variable)), depth - 1);
        subjects.add(variable);
        return "{ SELECT %1$s { %2$s :p|:q %1$s . %3$s } ORDER BY %1$s LIMIT 3 }".formatted(variable, SEED, rest);
    }

    private String generatePattern(List<String> subjects) {
        String subject = chooseSubject(subjects);
        String object = random.nextBoolean()
                ? chooseElement(NODE_VARIABLES)
                : NODE_VARIABLES.stream()
                        .filter(variable -> !subjects.contains(variable))
                        .findFirst()
                        .orElse("[]");
        // A chain takes no step from a variable to itself or back along its own way.
        object = subjects.contains(object) ? "[]" : object;
        if (object.startsWith("?")) {
            subjects.add(object);
        }
        String path = random.nextInt(4) > 0
                ? chooseText(":p", ":q", ":r")
                : chooseText(
                        ":p/:q",
                        ":p|:r",
                        ":r+",
                        ":p/:r*",
                        ":p/:q?",
                        "(:p/:q)|:r",
                        "!(:p|:value|<http://www.w3.org/2000/01/rdf-schema#seeAlso>)");
        return subject + " " + (usesInverseSteps && random.nextInt(3) == 0 ? "^(" + path + ")" : path) + " " + object
                + " .";
    }

    private String generateValuePattern(List<String> subjects) {
        if (random.nextInt(5) == 0) {
            return chooseSubject(subjects) + " :value " + random.nextInt(4) + " .";
        }
        valueVariables.add("?v" + nameCount++);
        return chooseSubject(subjects) + " :value " + valueVariables.get(valueVariables.size() - 1) + " .";
    }

    private String generateCondition() {
        String value = valueVariables.isEmpty()
                ? "?v"
                : random.nextInt(4) > 0 ? valueVariables.get(valueVariables.size() - 1) : chooseElement(valueVariables);
        return switch (random.nextInt(10)) {
            case 0 -> "!BOUND(" + chooseText(value, chooseElement(NODE_VARIABLES)) + ")";
            case 1 -> "!BOUND(" + value + ") || " + value + " > 2";
            case 2 -> valueVariables.isEmpty() ? "true" : value + " <= " + chooseElement(valueVariables);
            case 3 ->
                usesInverseSteps ? "YEAR(NOW()) > 1900" : "STR(" + chooseElement(NODE_VARIABLES) + ") > STR(<d2>)";
            default -> value + chooseText(" > ", " < ", " != ") + (1 + random.nextInt(4));
        };
    }

    /** Prefers the newest subject, which makes chains long. */
    private String chooseSubject(List<String> subjects) {
        return random.nextInt(3) > 0 ? subjects.get(subjects.size() - 1) : chooseElement(subjects);
    }

    private String chooseText(String... texts) {
        return chooseElement(List.of(texts));
    }

    private String chooseElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
