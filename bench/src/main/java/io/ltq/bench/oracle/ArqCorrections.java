package io.ltq.bench.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.XMLGregorianCalendar;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.ValueSpace;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.apache.jena.sparql.function.CastXSD;

/** Replaces the comparisons and common functions in which ARQ deviates from SPARQL 1.1. */
public final class ArqCorrections {
    private ArqCorrections() {}

    public static Op correctExpressions(Op algebra) {
        return Transformer.transform(new TransformCopy(), new Replacer(), algebra);
    }

    /** Orders as ARQ does, except that equal values tie, and that a time without a zone is in UTC. */
    static int compareSortKeys(NodeValue left, NodeValue right) {
        if (left.isString() && right.isString()) {
            return compareStrings(left, right);
        }
        if (left.hasDateTime() && left.getValueSpace() == right.getValueSpace()) {
            int order = XSDFuncOp.compareDateTimeFO(left, right);
            if (order != Expr.CMP_INDETERMINATE) {
                return order;
            }
        }
        boolean hasValues =
                left.getValueSpace() != ValueSpace.VSPACE_UNKNOWN && left.getValueSpace() == right.getValueSpace();
        try {
            if (hasValues && NodeValue.sameValueAs(normalizeOperand(left), normalizeOperand(right))) {
                return 0;
            }
        } catch (ExprEvalException exception) {
            // XML Schema cannot compare the two.
        }
        return NodeValue.compareAlways(left, right);
    }

    private static NodeValue compareOperands(ExprFunction2 operator, NodeValue left, NodeValue right) {
        if (left.isNumber()
                && right.isNumber()
                && (Double.isNaN(left.getDouble()) || Double.isNaN(right.getDouble()))) {
            return NodeValue.booleanReturn(operator.getOpName().equals("!="));
        }
        if (left.isDate() && right.isDate()) {
            // ARQ compares dates in different time zones as if both began at the same hour.
            return operator.eval(
                    CastXSD.cast(left, XSDDatatype.XSDdateTime), CastXSD.cast(right, XSDDatatype.XSDdateTime));
        }
        return left.isString() && right.isString()
                ? operator.eval(NodeValue.makeInteger(compareStrings(left, right)), NodeValue.nvZERO)
                : operator.eval(normalizeOperand(left), normalizeOperand(right));
    }

    private static int compareStrings(NodeValue left, NodeValue right) {
        return Arrays.compare(
                left.getString().codePoints().toArray(),
                right.getString().codePoints().toArray());
    }

    private static NodeValue normalizeOperand(NodeValue value) {
        if (value.isDateTime()) {
            XMLGregorianCalendar time = value.getDateTime();
            if (time.getTimezone() == DatatypeConstants.FIELD_UNDEFINED) {
                time.setTimezone(0);
            }
            return NodeValue.makeDateTime(time);
        }
        return value.isNumber() && !value.isDecimal() && value.getDouble() == 0 ? NodeValue.nvZERO : value;
    }

    private static NodeValue takeSubstring(ExprFunction call, List<NodeValue> arguments) {
        NodeValue whole = XSDFuncOp.substring(arguments.get(0), NodeValue.nvONE);
        double start = Math.floor(arguments.get(1).getDouble() + 0.5);
        double end = call.numArgs() > 2 ? start + Math.floor(arguments.get(2).getDouble() + 0.5) : Double.MAX_VALUE;
        int[] codePoints = whole.getString().codePoints().toArray();
        StringBuilder text = new StringBuilder();
        for (int position = 1; position <= codePoints.length; position++) {
            if (position >= start && position < end) {
                text.appendCodePoint(codePoints[position - 1]);
            }
        }
        return NodeValue.makeNode(
                NodeFactory.createLiteralLang(text.toString(), whole.asNode().getLiteralLanguage()));
    }

    @FunctionalInterface
    private interface Implementation {
        NodeValue computeValue(List<NodeValue> arguments);
    }

    private static final class Replacer extends ExprTransformCopy {
        @Override
        public Expr transform(ExprFunction1 call, Expr argument) {
            ExprList arguments = new ExprList(argument);
            return switch (getName(call)) {
                case "year", "month", "day", "hours", "minutes" ->
                    new CorrectedCall(
                            call,
                            arguments,
                            values -> NodeValue.makeInteger(
                                    call.eval(values.get(0)).getInteger()));
                case "seconds" ->
                    new CorrectedCall(
                            call,
                            arguments,
                            values -> NodeValue.makeDecimal(
                                    call.eval(values.get(0)).getDecimal()));
                case "str" ->
                    new CorrectedCall(call, arguments, values -> {
                        if (values.get(0).isBlank()) {
                            throw new ExprEvalException("STR is not defined for a blank node");
                        }
                        return call.eval(values.get(0));
                    });
                default -> super.transform(call, argument);
            };
        }

        @Override
        public Expr transform(ExprFunction2 call, Expr left, Expr right) {
            return List.of("eq", "ne", "lt", "le", "gt", "ge").contains(getName(call))
                    ? new CorrectedCall(
                            call,
                            new ExprList(List.of(left, right)),
                            values -> compareOperands(call, values.get(0), values.get(1)))
                    : super.transform(call, left, right);
        }

        @Override
        public Expr transform(ExprFunctionN call, ExprList arguments) {
            if (call instanceof E_OneOfBase) {
                Expr disjunction = NodeValue.FALSE;
                for (Expr member : arguments.tail(1)) {
                    disjunction = new E_LogicalOr(
                            disjunction, transform(new E_Equals(arguments.get(0), member), arguments.get(0), member));
                }
                Expr test = arguments.size() == 1 ? new E_OneOf(arguments.get(0), new ExprList()) : disjunction;
                return call instanceof E_NotOneOf ? new E_LogicalNot(test) : test;
            }
            return getName(call).equals("substr")
                    ? new CorrectedCall(call, arguments, values -> takeSubstring(call, values))
                    : super.transform(call, arguments);
        }

        private static String getName(ExprFunction call) {
            return call.getFunctionSymbol().getSymbol().toLowerCase(Locale.ROOT);
        }
    }

    private static final class CorrectedCall extends ExprFunctionN {
        private final ExprFunction original;
        private final Implementation implementation;

        CorrectedCall(ExprFunction original, ExprList arguments, Implementation implementation) {
            super("corrected-" + original.getFunctionSymbol().getSymbol(), arguments);
            this.original = original;
            this.implementation = implementation;
        }

        @Override
        public NodeValue eval(List<NodeValue> arguments) {
            return implementation.computeValue(arguments);
        }

        @Override
        public Expr copy(ExprList arguments) {
            return new CorrectedCall(original, arguments, implementation);
        }
    }
}
