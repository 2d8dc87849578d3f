package io.ltq.engine.evaluation.modifier;

import static io.ltq.engine.evaluation.state.RowTable.NO_ROW;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.expression.ExpressionContext;
import io.ltq.engine.evaluation.expression.ValueLimits;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.Revertible;
import io.ltq.engine.evaluation.state.RowIndex;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StateRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** The aggregate functions. An unbound or invalid argument makes the result unbound, except in COUNT and SAMPLE. */
final class GroupAccumulators {
    /** Stands in a column of term ids for a result that is an error. */
    private static final int ERROR = -1;

    private GroupAccumulators() {}

    static GroupAccumulator createAccumulator(Aggregate aggregate, OperatorContext context) {
        int slot = aggregate.argumentSlot();
        IntColumn column = context.getRegistry().createColumn();
        GroupAccumulator accumulator = switch (aggregate.kind()) {
            case COUNT -> new Count(slot, column, context.getExpressions());
            case SAMPLE -> new Sample(slot, column);
            case MIN -> new Extremum(slot, column, context.getTermOrder()::compareTerms);
            case MAX ->
                new Extremum(
                        slot, column, (first, second) -> -context.getTermOrder().compareTerms(first, second));
            case SUM, AVG -> context.getRegistry().registerState(new Sum(aggregate, column, context));
            case GROUP_CONCAT -> new Concatenation(aggregate, context);
        };
        SlotSet distinctSlots = aggregate.distinctSlots();
        return distinctSlots == null ? accumulator : new Distinct(accumulator, distinctSlots, context.getRegistry());
    }

    private record Count(int slot, IntColumn counts, ExpressionContext expressions) implements GroupAccumulator {
        @Override
        public void addRow(int groupIndex, int[] row) {
            if (slot == Aggregate.NO_ARGUMENT || row[slot] != NONE) {
                counts.incrementValue(groupIndex);
            }
        }

        @Override
        public int computeResult(int groupIndex) {
            return expressions.internInteger(counts.getValue(groupIndex));
        }
    }

    private record Sample(int slot, IntColumn terms) implements GroupAccumulator {
        @Override
        public void addRow(int groupIndex, int[] row) {
            if (terms.getValue(groupIndex) == NONE) {
                terms.setValue(groupIndex, row[slot]);
            }
        }

        @Override
        public int computeResult(int groupIndex) {
            return terms.getValue(groupIndex);
        }
    }

    private record Extremum(int slot, IntColumn terms, IntComparator order) implements GroupAccumulator {
        @Override
        public void addRow(int groupIndex, int[] row) {
            int best = terms.getValue(groupIndex);
            if (row[slot] == NONE) {
                terms.setValue(groupIndex, ERROR);
            } else if (best == NONE || (best != ERROR && order.compare(row[slot], best) < 0)) {
                terms.setValue(groupIndex, row[slot]);
            }
        }

        @Override
        public int computeResult(int groupIndex) {
            return terms.getValue(groupIndex) == ERROR ? NONE : terms.getValue(groupIndex);
        }
    }

    /** SUM and AVG. Running totals are not interned, because the dictionary never forgets a term. */
    private static final class Sum implements GroupAccumulator, Revertible {
        private static final int BYTES_PER_TOTAL = 120;

        private final Aggregate aggregate;
        private final IntColumn counts;
        private final OperatorContext context;
        private final Int2ObjectOpenHashMap<NodeValue> totals = new Int2ObjectOpenHashMap<>();
        private final Int2ObjectOpenHashMap<NodeValue> previewTotals = new Int2ObjectOpenHashMap<>();

        Sum(Aggregate aggregate, IntColumn counts, OperatorContext context) {
            this.aggregate = aggregate;
            this.counts = counts;
            this.context = context;
        }

        @Override
        public void addRow(int groupIndex, int[] row) {
            int term = row[aggregate.argumentSlot()];
            NodeValue value = term == NONE ? null : context.getExpressions().decodeValue(term);
            if (value == null || !value.isNumber() || counts.getValue(groupIndex) == ERROR) {
                counts.setValue(groupIndex, ERROR);
                return;
            }
            NodeValue total =
                    counts.incrementValue(groupIndex) == 1 ? value : XSDFuncOp.numAdd(value, getTotal(groupIndex));
            if (context.getPhase() == OperatorContext.Phase.PREVIEW) {
                previewTotals.put(groupIndex, total);
            } else if (totals.put(groupIndex, total) == null) {
                context.getRegistry().addRetainedBytes(BYTES_PER_TOTAL);
            }
        }

        @Override
        public int computeResult(int groupIndex) {
            int count = counts.getValue(groupIndex);
            if (count == ERROR) {
                return NONE;
            }
            NodeValue total = getTotal(groupIndex);
            boolean isDivided = aggregate.kind() == Aggregate.Kind.AVG && count > 0;
            return context.getExpressions()
                    .internValue(isDivided ? XSDFuncOp.numDivide(total, NodeValue.makeInteger(count)) : total);
        }

        @Override
        public void restoreCheckpoint() {
            previewTotals.clear();
        }

        private NodeValue getTotal(int groupIndex) {
            return previewTotals.getOrDefault(groupIndex, totals.getOrDefault(groupIndex, NodeValue.nvZERO));
        }
    }

    private static final class Concatenation implements GroupAccumulator {
        private static final int GROUP = 1;
        private static final int TERM = 2;

        private final Aggregate aggregate;
        private final ExpressionContext expressions;
        private final RowTable parts;
        private final RowIndex partsByGroup;
        private final int[] part = new int[TERM + 1];

        Concatenation(Aggregate aggregate, OperatorContext context) {
            this.aggregate = aggregate;
            this.expressions = context.getExpressions();
            this.parts = context.getRegistry().createTable(SlotSet.of(GROUP, TERM));
            this.partsByGroup = parts.createIndex(SlotSet.of(GROUP));
        }

        @Override
        public void addRow(int groupIndex, int[] row) {
            part[GROUP] = groupIndex;
            part[TERM] = row[aggregate.argumentSlot()];
            partsByGroup.extendTo(parts.addRow(part) + 1);
        }

        @Override
        public int computeResult(int groupIndex) {
            List<String> texts = new ArrayList<>();
            long length = 0;
            part[GROUP] = groupIndex;
            for (int index = partsByGroup.findMatch(part); index != NO_ROW; index = partsByGroup.getNextMatch(index)) {
                parts.readRow(index, part);
                NodeValue value = part[TERM] == NONE ? null : expressions.decodeValue(part[TERM]);
                if (value == null || value.isBlank()) {
                    return NONE;
                }
                String text = value.asString();
                length += Math.max(1, text.length() + aggregate.separator().length());
                ValueLimits.checkStringLength("GROUP_CONCAT", length);
                texts.add(text);
            }
            Collections.reverse(texts);
            return expressions.internValue(NodeValue.makeString(String.join(aggregate.separator(), texts)));
        }
    }

    private static final class Distinct implements GroupAccumulator {
        private final GroupAccumulator delegate;
        private final int[] slots;
        /** A row that holds the group index in slot 1 and the terms of {@code slots} after it. */
        private final int[] key;

        private final RowTable seenKeys;

        Distinct(GroupAccumulator delegate, SlotSet slots, StateRegistry registry) {
            this.delegate = delegate;
            this.slots = slots.toArray();
            this.key = new int[2 + slots.size()];
            this.seenKeys = registry.createTable(
                    SlotSet.of(IntStream.range(1, key.length).toArray()));
        }

        @Override
        public void addRow(int groupIndex, int[] row) {
            key[1] = groupIndex;
            for (int index = 0; index < slots.length; index++) {
                key[2 + index] = row[slots[index]];
            }
            if (seenKeys.addRowIfAbsent(key)) {
                delegate.addRow(groupIndex, row);
            }
        }

        @Override
        public int computeResult(int groupIndex) {
            return delegate.computeResult(groupIndex);
        }
    }
}
