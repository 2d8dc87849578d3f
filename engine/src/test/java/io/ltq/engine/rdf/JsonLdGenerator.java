package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.Fuzzing.pickOne;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates JSON-LD that uses every feature of the syntax. Each term has one role, so that most values fit their term
 * whichever of its definitions is in scope. JSON is written with single quotes.
 */
final class JsonLdGenerator {
    private static final List<String> IDS = List.of(
            "'#a'", "'b'", "'../c/d'", "'https://h.example/e'", "'ex:f'", "'_:a'", "'_:b'", "'?q'", "'urn:é'", "'T'");
    private static final List<String> TYPES =
            List.of("'T'", "'U'", "'ex:V'", "'https://h.example/W'", "'_:t'", "'local'");
    private static final List<String> SCALARS = List.of(
            "'text'",
            "'ex:g'",
            "'T'",
            "'é\\u00e9\\ud83d\\ude00'",
            "1",
            "-20",
            "0",
            "2.5",
            "1.0",
            "1e2",
            "1e21",
            "-0.00012",
            "true",
            "false",
            "null");
    private static final List<String> LITERALS = List.of(
            "{'@value': 'a\\n\\\\\\/'}",
            "{'@value': 'a', '@language': 'en-gb'}",
            "{'@language': 'de', '@value': 'a', '@index': 'i'}",
            "{'@value': 'a', '@type': 'ex:type'}",
            "{'@value': 5, '@type': 'http://www.w3.org/2001/XMLSchema#double'}",
            "{'@value': 'a', '@type': 'http://www.w3.org/2001/XMLSchema#string'}",
            "{'@value': true}",
            "{'@value': null}",
            "{'@value': {'b': [1, 2.5, null], 'a': '\\t'}, '@type': '@json'}");
    private static final List<String> PLAIN_DEFINITIONS = List.of(
            "'urn:%s'",
            "'ex:%s'",
            "null",
            "{'@id': 'urn:%s', '@type': '@id'}",
            "{'@id': 'urn:%s', '@type': '@vocab'}",
            "{'@id': 'urn:%s', '@type': 'ex:type'}",
            "{'@id': 'urn:%s', '@type': '@none'}",
            "{'@id': 'urn:%s', '@language': 'fr'}",
            "{'@id': 'urn:%s', '@language': null}",
            "{'@id': 'urn:%s', '@container': '@set'}",
            "{'@id': 'urn:%s', '@container': '@list'}",
            "{'@id': 'urn:%s', '@container': '@list', '@type': '@id'}");
    private static final Map<String, List<String>> OTHER_DEFINITIONS = Map.of(
            "id", List.of("'@id'"),
            "type", List.of("'@type'", "{'@id': '@type', '@container': '@set'}"),
            "nest", List.of("'@nest'"),
            "reverse", List.of("{'@reverse': 'urn:r'}", "{'@reverse': 'ex:r', '@container': '@set'}"),
            "json", List.of("{'@id': 'urn:json', '@type': '@json'}"),
            "byLanguage", List.of("{'@id': 'urn:l', '@container': '@language'}"),
            "graph", List.of("{'@id': 'urn:g', '@container': '@graph'}"),
            "map",
                    Stream.of(
                                    "'@index'",
                                    "'@index', '@index': 'urn:key'",
                                    "'@id'",
                                    "['@type', '@set']",
                                    "['@graph', '@id']",
                                    "['@graph', '@index']")
                            .map(container -> "{'@id': 'urn:m', '@container': " + container + "}")
                            .toList());
    private static final List<String> OTHER_TERMS =
            OTHER_DEFINITIONS.keySet().stream().sorted().toList();

    private final Random random;
    private final Map<String, String> remoteContexts = new LinkedHashMap<>();

    JsonLdGenerator(Random random) {
        this.random = random;
    }

    /** Returns the bodies of the contexts that the generated documents name, by URL. */
    Map<String, String> getRemoteContexts() {
        return remoteContexts;
    }

    String generateDocument() {
        String node = generateNode(3, true);
        return (random.nextInt(5) == 0 ? "[" + node + "," + generateNode(1, true) + "]" : node).replace('\'', '"');
    }

    private String generateContext(int depth, boolean mayBeRemote) {
        int choice = random.nextInt(10);
        if (choice == 0) {
            return "[" + (random.nextInt(3) == 0 ? "null" : generateDefinitions(depth)) + ","
                    + generateDefinitions(depth) + "]";
        }
        if (choice > 2 || !mayBeRemote) {
            return generateDefinitions(depth);
        }
        String path = "/contexts/" + remoteContexts.size();
        remoteContexts.put(
                "https://pod.example" + path, ("{'@context': " + generateDefinitions(depth) + "}").replace('\'', '"'));
        return choice == 1
                ? "'https://pod.example" + path + "'"
                : "['" + path + "'," + generateDefinitions(depth) + "]";
    }

    private String generateDefinitions(int depth) {
        List<String> members = new ArrayList<>();
        addSometimes(
                members, 2, "ex", () -> pickOne(List.of("'https://ex.example/'", "'urn:ex#'", "'urn:ex'"), random));
        addSometimes(members, 3, "@vocab", () -> pickOne(List.of("'urn:v:'", "'https://v.example/'", "null"), random));
        addSometimes(members, 6, "@language", () -> pickOne(List.of("'nl'", "null"), random));
        addSometimes(members, 8, "@base", () -> pickOne(List.of("'https://base.example/x/y'", "'sub/'"), random));
        for (String term : List.of("p", "q")) {
            addSometimes(
                    members, 2, term, () -> pickOne(PLAIN_DEFINITIONS, random).formatted(term + random.nextInt(2)));
        }
        for (String term : OTHER_TERMS) {
            addSometimes(members, 2, term, () -> pickOne(OTHER_DEFINITIONS.get(term), random));
        }
        for (String term : depth > 0 ? List.of("T", "U", "scoped") : List.<String>of()) {
            addSometimes(
                    members,
                    3,
                    term,
                    () -> "{'@id': 'urn:" + term + "', '@context': " + generateContext(depth - 1, false) + "}");
        }
        return joinMembers(members);
    }

    private String generateNode(int depth, boolean hasContext, String... fixedMembers) {
        List<String> members = new ArrayList<>(List.of(fixedMembers));
        addSometimes(members, hasContext ? 1 : 8, "@context", () -> generateContext(1, true));
        addSometimes(members, 2, random.nextInt(3) == 0 ? "id" : "@id", () -> pickOne(IDS, random));
        addSometimes(
                members,
                2,
                random.nextInt(3) == 0 ? "type" : "@type",
                () -> repeatSometimes(() -> pickOne(TYPES, random)));
        addProperties(members, depth);
        if (depth > 0) {
            Supplier<String> nodes = () -> repeatSometimes(() -> generateNode(depth - 1, false));
            // Titanium misreads a node in @graph that is empty or has only an identifier.
            addSometimes(
                    members, 10, "@graph", () -> repeatSometimes(() -> generateNode(depth - 1, false, "'urn:k': 1")));
            // It also rejects @reverse after a reverse term, and overlooks a reverse term without values.
            if (random.nextBoolean()) {
                addSometimes(members, 5, "@reverse", () -> "{'urn:r': " + generateNode(depth - 1, false) + "}");
            } else {
                addSometimes(members, 5, "reverse", () -> generateNode(depth - 1, false));
            }
            addSometimes(members, 12, "@included", () -> "{'urn:i': 1, 'urn:j': " + generateValue(depth - 1) + "}");
            addSometimes(members, 10, "graph", nodes);
            addSometimes(members, 6, "map", () -> "{'T': " + nodes.get() + ", '@none': " + nodes.get() + "}");
            addSometimes(members, 10, "nest", () -> "{'urn:n': " + generateValue(depth - 1) + "}");
        }
        addSometimes(members, 10, "json", () -> "{'z': 1e30, 'y': [true, 0.5]}");
        addSometimes(members, 10, "byLanguage", () -> "{'en': ['a', null], '@none': 'b', 'de-at': 'c'}");
        return joinMembers(members);
    }

    private void addProperties(List<String> members, int depth) {
        for (String key : List.of("p", "q", "scoped", "ex:s", "https://h.example/t", "_:p", "@unknown")) {
            addSometimes(members, 5, key, () -> repeatSometimes(() -> generateValue(depth)));
        }
    }

    private String generateValue(int depth) {
        return switch (random.nextInt(depth == 0 ? 5 : 10)) {
            case 0, 1, 2 -> pickOne(SCALARS, random);
            case 3 -> pickOne(LITERALS, random);
            case 4 -> "{'@id': " + pickOne(IDS, random) + "}";
            case 5 -> "{'@list': " + generateArray(() -> generateValue(depth - 1)) + "}";
            case 6 -> "{'@set': " + generateArray(() -> pickOne(SCALARS, random)) + "}";
            default -> generateNode(depth - 1, false);
        };
    }

    private String repeatSometimes(Supplier<String> item) {
        return random.nextInt(3) == 0 ? generateArray(item) : item.get();
    }

    private String generateArray(Supplier<String> item) {
        return Stream.generate(item).limit(random.nextInt(3)).collect(Collectors.joining(",", "[", "]"));
    }

    /** Adds a member with a probability of 1 in {@code odds}. */
    private void addSometimes(List<String> members, int odds, String key, Supplier<String> value) {
        if (random.nextInt(odds) == 0) {
            members.add("'" + key + "': " + value.get());
        }
    }

    private String joinMembers(List<String> members) {
        Collections.shuffle(members, random);
        return "{" + String.join(",\n", members) + "}";
    }
}
