package io.ltq.engine.evaluation.plan;

import io.ltq.engine.evaluation.dataset.DatasetInput;
import io.ltq.engine.evaluation.expression.ExpressionContext;
import io.ltq.engine.evaluation.expression.TermOrder;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.evaluation.state.StepBudget;
import io.ltq.engine.evaluation.state.SupportGraph;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the operators of one evaluation share. Confined to the query's thread. */
public final class OperatorContext {
    /** The state of the document set. */
    public enum Phase {
        OPEN,
        /** Closed until the checkpoint is restored; triples that arrive meanwhile stay invisible. */
        PREVIEW,
        CLOSED
    }

    private final StateRegistry registry = new StateRegistry();
    private final StepBudget budget = new StepBudget();
    private final SupportGraph supports = new SupportGraph(registry);
    private final Int2ObjectOpenHashMap<RowTable> correlationTables = new Int2ObjectOpenHashMap<>(0);
    private final Int2ObjectOpenHashMap<IntColumn> solvedFlags = new Int2ObjectOpenHashMap<>(0);
    private final Map<SharedNode, SharedNode.Source> sharedSources = new HashMap<>();
    private final List<Supplier<String>> reports = new ArrayList<>();
    private final TermDictionary dictionary;
    private final ExpressionContext expressions;
    private final TermOrder termOrder;
    private final DatasetInput dataset;
    private final int slotCount;
    private final ProbeOrder probeOrder;
    private Phase phase = Phase.OPEN;
    private int blockingAncestorCount;

    public OperatorContext(TermDictionary dictionary, long nowEpochMillis, int slotCount, ProbeOrder probeOrder) {
        this.dictionary = dictionary;
        this.expressions = new ExpressionContext(dictionary, budget, nowEpochMillis);
        this.termOrder = new TermOrder(dictionary, expressions, registry);
        this.dataset = new DatasetInput(dictionary, registry, slotCount);
        this.slotCount = slotCount;
        this.probeOrder = probeOrder;
    }

    public int[] createRow() {
        registry.addRetainedBytes((long) slotCount * Integer.BYTES);
        return new int[slotCount];
    }

    /** Creates the input of a blocking operator. Its rows never stream, so their supports are not computed. */
    public Operator createBlockedInput(PlanNode input) {
        blockingAncestorCount++;
        Operator operator = input.createOperator(this);
        blockingAncestorCount--;
        return operator;
    }

    /** Returns the function with which the operator now being created merges the supports of two rows. */
    public IntBinaryOperator createSupportMerger() {
        boolean canStream = blockingAncestorCount == 0;
        return (first, second) -> canStream && !isClosed() ? supports.mergeSupports(first, second) : SupportGraph.EMPTY;
    }

    /** Returns the one table of the correlation whose id is in {@code idSlot}. */
    public RowTable getCorrelationTable(int idSlot, SlotSet slots) {
        return correlationTables.computeIfAbsent(idSlot, (int slot) -> registry.createTable(slots));
    }

    /** Returns, by id of that correlation, 1 once its EXISTS has a solution. Joins may then omit the further ones. */
    public IntColumn getSolvedFlags(int idSlot) {
        return solvedFlags.computeIfAbsent(idSlot, (int slot) -> registry.createColumn());
    }

    /** Returns the one source of {@code node}. Its rows have no supports. */
    SharedNode.Source getSharedSource(SharedNode node) {
        SharedNode.Source source = sharedSources.get(node);
        if (source == null) {
            source =
                    new SharedNode.Source(createBlockedInput(node.getInput()), new RowTable(node.getSlots(), registry));
            sharedSources.put(node, source);
        }
        return source;
    }

    public void addReport(Supplier<String> report) {
        reports.add(report);
    }

    public String formatReports() {
        return reports.stream().map(Supplier::get).collect(Collectors.joining());
    }

    /** Returns whether a drained input will stay drained, at least until the end of the current preview. */
    public boolean isClosed() {
        return phase != Phase.OPEN;
    }

    public Phase getPhase() {
        return phase;
    }

    public void setPhase(Phase phase) {
        this.phase = phase;
    }

    public StateRegistry getRegistry() {
        return registry;
    }

    public StepBudget getBudget() {
        return budget;
    }

    public SupportGraph getSupports() {
        return supports;
    }

    public TermDictionary getDictionary() {
        return dictionary;
    }

    public ExpressionContext getExpressions() {
        return expressions;
    }

    public TermOrder getTermOrder() {
        return termOrder;
    }

    public DatasetInput getDataset() {
        return dataset;
    }

    public ProbeOrder getProbeOrder() {
        return probeOrder;
    }
}
