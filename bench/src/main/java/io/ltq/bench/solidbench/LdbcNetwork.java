package io.ltq.bench.solidbench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.RDF;

/** The output of the LDBC Social Network Benchmark's Turtle serializer. Methods take local names of its vocabulary. */
record LdbcNetwork(Graph graph) {
    static final String NAMESPACE = "http://www.ldbc.eu/ldbc_socialnet/1.0/";

    static LdbcNetwork readDirectory(Path directory) throws IOException {
        LdbcNetwork network = new LdbcNetwork(GraphMemFactory.createDefaultGraphSameTerm());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.ttl")) {
            files.forEach(file -> RDFParser.source(file).checking(false).parse(network.graph));
        }
        if (network.listInstances("Person").isEmpty()) {
            throw new IllegalArgumentException("no *.ttl file in " + directory + " describes an LDBC person");
        }
        return network;
    }

    static Node createTerm(String localName) {
        return NodeFactory.createURI(NAMESPACE + "vocabulary/" + localName);
    }

    List<Node> listInstances(String className) {
        return sortNodes(G.listPO(graph, RDF.Nodes.type, createTerm(className)));
    }

    List<Node> listSubjects(String property, Node object) {
        return sortNodes(G.listPO(graph, createTerm(property), object));
    }

    boolean hasProperty(Node subject, String property) {
        return G.hasProperty(graph, subject, createTerm(property));
    }

    Node getObject(Node subject, String property) {
        return G.getOneSP(graph, subject, createTerm(property));
    }

    String getLexicalForm(Node subject, String property) {
        return getObject(subject, property).getLiteralLexicalForm();
    }

    private static List<Node> sortNodes(List<Node> nodes) {
        return nodes.stream().sorted(Comparator.comparing(Node::toString)).toList();
    }
}
