package io.ltq.bench.oracle;

import java.math.BigDecimal;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.apache.jena.sparql.function.CastXSD;

/** The XSD constructor functions, by XPath's table of casts. */
final class XPathCasts {
    private XPathCasts() {}

    static NodeValue castValue(NodeValue value, XSDDatatype target) {
        if (value.isBlank()) {
            throw new ExprEvalException("a blank node cannot be cast");
        }
        if (target.equals(XSDDatatype.XSDstring)) {
            return NodeValue.makeString(formatValue(value));
        }
        boolean isToDuration = target.getURI().endsWith("uration");
        if (isToDuration || XSDFuncOp.isTemporalDatatype(target)) {
            if (value.isString()) {
                return parseLiteral(value.getString().trim(), target);
            }
            if (isToDuration ? !value.isDuration() : !value.hasDateTime()) {
                throw new ExprEvalException("cannot cast " + value + " to " + target.getURI());
            }
            return !isToDuration && target.getURI().equals(value.getDatatypeURI())
                    ? value
                    : XPathTimes.castValue(value, target);
        }
        boolean isToBoolean = target.equals(XSDDatatype.XSDboolean);
        if ((isToBoolean || XSDFuncOp.isNumericDatatype(target))
                && !value.isString()
                && !value.isNumber()
                && !value.isBoolean()) {
            throw new ExprEvalException("cannot cast " + value + " to " + target.getURI());
        }
        if (isToBoolean && !value.isString()) {
            return NodeValue.booleanReturn(
                    value.isBoolean() ? value.getBoolean() : XSDFuncOp.effectiveBooleanValue(value));
        }
        if (target.equals(XSDDatatype.XSDdouble) && value.isFloat() && !value.isDecimal()) {
            return NodeValue.makeDouble(value.getFloat());
        }
        NodeValue result = CastXSD.cast(
                value.isString() ? NodeValue.makeString(value.getString().trim()) : value, target);
        return result.isInteger() ? NodeValue.makeNode(result.getInteger().toString(), target) : result;
    }

    static NodeValue parseLiteral(String lexicalForm, RDFDatatype datatype) {
        if (!datatype.isValid(lexicalForm)) {
            throw new ExprEvalException(lexicalForm + " is no " + datatype.getURI());
        }
        return NodeValue.makeNode(lexicalForm, datatype);
    }

    /** Returns the shortest decimal that rounds to the finite {@code number}. */
    static BigDecimal toDecimal(NodeValue number) {
        return number.isDecimal() ? number.getDecimal() : new BigDecimal(formatFloatingPoint(number));
    }

    private static String formatValue(NodeValue value) {
        if (value.isBoolean()) {
            return String.valueOf(value.getBoolean());
        }
        if (XPathTimes.isTemporal(value)) {
            return XPathTimes.normalizeValue(value).asString().replaceFirst("[+-]00:00$", "Z");
        }
        if (!value.isNumber()) {
            return value.asString();
        }
        double magnitude = Math.abs(value.getDouble());
        if (value.isDecimal() || (magnitude >= 1e-6 && magnitude < 1e6)) {
            return XPathTimes.formatDecimal(toDecimal(value));
        }
        if (magnitude == 0 || !Double.isFinite(magnitude)) {
            return formatFloatingPoint(value).replace("0.0", "0").replace("Infinity", "INF");
        }
        BigDecimal decimal = toDecimal(value);
        int exponent = decimal.precision() - decimal.scale() - 1;
        String mantissa = XPathTimes.formatDecimal(decimal.scaleByPowerOfTen(-exponent));
        return mantissa + (mantissa.contains(".") ? "E" : ".0E") + exponent;
    }

    private static String formatFloatingPoint(NodeValue number) {
        return number.isFloat() ? Float.toString(number.getFloat()) : Double.toString(number.getDouble());
    }
}
