package io.ltq.engine.reachability;

import java.util.Arrays;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.vocabulary.RDF;

/** The terms to which a rule gives a meaning of its own. */
public final class Vocabulary {
    private static final String SOLID = "http://www.w3.org/ns/solid/terms#";
    private static final String PIM = "http://www.w3.org/ns/pim/space#";

    /** It ends every collection, so it is neither a link nor a seed. */
    static final String NIL = "http://www.w3.org/1999/02/22-rdf-syntax-ns#nil";

    static final Node STORAGE = NodeFactory.createURI(PIM + "storage");
    public static final Node PREFERENCES_FILE = NodeFactory.createURI(PIM + "preferencesFile");

    /** Their objects are classes, which are neither default seeds nor links of the {@code solid} rule. */
    static final List<Node> CLASS_PREDICATES = List.of(RDF.Nodes.type, NodeFactory.createURI(SOLID + "forClass"));

    /** Their objects form the extended profile of their subject. */
    static final List<Node> PROFILE_PREDICATES =
            createIris("http://www.w3.org/2000/01/rdf-schema#seeAlso", "http://xmlns.com/foaf/0.1/isPrimaryTopicOf");

    /** Their objects are the containers' members, the preferences and the type indexes of a pod. */
    static final List<Node> POD_PREDICATES = createIris(
            "http://www.w3.org/ns/ldp#contains",
            PREFERENCES_FILE.getURI(),
            SOLID + "publicTypeIndex",
            SOLID + "privateTypeIndex",
            SOLID + "instance",
            SOLID + "instanceContainer");

    private Vocabulary() {}

    private static List<Node> createIris(String... iris) {
        return Arrays.stream(iris).map(NodeFactory::createURI).toList();
    }
}
