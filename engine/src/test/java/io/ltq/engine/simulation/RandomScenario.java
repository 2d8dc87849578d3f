package io.ltq.engine.simulation;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.traversal.LinkPriority;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A seeded request over a small, dense web that has a new version of a document for every request. */
public final class RandomScenario {
    private static final int DOCUMENT_COUNT = 14;
    private static final List<String> PREDICATES = List.of(":p", ":q", ":r");
    private static final List<String> SOLID_PREDICATES = List.of(
            "ldp:contains",
            "a",
            "<http://www.w3.org/ns/pim/space#preferencesFile>",
            "<http://xmlns.com/foaf/0.1/isPrimaryTopicOf>",
            "<http://www.w3.org/ns/pim/space#storage>",
            "<http://www.w3.org/2000/01/rdf-schema#seeAlso>",
            "<http://www.w3.org/ns/solid/terms#publicTypeIndex>",
            "<http://www.w3.org/ns/solid/terms#privateTypeIndex>",
            "<http://www.w3.org/ns/solid/terms#instance>",
            "<http://www.w3.org/ns/solid/terms#instanceContainer>");

    /** Each P is replaced by a random predicate and each W by a random path. */
    private static final List<String> QUERY_TEMPLATES = List.of(
            "select * { ?a :value ?v }",
            "select * { <d0> P ?a . ?a P ?b . ?b P ?c }",
            "select * { <d0> P ?a . ?b P ?a . ?b :value ?v }",
            "select * { <d0> P ?a . ?a P ?b . ?b P ?c . ?c P ?a }",
            "select * { <d0> P ?a . ?a ?predicate ?b . ?b P <d1> }",
            "select * { <d0> W ?a . ?a :value ?v }",
            "select ?v { <d0> P ?a . ?a W ?b . ?b :value ?v }",
            "select distinct ?v ?b { <d0> W ?a . ?a P ?b . ?b :value ?v }",
            "select * { <d0> P ?a . ?a P ?b . ?b :value ?v } limit 5",
            "select ?v { <d0> W ?a . ?a :value ?v } order by desc(?v)",
            "select ?v { <d0> W ?a . ?a :value ?v } order by ?v limit 3 offset 1",
            "select * { <d0> P ?a optional { ?a P ?b . ?b :value ?v } }",
            "select * { <d0> P ?a { ?a P ?b } union { ?b P ?a } ?b :value ?v filter(?v > 2) }",
            "select * { <d0> P ?a . ?a P ?b filter not exists { ?b P ?c } }",
            "select * { <d0> P ?a . ?a P ?b filter exists { ?b P ?c . ?c :value ?v } }",
            "select * { <d0> P ?a . ?a P ?b minus { ?b :value 3 } }",
            "select ?v (count(*) as ?n) { <d0> P ?a . ?a P ?b . ?b :value ?v } group by ?v",
            "select * { <d0> P ?a graph ?g { ?a P ?b } ?b :value ?v }",
            "select * { <d0> W ?g graph ?g { ?a :value ?v } }",
            "select * { <d0> :value ?v . ?a :value ?v . ?a P ?b }",
            "select * { ?a P ?b . ?b :value ?v . ?c P ?c }",
            "select * { <d0> P ?a . ?a :value ?v ; P ?b . ?b :value ?w filter(?v > 3) }",
            "select ?v ?w { <d0> P ?a . ?a :value ?v ; P ?b . ?b :value ?w } order by desc(?v) ?w limit 2",
            "ask { <d0> P ?a . ?a P ?b . ?b :value 4 }");

    private static final List<String> LEAF_QUERIES = List.of(
            "select * { <d0> :p ?a . ?a :q ?b . ?b :value ?v }",
            "select * { <d0> :p ?a . ?a :value ?v filter(?v > 4) optional { ?a :q ?b . ?b :r ?w } }",
            "select * { <d0> :p ?a ; :r ?w . ?a :r ?w optional { ?a :q ?b . ?b :value ?v } }",
            "select * { <d0> :p ?a ; :r ?w . ?a :r ?w ; :value ?u optional { ?a :q ?b . ?b :value ?v } } order by ?v",
            "select * { <d0> :p ?a . ?a :r 1 filter not exists { ?a :q ?b . ?b :value ?v } }",
            "select * { { <d0> :p ?a . ?a :r 1 optional { ?a :q ?b . ?b :value ?v } } union { graph ?g {} } }");

    private final Random random;
    private final Simulation simulation;
    private QueryRequest.Builder request;

    public RandomScenario(long seed) {
        random = new Random(new Random(seed).nextLong());
        simulation = Simulation.withLinkPriority(chooseElement(List.of(LinkPriority.values())));
        simulation.getWeb().setGenerator(this::generateResponse);
        simulation.getWeb().setDelayMillis(path -> random.nextInt(40));
        request = Simulation.createRequest(generateQuery())
                .setSeeds(List.of(SimulatedWeb.ORIGIN + "d0", SimulatedWeb.ORIGIN + "d" + random.nextInt(2)))
                .setReachability(generateRule())
                .setMaxDocuments(random.nextInt(4) == 0 ? 2 + random.nextInt(8) : 100)
                .setTimeoutMs(random.nextInt(4) == 0 ? 30 + random.nextInt(50) : 10_000);
    }

    /** Returns a scenario in which most documents have no link, and describe only their own terms. */
    public static RandomScenario withLeafDocuments(long seed) {
        RandomScenario scenario = new RandomScenario(seed);
        scenario.simulation.getWeb().setGenerator(scenario::generateLeafResponse);
        // A document often arrives between two that link to it, of which only the second matches.
        scenario.simulation.getWeb().setDelayMillis(path -> scenario.random.nextInt(path.matches("d[1-4]") ? 400 : 10));
        scenario.request = Simulation.createRequest(scenario.chooseElement(LEAF_QUERIES))
                .setSeeds(List.of(SimulatedWeb.ORIGIN + "d0"))
                .setReachability(Reachability.ofRule(scenario.chooseElement(
                        List.of(Reachability.Rule.QUERY, Reachability.Rule.QUERY, Reachability.Rule.DEMAND))));
        return scenario;
    }

    /** Returns a scenario in which a third of the documents link to a next page, often in a cycle. */
    public static RandomScenario withPages(long seed) {
        RandomScenario scenario = new RandomScenario(seed);
        Random random = scenario.random;
        scenario.simulation
                .getWeb()
                .setGenerator(path -> random.nextInt(3) == 0
                        ? SimulatedWeb.addNextPage(
                                scenario.generateResponse(path), "d" + random.nextInt(DOCUMENT_COUNT + 6))
                        : scenario.generateResponse(path));
        return scenario;
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public QueryRequest.Builder getRequest() {
        return request;
    }

    private String generateQuery() {
        return chooseElement(QUERY_TEMPLATES)
                .chars()
                .mapToObj(character -> switch (character) {
                    case 'P' -> chooseElement(PREDICATES);
                    case 'W' -> generatePath(2);
                    default -> Character.toString(character);
                })
                .collect(Collectors.joining());
    }

    private Reachability generateRule() {
        List<String> within =
                random.nextInt(6) == 0 ? List.of(SimulatedWeb.ORIGIN + "d1", SimulatedWeb.ORIGIN + "d2") : null;
        return switch (random.nextInt(17)) {
            case 0, 1, 2 -> new Reachability(Reachability.Rule.PATH, generatePath(3), within);
            case 3 -> new Reachability(Reachability.Rule.MATCH, null, within);
            case 4 ->
                new Reachability(random.nextInt(4) == 0 ? Reachability.Rule.NONE : Reachability.Rule.ALL, null, within);
            case 5, 6 -> new Reachability(Reachability.Rule.SOLID, null, within);
            case 7, 8, 9, 10, 11 -> new Reachability(Reachability.Rule.DEMAND, null, within);
            default -> new Reachability(Reachability.Rule.QUERY, null, within);
        };
    }

    private String generatePath(int depth) {
        if (depth == 0) {
            return (random.nextInt(8) == 0 ? "!" : "") + chooseElement(PREDICATES);
        }
        String operand = "(" + generatePath(depth - 1) + ")";
        return switch (random.nextInt(7)) {
            case 0, 1 -> operand + "/(" + generatePath(depth - 1) + ")";
            case 2, 3 -> operand + "|" + generatePath(depth - 1);
            case 4 -> "^" + operand;
            default -> operand + chooseElement(List.of("*", "+", "?"));
        };
    }

    private FetchResult generateResponse(String path) {
        return switch (random.nextInt(path.equals("d0") ? 100 : 25)) {
            case 0 -> new FetchResult.Absent(404);
            case 1 -> new FetchResult.Denied(403);
            case 2 -> new FetchResult.Missed(chooseElement(List.of(Reason.TIMEOUT, Reason.POD_RATE_LIMIT)), 0);
            case 3 -> SimulatedWeb.createTurtle(generateTriples(path) + " truncated");
            case 4, 5, 6 -> SimulatedWeb.createRedirect("d" + random.nextInt(DOCUMENT_COUNT));
            default -> SimulatedWeb.createTurtle(generateTriples(path));
        };
    }

    /** The seed links to documents 1 to 4, and those to all others. Some subjects belong to another document. */
    private FetchResult generateLeafResponse(String path) {
        int number = Integer.parseInt(path.substring(1));
        if (number > 0 && random.nextInt(15) == 0) {
            return SimulatedWeb.createRedirect("d" + random.nextInt(DOCUMENT_COUNT));
        }
        StringBuilder turtle = new StringBuilder();
        for (int count = number < 5 ? 16 : random.nextInt(4); count > 0; count--) {
            String subject = random.nextInt(8) == 0
                    ? generateTerm()
                    : chooseElement(List.of("<%s>", "<%s>", "<%s#it>")).formatted(path);
            String link = number == 0 ? ":p <d" + random.nextInt(1, 5) + ">" : ":q " + generateTerm();
            String property =
                    random.nextInt(number < 5 ? 2 : 6) > 0 ? ":value " + random.nextInt(9) : ":r " + random.nextInt(6);
            turtle.append(subject + " " + (number < 5 && count % 2 == 0 ? link : property) + " .\n");
        }
        return SimulatedWeb.createTurtle(turtle);
    }

    /** One document in ten is padded to the size from which documents are indexed. */
    private String generateTriples(String path) {
        StringBuilder turtle =
                new StringBuilder(random.nextInt(10) == 0 ? "#".repeat(IndexedDocument.MIN_BODY_BYTES) : "");
        for (int count = 8 + random.nextInt(16); count > 0; count--) {
            turtle.append('\n')
                    .append(random.nextInt(3) == 0 ? generateTerm() : "<" + path + ">")
                    .append(
                            random.nextInt(4) == 0
                                    ? " :value " + random.nextInt(9)
                                    : " " + generatePredicate() + " " + generateTerm())
                    .append(" .");
        }
        return turtle.toString();
    }

    private String generatePredicate() {
        return chooseElement(random.nextInt(5) == 0 ? SOLID_PREDICATES : PREDICATES);
    }

    private String generateTerm() {
        int kind = random.nextInt(10);
        return kind == 0 ? "_:b0" : "<d" + random.nextInt(DOCUMENT_COUNT) + (kind == 1 ? "#it>" : ">");
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
