package io.ltq.engine.evaluation;

import io.ltq.engine.rdf.TermDictionary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;

/** One homepage's query and documents as term ids, in an order in which a traversal could deliver them. */
final class HomepageFixture {
    /** The benchmark's queries; all read the same kind of documents. */
    enum Shape {
        /** The city is a term that posts link to. */
        ORDERED("SELECT * { " + POSTS + " ?post :mentions ?city . " + REACTIONS + " } ORDER BY DESC(?date)"),
        TOP_20("SELECT ?post ?text (COUNT(?liker) AS ?likes) (COUNT(?reply) AS ?replies) { " + POSTS
                + " ?post :mentions ?city . " + REACTIONS
                + " } GROUP BY ?post ?text ?date ORDER BY DESC(?date) LIMIT 20"),
        /** The city is a substring of the text. */
        CONTAINS("SELECT * { " + POSTS + " FILTER(CONTAINS(?text, ?city)) " + REACTIONS + " } ORDER BY DESC(?date)"),
        /** A cyclic join, written with its unselective key first: likes by a resident of the post's city. */
        CYCLIC("SELECT * { ?post :mentions ?city . ?author :city ?city ; :name ?name . ?post :text ?text ;"
                + " :like ?like . ?like :by ?author }");

        private final String query;

        Shape(String query) {
            this.query = EvaluationDriver.PREFIXES + query;
        }

        String getQuery() {
            return query;
        }
    }

    private static final String POSTS = ":me :city ?city ; :list ?list . ?list :follows ?author ."
            + " ?author :name ?name ; :post ?post . ?post :date ?date ; :text ?text .";
    private static final String REACTIONS = "OPTIONAL { { ?post :like ?like . ?like :by ?liker }"
            + " UNION { ?post :comment ?comment . ?comment :text ?reply } }";
    private static final int AUTHOR_COUNT = 400;
    private static final int POST_COUNT = 2_850;
    private static final int CITY_COUNT = 16;

    private record Document(double arrivalTime, List<Node> nodes) {}

    private final TermDictionary dictionary = new TermDictionary();
    private final List<Document> generated = new ArrayList<>();
    private final Random random;
    private final int[][] documents;

    HomepageFixture(long seed) {
        random = new Random(seed);
        startDocument(0);
        addTriple("me", "city", chooseCity());
        addTriple("me", "list", createIri("list"));
        IntStream.range(0, AUTHOR_COUNT).forEach(author -> addTriple("list", "follows", createIri("author" + author)));
        // A few authors write most of the posts.
        IntStream.range(0, POST_COUNT)
                .boxed()
                .collect(Collectors.groupingBy(post -> (int) (AUTHOR_COUNT * Math.pow(random.nextDouble(), 3))))
                .forEach((author, posts) -> addAuthor("author" + author, posts));
        documents = generated.stream()
                .sorted(Comparator.comparingDouble(Document::arrivalTime))
                .map(document -> document.nodes().stream()
                        .mapToInt(dictionary::internNode)
                        .toArray())
                .toArray(int[][]::new);
        generated.clear();
    }

    TermDictionary getDictionary() {
        return dictionary;
    }

    /** Returns, for each document, the subject, predicate and object of each of its triples. */
    int[][] getDocuments() {
        return documents;
    }

    private void addAuthor(String author, List<Integer> posts) {
        double arrivalTime = startDocument(1);
        addTriple(author, "name", NodeFactory.createLiteralString("Name of " + author));
        addTriple(author, "city", chooseCity());
        posts.forEach(post -> addTriple(author, "post", createIri("post" + post)));
        posts.forEach(post -> addPost("post" + post, arrivalTime));
    }

    private void addPost(String post, double requestTime) {
        double arrivalTime = startDocument(requestTime);
        Node city = chooseCity();
        addMessage(post, city);
        addTriple(post, "mentions", city);
        List<String> likes = IntStream.range(0, random.nextInt(4))
                .mapToObj(index -> post + "/like" + index)
                .toList();
        List<String> comments = random.nextBoolean() ? List.of(post + "/comment") : List.of();
        likes.forEach(like -> addTriple(post, "like", createIri(like)));
        comments.forEach(comment -> addTriple(post, "comment", createIri(comment)));
        for (String like : likes) {
            startDocument(arrivalTime);
            addTriple(like, "by", createIri("author" + random.nextInt(AUTHOR_COUNT)));
            addTriple(like, "date", chooseDate());
        }
        for (String comment : comments) {
            startDocument(arrivalTime);
            addMessage(comment, chooseCity());
        }
    }

    private void addMessage(String subject, Node city) {
        String text = subject + " lorem ipsum dolor sit amet".repeat(6) + city.getLiteralLexicalForm();
        addTriple(subject, "text", NodeFactory.createLiteralString(text));
        addTriple(subject, "date", chooseDate());
    }

    private double startDocument(double requestTime) {
        double arrivalTime = requestTime + random.nextDouble();
        generated.add(new Document(arrivalTime, new ArrayList<>()));
        return arrivalTime;
    }

    private void addTriple(String subject, String predicate, Node object) {
        generated.get(generated.size() - 1).nodes().addAll(List.of(createIri(subject), createIri(predicate), object));
    }

    private Node chooseCity() {
        return NodeFactory.createLiteralString("City " + (char) ('A' + random.nextInt(CITY_COUNT)));
    }

    private Node chooseDate() {
        return NodeFactory.createLiteralDT(
                Instant.ofEpochSecond(random.nextInt(1 << 30)).toString(), XSDDatatype.XSDdateTime);
    }

    private static Node createIri(String localName) {
        return NodeFactory.createURI("http://example.org/" + localName);
    }
}
