package io.ltq.engine.evaluation;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.dataset.TriplePattern;
import io.ltq.engine.evaluation.plan.ProbeOrder;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.util.FmtUtils;

/** Runs one evaluator as an executor would, and keeps the sorted list that a client would build from its rows. */
final class EvaluationDriver {
    static final String PREFIXES = "PREFIX : <http://example.org/> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>\n";
    static final long NOW_EPOCH_MILLIS = 1_700_000_000_000L;
    /** Stands for an unbound variable in a row. */
    static final Node UNBOUND = Node.ANY;

    /** A row as an executor would log it. */
    record LoggedRow(List<Node> terms, List<Node> sortKey, Set<String> supportingUrls) {}

    private final TermDictionary dictionary = new TermDictionary();
    private final Evaluator evaluator;
    private final List<String> documentUrls = new ArrayList<>();
    private final List<LoggedRow> log = new ArrayList<>();
    private final List<List<Node>> rows = new ArrayList<>();
    private final Map<Integer, List<int[]>> withheldTriplesBySubject = new HashMap<>();
    private final Set<Integer> requestedSubjects = new HashSet<>();
    private boolean withholdsTriples;

    EvaluationDriver(QueryPlan plan, ProbeOrder probeOrder) {
        evaluator = plan.createEvaluator(dictionary, NOW_EPOCH_MILLIS, this::acceptRow, probeOrder);
    }

    static EvaluationDriver startQuery(String query) {
        return new EvaluationDriver(QueryPlan.compile(PREFIXES + query), ProbeOrder.ADAPTIVE);
    }

    static List<Triple> parseTurtle(String turtle) {
        return RDFParser.fromString(PREFIXES + turtle, Lang.TURTLE)
                .checking(false)
                .toGraph()
                .find()
                .toList();
    }

    Evaluator getEvaluator() {
        return evaluator;
    }

    /** From now on, adds each deferrable triple only when the evaluator asks for its subject. */
    EvaluationDriver withholdTriples() {
        withholdsTriples = true;
        evaluator.setSubjectLoader(subject -> {
            List<int[]> triples = requestedSubjects.add(subject)
                    ? withheldTriplesBySubject.getOrDefault(subject, List.of())
                    : List.of();
            triples.forEach(triple -> evaluator.addTriple(subject, triple[0], triple[1], triple[2]));
            return triples.size();
        });
        return this;
    }

    /** Continues the stream of {@code predecessor}, as after its crash. */
    EvaluationDriver restoreRowsOf(EvaluationDriver predecessor) {
        predecessor.log.forEach(row -> evaluator.restoreRow(internRow(row.terms()), internRow(row.sortKey())));
        log.addAll(predecessor.log);
        rows.addAll(predecessor.rows);
        return this;
    }

    /** Adds a document without running a slice. */
    void addDocument(String url, List<Triple> triples) {
        int index = documentUrls.size();
        documentUrls.add(url);
        evaluator.addDocument(index, dictionary.internIri(url));
        for (Triple triple : triples) {
            int[] terms = internRow(TriplePattern.listNodes(triple));
            if (withholdsTriples && !requestedSubjects.contains(terms[0]) && evaluator.isDeferrable(terms[1])) {
                withheldTriplesBySubject
                        .computeIfAbsent(terms[0], unused -> new ArrayList<>())
                        .add(new int[] {terms[1], terms[2], index});
            } else {
                evaluator.addTriple(terms[0], terms[1], terms[2], index);
            }
        }
    }

    /** Adds {@code turtle} as the document {@code :dN}, where N counts from 0, and does all pending work. */
    EvaluationDriver readDocument(String turtle) {
        addDocument("http://example.org/d" + documentUrls.size(), parseTurtle(turtle));
        return runUntilIdle(1_000);
    }

    EvaluationDriver runUntilIdle(int stepBudget) {
        drainEvaluator(evaluator, stepBudget);
        return this;
    }

    static void drainEvaluator(Evaluator evaluator, int stepBudget) {
        boolean hasWork = true;
        while (hasWork) {
            hasWork = evaluator.runSlice(stepBudget);
        }
    }

    EvaluationDriver finishQuery() {
        evaluator.closeInput();
        return runUntilIdle(1_000);
    }

    /** Returns the preview if a new one is ready, or null. */
    List<List<Node>> pollPreview() {
        List<int[]> preview = evaluator.pollPreview();
        return preview == null ? null : preview.stream().map(this::decodeRow).toList();
    }

    List<List<Node>> getRows() {
        return rows;
    }

    List<LoggedRow> getLog() {
        return log;
    }

    List<String> formatRows() {
        return formatRows(rows);
    }

    /** Returns each row as its terms in SPARQL syntax, with "-" for an unbound variable. */
    static List<String> formatRows(List<List<Node>> rows) {
        PrefixMapping prefixes = PrefixMapping.Factory.create().setNsPrefix("", "http://example.org/");
        return rows.stream()
                .map(row -> row.stream()
                        .map(node -> node.isConcrete() ? FmtUtils.stringForNode(node, prefixes) : "-")
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private void acceptRow(int[] terms, int[] sortKey, int rank, IntList documents) {
        Set<String> urls = documents.intStream().mapToObj(documentUrls::get).collect(Collectors.toSet());
        log.add(new LoggedRow(decodeRow(terms), decodeRow(sortKey), urls));
        rows.add(rank, decodeRow(terms));
    }

    private List<Node> decodeRow(int[] terms) {
        return IntStream.of(terms)
                .mapToObj(term -> term == NONE ? UNBOUND : dictionary.decodeNode(term))
                .toList();
    }

    private int[] internRow(List<Node> nodes) {
        return nodes.stream()
                .mapToInt(node -> node.isConcrete() ? dictionary.internNode(node) : NONE)
                .toArray();
    }
}
