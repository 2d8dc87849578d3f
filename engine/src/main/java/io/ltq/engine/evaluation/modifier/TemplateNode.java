package io.ltq.engine.evaluation.modifier;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PipelinedOperator;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.rdf.TermDictionary;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.core.Var;

/**
 * Instantiates each tuple of a template for each input row, and skips a tuple with an unbound variable.
 *
 * <p>The label of a new blank node is a hash of the row's terms, of how often those terms have occurred, and of the
 * blank node's position in the template. It does not depend on arrival order, so it is the same after a resume.
 */
public final class TemplateNode extends PlanNode {
    private static final int LABEL_HASH_BYTES = 16;

    private final List<List<Node>> tuples;
    private final Map<Var, Integer> slotOfVariable;
    private final int[] outputSlots;

    /** Creates a node that writes the nodes of each of {@code tuples} to {@code outputSlots}. */
    public TemplateNode(PlanNode input, List<List<Node>> tuples, ToIntFunction<Var> slotOfVariable, int[] outputSlots) {
        super(Schema.ofBound(SlotSet.of(outputSlots)).delayTo(input.getSchema().emission()), List.of(input));
        this.tuples = tuples;
        this.outputSlots = outputSlots;
        this.slotOfVariable = tuples.stream()
                .flatMap(List::stream)
                .filter(Node::isVariable)
                .map(Var::alloc)
                .distinct()
                .collect(Collectors.toUnmodifiableMap(variable -> variable, slotOfVariable::applyAsInt));
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return context.getRegistry().registerState(new Instantiation(context));
    }

    @Override
    public String describeNode() {
        return "template";
    }

    private final class Instantiation extends PipelinedOperator implements Revertible {
        private final RowTable solutions;
        private final IntColumn occurrenceCounts;
        private final Map<Node, Integer> blankNodeNumbers = new HashMap<>();
        private final List<List<IntSupplier>> termSuppliers = new ArrayList<>();
        private int nextTupleIndex = tuples.size();
        private String labelPrefix = "";

        Instantiation(OperatorContext context) {
            super(getInput().createOperator(context), context.createRow());
            int[] variableSlots =
                    slotOfVariable.values().stream().mapToInt(Integer::intValue).toArray();
            this.solutions = context.getRegistry().createTable(SlotSet.of(variableSlots));
            this.occurrenceCounts = context.getRegistry().createColumn();
            for (List<Node> tuple : tuples) {
                termSuppliers.add(tuple.stream().map(this::createTermSupplier).toList());
            }
        }

        @Override
        public boolean advanceRow() {
            while (true) {
                if (nextTupleIndex == tuples.size()) {
                    if (!input.advanceRow()) {
                        return false;
                    }
                    labelPrefix = blankNodeNumbers.isEmpty() ? "" : createLabelPrefix(input.getRow());
                    nextTupleIndex = 0;
                } else if (!budget.tryStep()) {
                    return false;
                } else if (instantiateTuple(termSuppliers.get(nextTupleIndex++))) {
                    return true;
                }
            }
        }

        @Override
        public void restoreCheckpoint() {
            nextTupleIndex = tuples.size();
        }

        private boolean instantiateTuple(List<IntSupplier> suppliers) {
            row[SUPPORT_SLOT] = input.getRow()[SUPPORT_SLOT];
            for (int index = 0; index < outputSlots.length; index++) {
                row[outputSlots[index]] = suppliers.get(index).getAsInt();
                if (row[outputSlots[index]] == NONE) {
                    return false;
                }
            }
            return true;
        }

        private IntSupplier createTermSupplier(Node node) {
            if (node.isVariable()) {
                int slot = Objects.requireNonNull(slotOfVariable.get(Var.alloc(node)));
                return () -> input.getRow()[slot];
            }
            if (node.isBlank()) {
                int number = blankNodeNumbers.computeIfAbsent(node, key -> blankNodeNumbers.size());
                return () -> context.getDictionary().internNode(NodeFactory.createBlankNode(labelPrefix + number));
            }
            int term = context.getDictionary().internNode(node);
            return () -> term;
        }

        private String createLabelPrefix(int[] solution) {
            TermDictionary dictionary = context.getDictionary();
            MessageDigest digest = DigestUtils.getSha256Digest();
            for (int slot : solutions.getSlots().toArray()) {
                int term = solution[slot];
                int length = term == NONE ? -1 : dictionary.getLength(term);
                digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
                if (term != NONE) {
                    digest.update(dictionary.getArray(term), dictionary.getOffset(term), length);
                    budget.chargeCharacters(length);
                }
            }
            int occurrence = occurrenceCounts.incrementValue(solutions.internRow(solution));
            return "t" + HexFormat.of().formatHex(digest.digest(), 0, LABEL_HASH_BYTES) + "_" + occurrence + "_";
        }
    }
}
