package io.ltq.bench.solidbench;

import static org.apache.jena.graph.NodeFactory.createURI;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;

/** Writes each triple of a network to the document of its subject, and adds the links that make those Solid pods. */
final class PodWriter {
    private static final String SOLID = "http://www.w3.org/ns/solid/terms#";
    private static final Node CONTAINER_OF = LdbcNetwork.createTerm("containerOf");

    private final LdbcNetwork network;
    private final PodLayout layout;
    private final Map<String, List<Triple>> triplesByUrl = new HashMap<>();

    private PodWriter(LdbcNetwork network, PodLayout layout) {
        this.network = network;
        this.layout = layout;
    }

    /** Returns the number of documents written. */
    static int writePods(LdbcNetwork network, PodLayout layout, Path directory) throws IOException {
        PodWriter writer = new PodWriter(network, layout);
        network.graph().find().forEach(writer::addNetworkTriple);
        network.listInstances("Person").forEach(writer::addPodStructure);
        writer.writeDocuments(Files.createDirectories(directory));
        return writer.triplesByUrl.size();
    }

    private void addNetworkTriple(Triple triple) {
        Node subject = layout.mapTerm(triple.getSubject());
        Node object = layout.mapTerm(triple.getObject());
        // Friendships, likes and memberships are blank nodes, each the object of exactly one triple.
        Node owner = subject.isBlank() ? layout.mapTerm(G.getOnePO(network.graph(), Node.ANY, subject)) : subject;
        getDocument(owner).add(Triple.create(subject, layout.mapTerm(triple.getPredicate()), object));
        if (triple.getPredicate().equals(CONTAINER_OF)) {
            addTriple(object, RDFS.seeAlso.getURI(), subject);
        }
    }

    private void addPodStructure(Node person) {
        Node webId = layout.mapTerm(person);
        String typeIndexUrl = layout.getPodUrl(person) + "settings/publicTypeIndex";
        addTriple(webId, "http://www.w3.org/ns/pim/space#storage", createURI(layout.getPodUrl(person)));
        addTriple(webId, SOLID + "publicTypeIndex", createURI(typeIndexUrl));
        addTriple(createURI(typeIndexUrl), RDF.type.getURI(), createURI(SOLID + "TypeIndex"));
        List<Node> messages = network.listSubjects("hasCreator", person);
        for (String className : PodLayout.MESSAGE_CLASSES) {
            Node messageClass = LdbcNetwork.createTerm(className);
            if (messages.stream().anyMatch(message -> G.hasType(network.graph(), message, messageClass))) {
                addRegistration(
                        createURI(typeIndexUrl + "#" + className),
                        messageClass,
                        layout.getMessagesUrl(person, className));
            }
        }
    }

    private void addRegistration(Node registration, Node messageClass, String url) {
        addTriple(registration, RDF.type.getURI(), createURI(SOLID + "TypeRegistration"));
        addTriple(registration, SOLID + "forClass", layout.mapTerm(messageClass));
        addTriple(registration, SOLID + (url.endsWith("/") ? "instanceContainer" : "instance"), createURI(url));
    }

    private void addTriple(Node subject, String predicate, Node object) {
        getDocument(subject).add(Triple.create(subject, createURI(predicate), object));
    }

    private List<Triple> getDocument(Node resource) {
        return triplesByUrl.computeIfAbsent(resource.getURI().split("#", 2)[0], url -> new ArrayList<>());
    }

    private void writeDocuments(Path directory) throws IOException {
        for (Map.Entry<String, List<Triple>> document : triplesByUrl.entrySet()) {
            String url = document.getKey();
            if (!url.startsWith(PodLayout.BASE_IRI) || url.contains("/.")) {
                throw new IllegalArgumentException("the subject " + url + " is neither an LDBC nor a DBpedia resource");
            }
            Path file = Path.of(directory.toString(), url.substring(PodLayout.BASE_IRI.length()) + ".nq");
            Files.createDirectories(file.getParent());
            try (OutputStream output = Files.newOutputStream(file)) {
                RDFDataMgr.writeTriples(output, document.getValue().iterator());
            }
        }
    }
}
