package io.ltq.fetch.pod;

import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.vocabulary.RDF;

/** Reads what a Solid server says about its storages (Solid Protocol, section 4.1). */
public final class StorageLinks {
    private static final String STORAGE_TYPE = "http://www.w3.org/ns/pim/space#Storage";
    private static final String DESCRIPTION_RELATION = "http://www.w3.org/ns/solid/terms#storageDescription";
    private static final Pattern LINK = Pattern.compile("<([^<>]*+)>([^<]*+)");
    private static final Pattern RELATION =
            Pattern.compile(";\\s*+rel\\s*+=\\s*+(?:\"([^\"]*+)\"|([^\\s;,]++))", Pattern.CASE_INSENSITIVE);
    /** A description is parsed on the event loop. Real ones have a few hundred bytes per notification channel. */
    private static final int MAX_DESCRIPTION_BYTES = 16 * 1024;

    private StorageLinks() {}

    /** Returns whether a Link field declares its resource to be a storage root. */
    public static boolean declaresStorage(String linkField) {
        return listTargets(linkField, "type").contains(STORAGE_TYPE);
    }

    /** Returns the reference to the storage description in a Link field. */
    public static Optional<String> findDescription(String linkField) {
        return listTargets(linkField, DESCRIPTION_RELATION).stream().findFirst();
    }

    /** Returns the storages that a Turtle description names; none if it is too large or malformed. */
    public static List<String> listStorages(String descriptionUrl, byte[] description) {
        if (description.length > MAX_DESCRIPTION_BYTES) {
            return List.of();
        }
        try {
            Graph graph = RDFParser.source(new ByteArrayInputStream(description))
                    .lang(Lang.TURTLE)
                    .base(descriptionUrl)
                    .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging)
                    .toGraph();
            return graph.stream(Node.ANY, RDF.Nodes.type, NodeFactory.createURI(STORAGE_TYPE))
                    .map(Triple::getSubject)
                    .filter(Node::isURI)
                    .map(Node::getURI)
                    .toList();
        } catch (RuntimeException | StackOverflowError malformedOrTooDeeplyNested) {
            return List.of();
        }
    }

    private static List<String> listTargets(String linkField, String relation) {
        return LINK.matcher(linkField)
                .results()
                .filter(link -> hasRelation(link.group(2), relation))
                .map(link -> link.group(1))
                .toList();
    }

    private static boolean hasRelation(String parameters, String relation) {
        Matcher matcher = RELATION.matcher(parameters);
        return matcher.find()
                && Arrays.stream(requireNonNullElse(matcher.group(1), matcher.group(2))
                                .split(" "))
                        .anyMatch(relation::equalsIgnoreCase);
    }
}
