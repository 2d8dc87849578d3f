package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.TimeZone;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.XMLGregorianCalendar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.util.NodeCmp;

/**
 * The order of ORDER BY, MIN and MAX over term ids; unbound comes first. The common cases compare bytes or one cached
 * number per term, and the rest is left to Jena. A dateTime without a time zone is taken to be in UTC.
 */
public final class TermOrder {
    private static final TimeZone UTC = TimeZone.getTimeZone("UTC");
    private static final Kind[] KINDS = Kind.values();

    private enum Kind {
        IRI,
        STRING,
        NUMBER,
        DATE_TIME,
        /** A literal without a value. Jena would still try to compare the values of its list and map datatypes. */
        OPAQUE,
        OTHER
    }

    private static final int BYTES_PER_CACHED_TERM = 48;

    private final TermDictionary dictionary;
    private final ExpressionContext context;
    private final StateRegistry registry;
    private final Int2IntOpenHashMap kindOrdinals = new Int2IntOpenHashMap();
    /** For numbers and dateTimes: a rounded value, which decides the order wherever two of them differ. */
    private final Int2DoubleOpenHashMap magnitudes = new Int2DoubleOpenHashMap();

    private final IntSet utcTerms = new IntOpenHashSet();

    public TermOrder(TermDictionary dictionary, ExpressionContext context, StateRegistry registry) {
        this.dictionary = dictionary;
        this.context = context;
        this.registry = registry;
    }

    public int compareTerms(int first, int second) {
        if (first == second || first == NONE || second == NONE) {
            return Integer.compare(first, second);
        }
        context.getBudget().chargeSteps(1);
        Kind kind = getKind(first);
        int order = kind == getKind(second) ? compareWithinKind(kind, first, second) : 0;
        return order != 0 ? order : NodeValue.compareAlways(context.decodeValue(first), context.decodeValue(second));
    }

    /** Returns true only if both terms are times in UTC and differ, so that {@code <} agrees with this order. */
    public boolean areDistinctUtcTimes(int first, int second) {
        return utcTerms.contains(first) && utcTerms.contains(second) && magnitudes.get(first) != magnitudes.get(second);
    }

    /** Returns the order, or 0 if it cannot be decided without decoding the terms. */
    private int compareWithinKind(Kind kind, int first, int second) {
        return switch (kind) {
            case IRI, STRING -> compareEncodings(first, second);
            case NUMBER, DATE_TIME -> Double.compare(magnitudes.get(first), magnitudes.get(second));
            case OPAQUE ->
                NodeCmp.compareRDFTerms(
                        context.decodeValue(first).asNode(),
                        context.decodeValue(second).asNode());
            case OTHER -> 0;
        };
    }

    /** The byte order of UTF-8 is the code point order that SPARQL prescribes. */
    private int compareEncodings(int first, int second) {
        int firstOffset = dictionary.getOffset(first);
        int secondOffset = dictionary.getOffset(second);
        return Arrays.compareUnsigned(
                dictionary.getArray(first),
                firstOffset,
                firstOffset + dictionary.getLength(first),
                dictionary.getArray(second),
                secondOffset,
                secondOffset + dictionary.getLength(second));
    }

    private Kind getKind(int term) {
        int ordinal = kindOrdinals.getOrDefault(term, -1);
        if (ordinal < 0) {
            ordinal = classifyTerm(term).ordinal();
            kindOrdinals.put(term, ordinal);
            registry.addRetainedBytes(BYTES_PER_CACHED_TERM);
        }
        return KINDS[ordinal];
    }

    private Kind classifyTerm(int term) {
        if (dictionary.isIri(term)) {
            return Kind.IRI;
        }
        OptionalLong epochMillis = UtcDateTimes.findEpochMillis(dictionary.decodeTerm(term));
        if (epochMillis.isPresent()) {
            context.getBudget().chargeSteps(1);
            utcTerms.add(term);
            magnitudes.put(term, (double) epochMillis.getAsLong());
            return Kind.DATE_TIME;
        }
        NodeValue value = context.decodeValue(term);
        if (value.isNumber()) {
            magnitudes.put(term, value.getDouble());
            return Kind.NUMBER;
        }
        if (value.isDateTime()) {
            XMLGregorianCalendar dateTime = value.getDateTime();
            TimeZone zone = dateTime.getTimezone() == DatatypeConstants.FIELD_UNDEFINED ? UTC : null;
            magnitudes.put(term, (double)
                    dateTime.toGregorianCalendar(zone, Locale.ROOT, null).getTimeInMillis());
            return Kind.DATE_TIME;
        }
        if (value.isLiteral() && value instanceof NodeValueNode) {
            return Kind.OPAQUE;
        }
        return value.isString() ? Kind.STRING : Kind.OTHER;
    }
}
