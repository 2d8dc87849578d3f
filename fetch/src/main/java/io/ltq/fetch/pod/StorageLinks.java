package io.ltq.fetch.pod;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Optional;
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
    /** A description is parsed on the event loop. Real ones have a few hundred bytes per notification channel. */
    private static final int MAX_DESCRIPTION_BYTES = 16 * 1024;

    private StorageLinks() {}

    /** Returns whether a Link field declares its resource to be a storage root. */
    public static boolean declaresStorage(String linkField) {
        return LinkField.listTargets(linkField, "type").contains(STORAGE_TYPE);
    }

    /** Returns the reference to the storage description in a Link field. */
    public static Optional<String> findDescription(String linkField) {
        return LinkField.listTargets(linkField, DESCRIPTION_RELATION).stream().findFirst();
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
}
