import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.vocabulary.RDF;

/** One line of shapes.txt: a query over the catalogs of a {@link CatalogServer}. */
record CatalogQuery(String name, String extension, String template) {
    static List<CatalogQuery> readQueries() throws IOException {
        return Files.readAllLines(Path.of("benchmarks/interfaces/shapes.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.split(" \\| ", 3))
                .map(fields -> new CatalogQuery(fields[0], fields[1], fields[2]))
                .toList();
    }

    String formatSparql(CatalogServer server, int bookCount) {
        String books = IntStream.range(0, bookCount / 2).mapToObj("<%d/>"::formatted).collect(joining(" "));
        String isbns = IntStream.range(0, bookCount / 10).mapToObj("'isbn %d'"::formatted).collect(joining(","));
        return "BASE <%s> PREFIX : <%s> PREFIX rdf: <%s> %s".formatted(
                server.prepareCatalog(bookCount, extension),
                CatalogServer.VOCABULARY,
                RDF.uri,
                template.replace("BOOKS", books).replace("ISBNS", isbns));
    }
}
