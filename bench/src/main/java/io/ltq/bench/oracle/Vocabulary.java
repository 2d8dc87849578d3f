package io.ltq.bench.oracle;

import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.jspecify.annotations.Nullable;

/** The predicates that docs/apps/reachability.md names. */
final class Vocabulary {
    private static final String SOLID = "http://www.w3.org/ns/solid/terms#";
    private static final String PIM = "http://www.w3.org/ns/pim/space#";
    private static final String SEE_ALSO = "http://www.w3.org/2000/01/rdf-schema#seeAlso";
    private static final String IS_PRIMARY_TOPIC_OF = "http://xmlns.com/foaf/0.1/isPrimaryTopicOf";

    static final Node STORAGE = NodeFactory.createURI(PIM + "storage");
    static final List<Node> EXTENDED_PROFILE = createNodes(SEE_ALSO, IS_PRIMARY_TOPIC_OF);
    static final List<Node> PREFERENCES_FILE = createNodes(PIM + "preferencesFile");
    static final List<Node> POD_STRUCTURE = createNodes(
            "http://www.w3.org/ns/ldp#contains",
            SEE_ALSO,
            IS_PRIMARY_TOPIC_OF,
            PIM + "preferencesFile",
            SOLID + "publicTypeIndex",
            SOLID + "privateTypeIndex",
            SOLID + "instance",
            SOLID + "instanceContainer");
    private static final List<Node> CLASS_PREDICATES =
            createNodes("http://www.w3.org/1999/02/22-rdf-syntax-ns#type", SOLID + "forClass");

    private Vocabulary() {}

    /** Returns the subject, and the object unless it is a class. {@code predicate} is null for a property path. */
    static Stream<Node> streamDataTerms(Node subject, @Nullable Node predicate, Node object) {
        return predicate != null && CLASS_PREDICATES.contains(predicate)
                ? Stream.of(subject)
                : Stream.of(subject, object);
    }

    static Stream<Node> findObjects(Graph graph, Node subject, List<Node> predicates) {
        return predicates.stream()
                .flatMap(predicate -> graph.stream(subject, predicate, Node.ANY))
                .map(Triple::getObject);
    }

    private static List<Node> createNodes(String... iris) {
        return Stream.of(iris).map(NodeFactory::createURI).toList();
    }
}
