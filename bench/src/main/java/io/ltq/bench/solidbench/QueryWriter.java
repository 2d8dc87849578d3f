package io.ltq.bench.solidbench;

import io.ltq.bench.solidbench.PodLayout.Fragmentation;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;

/** Instantiates SolidBench's templates, once for a person of each {@link Fragmentation}. */
final class QueryWriter {
    private static final Pattern VARIABLE = Pattern.compile("[?$]\\w+");
    private static final Pattern TEMPLATE_NAME =
            Pattern.compile("interactive-((discover|short|complex)-\\d+)\\.sparql");
    private static final String DATE = "\"2010-10-01T00:00:00Z\"^^xsd:dateTime";
    private static final Map<String, Map<String, String>> LITERALS_BY_TEMPLATE = Map.of(
            "complex-1", Map.of("$firstName", "\"John\""),
            "complex-2", Map.of("?maxDate", DATE),
            "complex-3",
                    Map.of(
                            "?startDate",
                            DATE,
                            "?durationDays",
                            "\"60\"",
                            "?countryXName",
                            "\"India\"",
                            "?countryYName",
                            "\"China\""),
            "complex-4", Map.of("?startDate", DATE, "?durationDays", "\"60\""),
            "complex-5", Map.of("?minDate", DATE),
            "complex-6", Map.of("$tagName", "\"Augustine_of_Hippo\""),
            "complex-9", Map.of("?maxDate", DATE),
            "complex-10", Map.of("?month", "5"),
            "complex-11", Map.of("?countryName", "\"China\"", "?workFromYear", "2011"),
            "complex-12", Map.of("?tagClassName", "\"Person\""));

    private final LdbcNetwork network;
    private final PodLayout layout;

    QueryWriter(LdbcNetwork network, PodLayout layout) {
        this.network = network;
        this.layout = layout;
    }

    /** Writes {@code FRAGMENTATION/TEMPLATE.rq} under {@code outputDirectory} and returns the number of queries. */
    int writeQueries(Path templateDirectory, Path outputDirectory) throws IOException {
        Map<String, String> templatesByName = readTemplates(templateDirectory);
        for (Fragmentation fragmentation : Fragmentation.values()) {
            Node person = selectPerson(fragmentation);
            Path directory = Files.createDirectories(
                    outputDirectory.resolve(fragmentation.name().toLowerCase(Locale.ROOT)));
            for (Map.Entry<String, String> template : templatesByName.entrySet()) {
                Files.writeString(
                        directory.resolve(template.getKey() + ".rq"),
                        substituteVariables(
                                substituteLiterals(template.getKey(), template.getValue()),
                                selectIris(template.getKey(), person)));
            }
        }
        return templatesByName.size() * Fragmentation.values().length;
    }

    private static Map<String, String> readTemplates(Path directory) throws IOException {
        Map<String, String> templatesByName = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Matcher name = TEMPLATE_NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    templatesByName.put(name.group(1), Files.readString(file));
                }
            }
        }
        if (templatesByName.isEmpty()) {
            throw new IllegalArgumentException(directory + " has no template such as interactive-short-1.sparql");
        }
        return templatesByName;
    }

    /** Returns the person with the median message count among those who have data for every template. */
    private Node selectPerson(Fragmentation fragmentation) {
        List<Node> candidates = network.listInstances("Person").stream()
                .filter(person -> layout.getFragmentation(person) == fragmentation)
                .filter(person -> network.hasProperty(person, "knows") && network.hasProperty(person, "likes"))
                .filter(person -> !listMessagesWithOwnReply(person).isEmpty())
                .sorted(Comparator.comparingInt(
                        person -> network.listSubjects("hasCreator", person).size()))
                .toList();
        if (candidates.isEmpty()) {
            throw new IllegalArgumentException(
                    "no person with the fragmentation " + fragmentation + " has friends, likes and replies");
        }
        return candidates.get(candidates.size() / 2);
    }

    /** Nothing links from a message to its replies, so traversal is sure to find only those in the same pod. */
    private List<Node> listMessagesWithOwnReply(Node person) {
        List<Node> messages = network.listSubjects("hasCreator", person);
        return messages.stream()
                .filter(message ->
                        network.listSubjects("replyOf", message).stream().anyMatch(messages::contains))
                .toList();
    }

    private Map<String, String> selectIris(String templateName, Node person) {
        if (templateName.matches("short-[4-7]")) {
            return Map.of("?message", formatIri(listMessagesWithOwnReply(person).get(0)));
        }
        return Map.of(templateName.matches("short-3|complex-.*") ? "?rootPerson" : "?person", formatIri(person));
    }

    static String substituteLiterals(String templateName, String template) {
        return substituteVariables(template, LITERALS_BY_TEMPLATE.getOrDefault(templateName, Map.of()));
    }

    private String formatIri(Node resource) {
        return "<" + layout.mapTerm(resource).getURI() + ">";
    }

    /** Substitutes text, because complex-6 has both the parameter {@code $tagName} and the column {@code ?tagName}. */
    private static String substituteVariables(String template, Map<String, String> termsByVariable) {
        return VARIABLE.matcher(template)
                .replaceAll(variable ->
                        Matcher.quoteReplacement(termsByVariable.getOrDefault(variable.group(), variable.group())));
    }
}
