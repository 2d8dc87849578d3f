package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.evaluation.expression.UtcDateTimes.NO_TIME;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TermEncoding;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.math.BigDecimal;
import java.util.Arrays;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;

/**
 * The order of ORDER BY, MIN and MAX over term ids; unbound comes first. It is total, and agrees with {@code <} wherever
 * that is true. The common cases compare bytes or one cached number per term. A time without a zone is in UTC.
 */
public final class TermOrder {
    // The kinds of terms, in ascending order.
    private static final int BLANK_NODE = 0;
    private static final int IRI = 1;
    private static final int STRING = 2;
    private static final int TAGGED_STRING = 3;
    private static final int NUMBER = 4;
    private static final int BOOLEAN = 5;
    private static final int FIRST_TEMPORAL_TYPE = 6;
    private static final int DATE_TIME = FIRST_TEMPORAL_TYPE + TemporalValue.Type.DATE_TIME.ordinal();
    private static final int DURATION = FIRST_TEMPORAL_TYPE + TemporalValue.Type.values().length;
    private static final int NO_VALUE = DURATION + 1;

    private static final int BYTES_PER_CACHED_TERM = 64;
    private static final int BYTES_PER_STEP = 4_096;

    private final TermDictionary dictionary;
    private final ExpressionContext context;
    private final StateRegistry registry;
    private final Int2IntOpenHashMap kinds = new Int2IntOpenHashMap();

    /** For the kinds from NUMBER to DURATION: a rounded value, which decides the order wherever two of them differ. */
    private final Int2DoubleOpenHashMap magnitudes = new Int2DoubleOpenHashMap();

    /** The number of bytes of a term's encoding before its language tag or datatype. */
    private final Int2IntOpenHashMap lexicalLengths = new Int2IntOpenHashMap();

    /** The classified {@link UtcDateTimes}, which are in neither {@link #kinds} nor {@link #magnitudes}. */
    private final Int2LongOpenHashMap epochMillisByTerm = new Int2LongOpenHashMap();

    public TermOrder(TermDictionary dictionary, ExpressionContext context, StateRegistry registry) {
        this.dictionary = dictionary;
        this.context = context;
        this.registry = registry;
        epochMillisByTerm.defaultReturnValue(NO_TIME);
    }

    /** Orders by value, and equal values by spelling, so that only the same term ties. */
    public int compareTerms(int first, int second) {
        int order = compareValues(first, second);
        return order != 0 ? order : compareSpellings(first, second);
    }

    /** Returns 0 for equal values, such as 1 and 1.0. */
    public int compareValues(int first, int second) {
        if (first == second || first == NONE || second == NONE) {
            return Integer.compare(first, second);
        }
        context.getBudget().chargeSteps(1);
        long firstMillis = epochMillisByTerm.get(first);
        long secondMillis = firstMillis == NO_TIME ? NO_TIME : epochMillisByTerm.get(second);
        if (secondMillis != NO_TIME) {
            return Long.compare(firstMillis, secondMillis);
        }
        int kind = getKind(first);
        int order = Integer.compare(kind, getKind(second));
        return order != 0 ? order : compareWithinKind(kind, first, second);
    }

    /** Orders terms of equal value by lexical form, then by datatype. */
    public int compareSpellings(int first, int second) {
        if (first == second) {
            return 0;
        }
        int order = compareLexicalForms(first, second);
        return order != 0 ? order : compareSuffixes(first, second);
    }

    /** Returns whether {@code term} is a dateTime. Those are adjacent in this order, and {@code <} agrees with it on them. */
    public boolean isDateTime(int term) {
        return getKind(term) == DATE_TIME;
    }

    private int compareWithinKind(int kind, int first, int second) {
        if (kind == TAGGED_STRING) {
            int order = compareSuffixes(first, second);
            return order != 0 ? order : compareLexicalForms(first, second);
        }
        if (kind == NO_VALUE) {
            return compareSpellings(first, second);
        }
        if (kind < NUMBER) {
            return compareLexicalForms(first, second);
        }
        int order = Double.compare(getMagnitude(first), getMagnitude(second));
        return order != 0 ? order : compareExactly(context.decodeValue(first), context.decodeValue(second));
    }

    /** Requires values of one kind and magnitude. */
    private static int compareExactly(NodeValue first, NodeValue second) {
        if (!isFinite(first) || !isFinite(second)) {
            return Boolean.compare(isFinite(second), isFinite(first)) * (first.getDouble() < 0 ? -1 : 1);
        }
        int order = computeMagnitude(first).compareTo(computeMagnitude(second));
        return order == 0 && first instanceof DurationValue left && second instanceof DurationValue right
                ? left.getMonths().compareTo(right.getMonths())
                : order;
    }

    private static boolean isFinite(NodeValue value) {
        return !value.isNumber() || value.isDecimal() || Double.isFinite(value.getDouble());
    }

    /** A double counts as the shortest decimal that rounds to it, so 0.1e0 ties with 0.1. */
    private static BigDecimal computeMagnitude(NodeValue value) {
        if (value instanceof TemporalValue time) {
            return time.computeEpochSeconds();
        }
        if (value instanceof DurationValue duration) {
            return duration.computeMagnitude();
        }
        if (value.isBoolean()) {
            return value.getBoolean() ? BigDecimal.ONE : BigDecimal.ZERO;
        }
        return value.isDecimal() ? value.getDecimal() : BigDecimal.valueOf(value.getDouble());
    }

    private int compareLexicalForms(int first, int second) {
        return compareBytes(first, 0, getLexicalLength(first), second, 0, getLexicalLength(second));
    }

    private int compareSuffixes(int first, int second) {
        return compareBytes(
                first,
                getLexicalLength(first),
                dictionary.getLength(first),
                second,
                getLexicalLength(second),
                dictionary.getLength(second));
    }

    /** The byte order of UTF-8 is the code point order that SPARQL prescribes. */
    private int compareBytes(int first, int firstStart, int firstEnd, int second, int secondStart, int secondEnd) {
        int firstOffset = dictionary.getOffset(first);
        int secondOffset = dictionary.getOffset(second);
        context.getBudget().chargeSteps(Math.min(firstEnd - firstStart, secondEnd - secondStart) / BYTES_PER_STEP);
        return Arrays.compareUnsigned(
                dictionary.getArray(first),
                firstOffset + firstStart,
                firstOffset + firstEnd,
                dictionary.getArray(second),
                secondOffset + secondStart,
                secondOffset + secondEnd);
    }

    private int getLexicalLength(int term) {
        if (!dictionary.isLiteral(term)) {
            return dictionary.getLength(term);
        }
        return lexicalLengths.computeIfAbsent(
                term,
                (int literal) -> TermEncoding.findLexicalEnd(
                                dictionary.getArray(literal),
                                dictionary.getOffset(literal),
                                dictionary.getLength(literal))
                        - dictionary.getOffset(literal));
    }

    private double getMagnitude(int term) {
        long epochMillis = epochMillisByTerm.get(term);
        return epochMillis == NO_TIME ? magnitudes.get(term) : epochMillis / 1e3;
    }

    private int getKind(int term) {
        int kind = epochMillisByTerm.containsKey(term) ? DATE_TIME : kinds.getOrDefault(term, -1);
        if (kind >= 0) {
            return kind;
        }
        registry.addRetainedBytes(BYTES_PER_CACHED_TERM);
        long epochMillis = UtcDateTimes.findEpochMillis(dictionary, term);
        if (epochMillis != NO_TIME) {
            context.getBudget().chargeSteps(1);
            epochMillisByTerm.put(term, epochMillis);
            return DATE_TIME;
        }
        kind = classifyTerm(term);
        kinds.put(term, kind);
        return kind;
    }

    private int classifyTerm(int term) {
        if (!dictionary.isLiteral(term)) {
            return dictionary.isIri(term) ? IRI : BLANK_NODE;
        }
        NodeValue value = context.decodeValue(term);
        if (value.isNumber()) {
            // The sum turns a negative zero into a positive one.
            magnitudes.put(term, value.getDouble() + 0.0);
            return NUMBER;
        }
        if (value.isString() || value.isLangString()) {
            return value.isString() ? STRING : TAGGED_STRING;
        }
        if (value instanceof NodeValueNode) {
            return NO_VALUE;
        }
        magnitudes.put(term, computeMagnitude(value).doubleValue());
        if (value instanceof TemporalValue time) {
            return FIRST_TEMPORAL_TYPE + time.getType().ordinal();
        }
        return value.isBoolean() ? BOOLEAN : DURATION;
    }
}
