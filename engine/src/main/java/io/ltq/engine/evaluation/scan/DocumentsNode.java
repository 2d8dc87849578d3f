package io.ltq.engine.evaluation.scan;

import io.ltq.engine.evaluation.plan.Operator;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.plan.Schema;
import io.ltq.engine.evaluation.state.SlotSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One row per named graph, with the document's URL in each of the given slots. */
public final class DocumentsNode extends PlanNode {
    private final @Nullable Set<String> documentUrls;

    /** Creates a node for the documents in {@code documentUrls}, or for all if that is null. */
    public DocumentsNode(SlotSet slots, @Nullable Set<String> documentUrls) {
        super(Schema.ofBound(slots), List.of());
        this.documentUrls = documentUrls;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new TableScan(context.getDataset().createDocumentTable(getSlots(), documentUrls), context);
    }

    @Override
    public String describeNode() {
        return documentUrls == null ? "documents" : "documents " + documentUrls;
    }
}
