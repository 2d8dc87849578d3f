package io.ltq.engine.evaluation.expression;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** The arithmetic operators, with XPath's extension to dates and durations, and ROUND. */
final class Arithmetic {
    private static final BigDecimal HALF = new BigDecimal("0.5");

    private Arithmetic() {}

    static NodeValue addValues(NodeValue first, NodeValue second) {
        if (first.isString() && second.isString()) {
            return StringFunctions.concatenateStrings(List.of(first, second));
        }
        return second instanceof DurationValue duration
                ? addDuration(first, duration.getMonths(), duration.getSeconds(), duration.getDatatypeURI())
                : XSDFuncOp.numAdd(first, second);
    }

    static NodeValue subtractValues(NodeValue first, NodeValue second) {
        if (first instanceof TemporalValue end
                && second instanceof TemporalValue start
                && (end.getType() == TemporalValue.Type.TIME) == (start.getType() == TemporalValue.Type.TIME)) {
            return DurationValue.ofSeconds(end.computeEpochSeconds().subtract(start.computeEpochSeconds()));
        }
        return second instanceof DurationValue duration
                ? addDuration(
                        first,
                        duration.getMonths().negate(),
                        duration.getSeconds().negate(),
                        duration.getDatatypeURI())
                : XSDFuncOp.numSubtract(first, second);
    }

    static NodeValue multiplyValues(NodeValue first, NodeValue second) {
        return first instanceof DurationValue duration
                ? scaleDuration(duration, amount -> amount.multiply(toDecimal(second)))
                : XSDFuncOp.numMultiply(first, second);
    }

    static NodeValue divideValues(NodeValue first, NodeValue second) {
        if (!(first instanceof DurationValue duration)) {
            return XSDFuncOp.numDivide(first, second);
        }
        if (!(second instanceof DurationValue divisor)) {
            return scaleDuration(duration, amount -> divideDecimals(amount, toDecimal(second)));
        }
        if (duration.getMonths().signum() == 0 && divisor.getMonths().signum() == 0) {
            return NodeValue.makeDecimal(divideDecimals(duration.getSeconds(), divisor.getSeconds()));
        }
        if (duration.getSeconds().signum() == 0 && divisor.getSeconds().signum() == 0) {
            return XSDFuncOp.numDivide(
                    NodeValue.makeInteger(duration.getMonths()), NodeValue.makeInteger(divisor.getMonths()));
        }
        throw new ExprEvalException("a duration in months and one in seconds have no ratio");
    }

    /** Jena rounds a float to an {@code int} and a double to a {@code long}. */
    static NodeValue roundNumber(NodeValue number) {
        if (!number.isNumber() || number.isDecimal()) {
            return XSDFuncOp.round(number);
        }
        double value = number.getDouble();
        double rounded = Math.copySign(value - Math.floor(value) >= 0.5 ? Math.ceil(value) : Math.floor(value), value);
        return number.isFloat() ? NodeValue.makeFloat((float) rounded) : NodeValue.makeDouble(rounded);
    }

    /** Returns the shortest decimal that rounds to {@code number}, which must be finite. */
    static BigDecimal toDecimal(NodeValue number) {
        if (number.isDecimal()) {
            return number.getDecimal();
        }
        return number.isFloat()
                ? new BigDecimal(Float.toString(number.getFloat()))
                : BigDecimal.valueOf(number.getDouble());
    }

    private static NodeValue addDuration(NodeValue first, BigInteger months, BigDecimal seconds, String datatype) {
        if (first instanceof TemporalValue time) {
            return time.addDuration(months, seconds);
        }
        if (first instanceof DurationValue duration) {
            return DurationValue.create(
                    datatype.equals(duration.getDatatypeURI()) ? datatype : DurationValue.DURATION,
                    duration.getMonths().add(months),
                    duration.getSeconds().add(seconds));
        }
        throw new ExprEvalException("a duration can be added only to a date, a time or a duration");
    }

    private static NodeValue scaleDuration(DurationValue duration, UnaryOperator<BigDecimal> scaler) {
        BigDecimal months =
                scaler.apply(new BigDecimal(duration.getMonths())).add(HALF).setScale(0, RoundingMode.FLOOR);
        return DurationValue.create(
                duration.getDatatypeURI(), months.toBigInteger(), scaler.apply(duration.getSeconds()));
    }

    private static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        return XSDFuncOp.numDivide(NodeValue.makeDecimal(dividend), NodeValue.makeDecimal(divisor))
                .getDecimal();
    }
}
