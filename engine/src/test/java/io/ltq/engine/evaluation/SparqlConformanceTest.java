package io.ltq.engine.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.TestArchive;
import io.ltq.engine.evaluation.plan.ProbeOrder;
import io.ltq.engine.evaluation.syntax.QueryParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.Property;
import org.apache.jena.rdf.model.RDFList;
import org.apache.jena.rdf.model.RDFNode;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.ResourceFactory;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.exec.RowSetStream;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.graph.GraphFactory;
import org.apache.jena.sparql.resultset.RDFInput;
import org.apache.jena.sparql.resultset.ResultsCompare;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.resultset.SPARQLResult;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The W3C SPARQL 1.1 query test suite, evaluated one triple per document and one step per slice. */
class SparqlConformanceTest {
    private static final String BASE = "http://w3c.test/";
    private static final String MANIFEST = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
    private static final String TEST_QUERY = "http://www.w3.org/2001/sw/DataAccess/tests/test-query#";

    private Map<String, byte[]> files;

    @TestFactory
    Stream<DynamicTest> passesW3cSuite() throws IOException {
        files = TestArchive.readW3cTests();
        return files.keySet().stream()
                .filter(path -> path.startsWith("sparql/sparql11/") && path.endsWith("/manifest.ttl"))
                .flatMap(path -> listEntries(readModel(BASE + path)))
                .map(entry -> DynamicTest.dynamicTest(
                        entry.getURI().replaceFirst(".*/(.*)/manifest#", "$1/"), () -> runEntry(entry)));
    }

    private void runEntry(Resource entry) {

        Resource action = entry.getPropertyResourceValue(createProperty(MANIFEST, "action"));
        String type = entry.getPropertyResourceValue(RDF.type).getLocalName();
        assumeFalse(
                type.equals("CSVResultFormatTest"),
                "excluded: it tests the CSV serialization, which drops term types and is no part of evaluation");
        if (type.startsWith("PositiveSyntax")) {
            assertThat(findCompileError(action.getURI())).isIn(null, ErrorCode.UNSUPPORTED_QUERY);
        } else if (type.startsWith("NegativeSyntax")) {
            assertThat(findCompileError(action.getURI())).isEqualTo(ErrorCode.INVALID_QUERY);
        } else {
            checkEvaluation(
                    action,
                    entry.getPropertyResourceValue(createProperty(MANIFEST, "result"))
                            .getURI());
        }
    }

    private ErrorCode findCompileError(String queryUrl) {
        try {
            QueryPlan.compile(readQuery(queryUrl));
            return null;
        } catch (LtqException e) {
            return e.getCode();
        }
    }

    /** Every document is in the default graph unless the query says otherwise, so dataset clauses are added to it. */
    private void checkEvaluation(Resource action, String resultUrl) {
        Query query = QueryParser.parseQuery(readQuery(listUrls(action, "query").get(0)));
        Map<String, List<Triple>> documents = new LinkedHashMap<>();
        Map<String, List<Triple>> namedGraphs = new LinkedHashMap<>();
        listUrls(action, "graphData").forEach(url -> namedGraphs.put(url, readTriples(url)));
        for (String url : listUrls(action, "data")) {
            readTriples(url).forEach(triple -> documents.put(url + "?" + documents.size(), List.of(triple)));
            createParser(url)
                    .toDatasetGraph()
                    .findNG(Node.ANY, Node.ANY, Node.ANY, Node.ANY)
                    .forEachRemaining(quad -> namedGraphs
                            .computeIfAbsent(quad.getGraph().getURI(), key -> new ArrayList<>())
                            .add(quad.asTriple()));
        }
        if (!query.hasDatasetDescription()) {
            documents.keySet().forEach(query::addGraphURI);
            namedGraphs.keySet().forEach(query::addNamedGraphURI);
        }
        documents.putAll(namedGraphs);
        query.getGraphURIs().forEach(url -> documents.computeIfAbsent(url, this::readTriples));

        QueryPlan plan = new QueryPlan(query);
        EvaluationDriver driver = new EvaluationDriver(plan, ProbeOrder.ADAPTIVE);
        documents.forEach((url, triples) -> {
            driver.addDocument(url, triples);
            driver.getEvaluator().requestPreview(3);
            driver.runUntilIdle(1);
        });
        driver.getEvaluator().closeInput();
        compareRows(plan, driver.runUntilIdle(1).getRows(), resultUrl);
    }

    private void compareRows(QueryPlan plan, List<List<Node>> rows, String resultUrl) {
        switch (plan.getForm()) {
            case ASK -> assertThat(rows).hasSize(readResult(resultUrl).getBooleanResult() ? 1 : 0);
            case SELECT ->
                compareSolutions(
                        plan.getSyntax(),
                        rows,
                        RowSet.adapt(readResult(resultUrl).getResultSet()));
            case CONSTRUCT, DESCRIBE -> {
                Graph graph = GraphFactory.createDefaultGraph();
                rows.forEach(row -> graph.add(row.get(0), row.get(1), row.get(2)));
                assertThat(rows).doesNotHaveDuplicates();
                assertThat(graph).matches(readModel(resultUrl).getGraph()::isIsomorphicWith);
            }
        }
    }

    private static void compareSolutions(Query query, List<List<Node>> rows, RowSet expected) {
        List<Var> variables = query.getProjectVars();
        assertThat(variables).containsExactlyInAnyOrderElementsOf(expected.getResultVars());
        List<List<Node>> expectedRows = expected.stream()
                .map(binding -> ArqOracle.toRow(binding, variables))
                .toList();
        RowSet expectedSet = toRowSet(expectedRows, variables);
        RowSet actualSet = toRowSet(rows, variables);
        assertThat(
                        query.hasOrderBy()
                                ? ResultsCompare.equalsByTermAndOrder(expectedSet, actualSet)
                                : ResultsCompare.equalsByTerm(expectedSet, actualSet))
                .as(
                        "rows not found verbatim: %s; got %s",
                        expectedRows.stream().filter(row -> !rows.contains(row)).toList(), rows)
                .isTrue();
    }

    private static RowSet toRowSet(List<List<Node>> rows, List<Var> variables) {
        List<Binding> bindings = new ArrayList<>();
        for (List<Node> row : rows) {
            BindingBuilder binding = Binding.builder();
            for (int index = 0; index < variables.size(); index++) {
                if (row.get(index).isConcrete()) {
                    binding.add(variables.get(index), normalizeNumber(row.get(index)));
                }
            }
            bindings.add(binding.build());
        }
        return RowSetStream.create(variables, bindings.iterator());
    }

    /** SPARQL does not fix the lexical form of a computed number, so numbers are compared by datatype and value. */
    private static Node normalizeNumber(Node node) {
        NodeValue value = NodeValue.makeNode(node);
        return value.isNumber()
                ? NodeFactory.createLiteralDT(String.valueOf(value.getDouble()), node.getLiteralDatatype())
                : node;
    }

    private SPARQLResult readResult(String url) {
        return url.endsWith(".ttl")
                ? new SPARQLResult(RDFInput.fromRDF(readModel(url)))
                : ResultsReader.create()
                        .lang(RDFLanguages.filenameToLang(url))
                        .build()
                        .readAny(openFile(url));
    }

    /** Puts BASE on the query's first line, so that line numbers stay the same. */
    private String readQuery(String url) {
        return "BASE <" + url + "> " + new String(openFile(url).readAllBytes(), UTF_8);
    }

    private List<Triple> readTriples(String url) {
        return createParser(url).toDatasetGraph().getDefaultGraph().find().toList();
    }

    private Model readModel(String url) {
        return createParser(url).toModel();
    }

    private RDFParser createParser(String url) {
        return RDFParser.source(openFile(url))
                .lang(RDFLanguages.filenameToLang(url))
                .base(url)
                .checking(false)
                .build();
    }

    private ByteArrayInputStream openFile(String url) {
        return new ByteArrayInputStream(files.get(url.substring(BASE.length())));
    }

    private static Stream<Resource> listEntries(Model manifest) {
        RDFNode entries = manifest.listObjectsOfProperty(createProperty(MANIFEST, "entries"))
                .next();
        return entries.as(RDFList.class).asJavaList().stream().map(RDFNode::asResource);
    }

    private static List<String> listUrls(Resource action, String propertyName) {
        return action.listProperties(createProperty(TEST_QUERY, propertyName))
                .mapWith(statement -> statement.getResource().getURI())
                .toList();
    }

    private static Property createProperty(String namespace, String name) {
        return ResourceFactory.createProperty(namespace, name);
    }
}
