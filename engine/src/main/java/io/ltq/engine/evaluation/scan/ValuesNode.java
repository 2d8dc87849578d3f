package io.ltq.engine.evaluation.scan;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.plan.Emission;
import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;

/** Constant rows: VALUES, or the single empty solution of an empty group. */
public final class ValuesNode extends PlanNode {
    public static final ValuesNode UNIT = new ValuesNode(new int[0], List.of(List.of()));

    private final int[] slots;
    private final List<List<Node>> rows;

    /** Creates a node whose {@code rows} have a term for each of {@code slots}, or {@code Node.ANY} for UNDEF. */
    public ValuesNode(int[] slots, List<List<Node>> rows) {
        super(new Schema(SlotSet.of(slots), findBoundSlots(slots, rows), Emission.STREAMING), List.of());
        this.slots = slots;
        this.rows = rows;
    }

    public static ValuesNode ofColumn(int slot, List<Node> terms) {
        return new ValuesNode(new int[] {slot}, terms.stream().map(List::of).toList());
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new Operator(context) {
            private int rowIndex;

            @Override
            public boolean advanceRow() {
                if (rowIndex == rows.size() || !budget.tryStep()) {
                    return false;
                }
                List<Node> terms = rows.get(rowIndex++);
                for (int column = 0; column < slots.length; column++) {
                    Node term = terms.get(column);
                    row[slots[column]] =
                            term.isConcrete() ? context.getDataset().internConstant(term) : NONE;
                }
                return true;
            }
        };
    }

    @Override
    public String describeNode() {
        return "values (rows: " + rows.size() + ")";
    }

    private static SlotSet findBoundSlots(int[] slots, List<List<Node>> rows) {
        return SlotSet.of(IntStream.range(0, slots.length)
                .filter(column ->
                        rows.stream().allMatch(terms -> terms.get(column).isConcrete()))
                .map(column -> slots[column])
                .toArray());
    }
}
