package io.ltq.engine.evaluation.expression;

import java.math.BigDecimal;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.apache.jena.sparql.function.CastXSD;

/** The XSD constructor functions. */
final class Casts {
    private Casts() {}

    static NodeValue castValue(NodeValue value, XSDDatatype target) {
        if (target.equals(XSDDatatype.XSDstring)) {
            return castToString(value);
        }
        String datatype = target.getURI();
        if (value instanceof TemporalValue time && TemporalValue.isTemporalDatatype(datatype)) {
            return time.castTo(datatype);
        }
        if (value instanceof DurationValue duration && DurationValue.isDurationDatatype(datatype)) {
            return duration.castTo(datatype);
        }
        ValueLimits.checkValueLength(value.asString());
        NodeValue operand =
                value.isString() ? NodeValue.makeString(value.getString().trim()) : value;
        if (TemporalValue.isTemporalDatatype(datatype) || DurationValue.isDurationDatatype(datatype)) {
            return Literals.parseValue(StringFunctions.getSimpleString(operand), datatype);
        }
        boolean isToBoolean = target.equals(XSDDatatype.XSDboolean);
        if (!operand.isString() && (isToBoolean || XSDFuncOp.isNumericDatatype(target))) {
            if (!operand.isNumber() && !operand.isBoolean()) {
                throw new ExprEvalException("only a string, a number or a boolean can be cast to <" + datatype + ">");
            }
            if (isToBoolean) {
                return NodeValue.booleanReturn(Literals.toBoolean(operand));
            }
            if (target.equals(XSDDatatype.XSDdouble) && operand.isFloat() && !operand.isDecimal()) {
                return NodeValue.makeDouble(operand.getDouble());
            }
        }
        NodeValue result = CastXSD.cast(operand, target);
        // Joins compare terms, so "07" must not survive as an integer.
        return result.isInteger() ? NodeValue.makeNode(result.getInteger().toString(), target) : result;
    }

    private static NodeValue castToString(NodeValue value) {
        if (value.isBoolean()) {
            return NodeValue.makeString(Boolean.toString(value.getBoolean()));
        }
        if (value instanceof TemporalValue time) {
            return NodeValue.makeString(time.formatCanonically());
        }
        if (value instanceof DurationValue duration) {
            return StringFunctions.toLexicalForm(duration.castTo(duration.getDatatypeURI()));
        }
        return value.isNumber() ? NodeValue.makeString(formatNumber(value)) : StringFunctions.toLexicalForm(value);
    }

    /** Writes a number as XPath does: without an exponent if it is a decimal or has a magnitude in [1e-6, 1e6). */
    private static String formatNumber(NodeValue number) {
        double value = number.getDouble();
        if (!number.isDecimal() && (!Double.isFinite(value) || value == 0)) {
            return Double.toString(value).replace("Infinity", "INF").replace(".0", "");
        }
        BigDecimal decimal = Arithmetic.toDecimal(number).stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (number.isDecimal() || (exponent >= -6 && exponent < 6)) {
            return decimal.toPlainString();
        }
        BigDecimal mantissa = decimal.movePointLeft(exponent);
        return mantissa.setScale(Math.max(1, mantissa.scale())).toPlainString() + "E" + exponent;
    }
}
