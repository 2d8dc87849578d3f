import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.fetch.FetchOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFFormat;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFWriter;
import picocli.CommandLine;

/**
 * Serves generated book catalogs on loopback, without delay. {@code /SIZE.EXTENSION/index/} links to SIZE books, each
 * of which is one document in a pod of its own, so the engine's CPU time and not the pod limit bounds a query. Thread-safe.
 */
final class CatalogServer implements AutoCloseable {
    static final String VOCABULARY = "https://catalog.example/terms#";

    /** About as many terms as the context of a large public vocabulary has. */
    private static final int UNUSED_CONTEXT_TERM_COUNT = 2_500;

    private static final Map<String, RDFFormat> CONVERTED_FORMATS =
            Map.of("nt", RDFFormat.NTRIPLES, "nq", RDFFormat.NTRIPLES, "rdf", RDFFormat.RDFXML_PLAIN);

    private final long seed;
    private final HttpServer server;
    private final Map<String, byte[]> bodiesByPath = new ConcurrentHashMap<>();

    CatalogServer(long seed) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "100000");
        this.seed = seed;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 65_535);
        server.createContext("/", this::serveDocument);
        server.start();
    }

    /** Returns the options that restrict an engine to this server, and a burst of connections to its accept queue. */
    List<String> listFetchOptions() {
        return List.of(
                "--allowed-origins-only",
                "--allow-origin=" + getOrigin(),
                "--pod-pattern=" + getOrigin() + "/*/*/",
                "--max-pod-connections=500");
    }

    EmbeddedEngine createEngine() {
        FetchOptions options = CommandLine.populateCommand(new FetchOptions(), listFetchOptions().toArray(String[]::new));
        return new EmbeddedEngine(options.toPolicy(), options.toConfig(), EngineConfig.DEFAULT);
    }

    String formatBaseIri(int bookCount, String extension) {
        return getOrigin() + "/" + bookCount + "." + extension + "/";
    }

    /** Renders a catalog, so that no timed query waits for that, and returns its base IRI. */
    String prepareCatalog(int bookCount, String extension) {
        String baseIri = formatBaseIri(bookCount, extension);
        String path = URI.create(baseIri).getPath();
        getBody(path + "index/");
        IntStream.range(0, bookCount).parallel().forEach(book -> getBody(path + book + "/"));
        return baseIri;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private String getOrigin() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void serveDocument(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            byte[] body = getBody(path);
            Lang language = RDFLanguages.fileExtToLang(path.split("[/.]")[2]);
            exchange.getResponseHeaders().set("Content-Type", language.getHeaderString());
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private byte[] getBody(String path) {
        return bodiesByPath.computeIfAbsent(path, unused -> renderDocument(path).getBytes(UTF_8));
    }

    private String renderDocument(String path) {
        String[] segments = path.split("[/.]");
        int bookCount = Integer.parseInt(segments[1]);
        boolean isJsonLd = segments[2].equals("jsonld");
        String text = switch (segments[3]) {
            case "context" -> renderContext();
            case "index" -> renderIndex(bookCount, isJsonLd);
            default -> renderBook(Integer.parseInt(segments[3]), bookCount, isJsonLd);
        };
        RDFFormat format = CONVERTED_FORMATS.get(segments[2]);
        if (format == null) {
            return text;
        }
        return RDFWriter.source(RDFParser.fromString(text, Lang.TURTLE).base(getOrigin() + path).toGraph())
                .format(format)
                .asString();
    }

    private static String renderContext() {
        return """
                {"@context": {"@vocab": "%s", "book": {"@type": "@id"}, "next": {"@type": "@id"},
                 "parent": {"@type": "@id"}, "cites": {"@type": "@id"}, "title": {"@language": "en"},
                 "issued": {"@type": "http://www.w3.org/2001/XMLSchema#dateTime"}, "authors": {"@container": "@list"}, %s}}
                """.formatted(
                        VOCABULARY,
                        joinItems(UNUSED_CONTEXT_TERM_COUNT, term -> "\"t%d\": {\"@id\": \"%st%1$d\"}".formatted(term, VOCABULARY)));
    }

    private static String renderIndex(int bookCount, boolean isJsonLd) {
        return isJsonLd
                ? "{\"@context\": \"../context/\", \"@id\": \"\", \"book\": [%s]}"
                        .formatted(joinItems(bookCount, book -> "\"../" + book + "/\""))
                : "<> <%sbook> %s .".formatted(VOCABULARY, joinItems(bookCount, book -> "<../" + book + "/>"));
    }

    /** {@code next} links all books into one cycle, {@code parent} into a tree, and {@code cites} at random. */
    private String renderBook(int book, int bookCount, boolean isJsonLd) {
        SplittableRandom random = new SplittableRandom(seed * 1_000_003 + book);
        String template = isJsonLd ? """
                {"@context": "../context/", "@id": "", "@type": "Book", "title": "Title %x", "price": %d, "issued": "%s",
                 "genre": "genre %d", "isbn": "isbn %d", "sequelIsbn": "isbn %d", "authors": ["author %d", "author %d"],
                 "next": "../%d/", "parent": "../%d/", "cites": ["../%d/", "../%d/"]}
                """ : "PREFIX : <" + VOCABULARY + ">" + """
                <> a :Book; :title "Title %x"@en; :price %d; :issued "%s"^^<http://www.w3.org/2001/XMLSchema#dateTime>;
                  :genre "genre %d"; :isbn "isbn %d"; :sequelIsbn "isbn %d"; :authors ("author %d" "author %d");
                  :next <../%d/>; :parent <../%d/>; :cites <../%d/>, <../%d/> .
                """;
        return template.formatted(
                random.nextLong(),
                random.nextInt(1_000),
                Instant.ofEpochSecond(random.nextInt(Integer.MAX_VALUE)),
                random.nextInt(20),
                book,
                random.nextInt(2 * bookCount),
                random.nextInt(bookCount),
                random.nextInt(bookCount),
                (book + 1) % bookCount,
                book / 8,
                random.nextInt(bookCount),
                random.nextInt(bookCount));
    }

    private static String joinItems(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(joining(", "));
    }
}
