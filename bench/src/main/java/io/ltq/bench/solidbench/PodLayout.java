package io.ltq.bench.solidbench;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;

/** Maps each resource of a network to an IRI under {@link #BASE_IRI}: a person and their messages to one pod. */
final class PodLayout {
    /** The origin that SolidBench's templates assume. */
    static final String BASE_IRI = "http://localhost:3000/";

    static final List<String> MESSAGE_CLASSES = List.of("Post", "Comment");

    /** These would make a file's name depend on the locale, start a query string, or hide the file. */
    private static final Pattern UNSAFE_PATH_CHARACTER = Pattern.compile("\\P{ASCII}|[?%]|(?<=/)\\.");

    /** How a pod divides its messages into documents. */
    enum Fragmentation {
        PER_MESSAGE,
        SINGLE_DOCUMENT,
        PER_LOCATION,
        PER_DAY
    }

    private final LdbcNetwork network;
    private final Map<Node, Fragmentation> fragmentationsByPerson = new HashMap<>();
    private final Map<Node, String> irisByResource = new HashMap<>();

    PodLayout(LdbcNetwork network) {
        this.network = network;
        Fragmentation[] fragmentations = Fragmentation.values();
        for (Node person : network.listInstances("Person")) {
            fragmentationsByPerson.put(person, fragmentations[fragmentationsByPerson.size() % fragmentations.length]);
            irisByResource.put(person, getPodUrl(person) + "profile/card#me");
        }
        for (String className : MESSAGE_CLASSES) {
            network.listInstances(className)
                    .forEach(message -> irisByResource.put(message, formatMessageIri(message, className)));
        }
        // Tag classes are blank nodes, to which the documents of their tags could not link.
        for (Node tagClass : network.listInstances("TagClass")) {
            irisByResource.put(
                    tagClass,
                    rebaseIri(LdbcNetwork.NAMESPACE + "data/tagclass" + network.getLexicalForm(tagClass, "id")));
        }
    }

    Node mapTerm(Node term) {
        String iri = irisByResource.get(term);
        if (iri != null) {
            return NodeFactory.createURI(iri);
        }
        return term.isURI() ? NodeFactory.createURI(rebaseIri(term.getURI())) : term;
    }

    Fragmentation getFragmentation(Node person) {
        return Objects.requireNonNull(fragmentationsByPerson.get(person));
    }

    String getPodUrl(Node person) {
        return String.format(
                Locale.ROOT, "%spods/%020d/", BASE_IRI, Long.parseLong(network.getLexicalForm(person, "id")));
    }

    /** Returns the container, or the only document, that holds the messages of one of {@link #MESSAGE_CLASSES}. */
    String getMessagesUrl(Node person, String className) {
        String url = getPodUrl(person) + className.toLowerCase(Locale.ROOT) + "s";
        return getFragmentation(person) == Fragmentation.SINGLE_DOCUMENT ? url : url + "/";
    }

    private String formatMessageIri(Node message, String className) {
        Node creator = network.getObject(message, "hasCreator");
        String id = network.getLexicalForm(message, "id");
        String documentName = switch (getFragmentation(creator)) {
            case PER_MESSAGE -> id;
            case SINGLE_DOCUMENT -> "";
            case PER_LOCATION ->
                network.getObject(message, "isLocatedIn").getURI().replaceFirst(".*/", "");
            case PER_DAY -> network.getLexicalForm(message, "creationDate").replaceFirst("T.*", "");
        };
        return getMessagesUrl(creator, className) + escapePath(documentName) + "#" + id;
    }

    private static String rebaseIri(String iri) {
        if (!iri.startsWith("http://www.ldbc.eu/") && !iri.startsWith("http://dbpedia.org/")) {
            return iri;
        }
        return BASE_IRI + escapePath(iri.substring("http://".length()));
    }

    private static String escapePath(String path) {
        return UNSAFE_PATH_CHARACTER
                .matcher(path)
                .replaceAll(match -> "_" + Integer.toHexString(match.group().codePointAt(0)));
    }
}
