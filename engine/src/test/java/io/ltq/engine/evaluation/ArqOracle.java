package io.ltq.engine.evaluation;

import io.ltq.bench.oracle.ArqCorrections;
import io.ltq.bench.oracle.QueryParameters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.graph.GraphFactory;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;

/** Answers a query over given documents with ARQ's reference engine, which evaluates the algebra as it is defined. */
final class ArqOracle {
    private final Query query;
    private final Op algebra;

    ArqOracle(String sparql) {
        query = QueryParameters.parseQuery(sparql, null);
        algebra = Transformer.transform(
                new DefectWorkarounds(), ArqCorrections.correctExpressions(Algebra.compile(query)));
    }

    /** Rewrites the algebra to an equivalent one that avoids two defects of ARQ. */
    private static final class DefectWorkarounds extends TransformCopy {
        /** ARQ starts {@code ?s ^(p/q) ?o} from the wrong nodes. A leading empty step makes it start from all nodes. */
        @Override
        public Op transform(OpPath op) {
            TriplePath pattern = op.getTriplePath();
            Path path = new P_Seq(
                    new P_ZeroOrOne(new P_Link(NodeFactory.createURI("urn:example:unused"))), pattern.getPath());
            return new OpPath(new TriplePath(pattern.getSubject(), path, pattern.getObject()));
        }

        /** The unit table loses the left row of an OPTIONAL whose filter fails; a plain table does not. */
        @Override
        public Op transform(OpTable op) {
            Table copy = TableFactory.create(new ArrayList<>(op.getTable().getVars()));
            op.getTable().rows().forEachRemaining(copy::addBinding);
            return OpTable.create(copy);
        }
    }

    List<List<Node>> computeRows(Map<String, List<Triple>> documents, Collection<String> urls) {
        DatasetGraph dataset = DatasetGraphFactory.createGeneral();
        for (String url : urls) {
            Graph graph = GraphFactory.createDefaultGraph();
            documents.get(url).forEach(graph::add);
            documents.get(url).forEach(dataset.getDefaultGraph()::add);
            dataset.addGraph(NodeFactory.createURI(url), graph);
        }
        List<List<Node>> rows = new ArrayList<>();
        Algebra.execRef(algebra, dataset).forEachRemaining(binding -> rows.add(toRow(binding, query.getProjectVars())));
        return rows;
    }

    static List<Node> toRow(Binding binding, List<Var> variables) {
        return variables.stream()
                .map(variable -> Objects.requireNonNullElse(binding.get(variable), EvaluationDriver.UNBOUND))
                .toList();
    }
}
