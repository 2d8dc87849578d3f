package io.ltq.engine.evaluation.expression;

import java.math.BigDecimal;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;

/** The functions that return a part of a date, a time or a duration. */
final class TemporalFunctions {
    /** The parts, in the order in which the values list them. */
    enum Field {
        YEAR,
        MONTH,
        DAY,
        HOURS,
        MINUTES,
        SECONDS
    }

    private TemporalFunctions() {}

    static NodeValue getField(NodeValue value, Field field) {
        BigDecimal number = value instanceof DurationValue duration
                ? duration.listFields()[field.ordinal()]
                : requireTime(value).listFields()[field.ordinal()];
        if (number == null) {
            throw new ExprEvalException("<" + value.getDatatypeURI() + "> has no field " + field);
        }
        return field == Field.SECONDS ? NodeValue.makeDecimal(number) : NodeValue.makeInteger(number.toBigInteger());
    }

    /** Implements TZ. */
    static NodeValue getZone(NodeValue value) {
        return NodeValue.makeString(requireTime(value).getZone());
    }

    /** Implements TIMEZONE. */
    static NodeValue getZoneOffset(NodeValue value) {
        TemporalValue time = requireTime(value);
        if (time.getZone().isEmpty()) {
            throw new ExprEvalException("the argument of TIMEZONE has no time zone");
        }
        return DurationValue.ofSeconds(BigDecimal.valueOf(time.getZoneOffsetSeconds()));
    }

    private static TemporalValue requireTime(NodeValue value) {
        if (value instanceof TemporalValue time) {
            return time;
        }
        throw new ExprEvalException("the argument must be a date or a time");
    }
}
