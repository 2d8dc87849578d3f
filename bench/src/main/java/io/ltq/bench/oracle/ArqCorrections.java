package io.ltq.bench.oracle;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.List;
import java.util.Locale;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.XMLGregorianCalendar;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_If;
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
import org.apache.jena.sparql.expr.ExprFunction3;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.ValueSpace;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.apache.jena.sparql.function.CastXSD;
import org.apache.jena.sparql.function.FunctionEnvBase;

/** Replaces the operators and functions in which ARQ deviates from SPARQL 1.1. */
public final class ArqCorrections {
    private ArqCorrections() {}

    public static Op correctExpressions(Op algebra) {
        return Transformer.transform(new TransformCopy(), new Replacer(), algebra);
    }

    /** Orders as ARQ does, except that equal values tie, and that a time without a zone is in UTC. */
    static int compareSortKeys(NodeValue left, NodeValue right) {
        if (left.isString() && right.isString()) {
            return XPathStrings.compareStrings(left, right);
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
        if (left.isDuration() && right.isDuration() && operator.getOpName().matches("[<>]=?")) {
            return operator.eval(NodeValue.makeInteger(XPathTimes.compareDurations(left, right)), NodeValue.nvZERO);
        }
        if (left.isDate() && right.isDate()) {
            // ARQ compares dates in different time zones as if both began at the same hour.
            return operator.eval(
                    CastXSD.cast(left, XSDDatatype.XSDdateTime), CastXSD.cast(right, XSDDatatype.XSDdateTime));
        }
        return left.isString() && right.isString()
                ? operator.eval(NodeValue.makeInteger(XPathStrings.compareStrings(left, right)), NodeValue.nvZERO)
                : operator.eval(normalizeOperand(left), normalizeOperand(right));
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

    private static BigDecimal computeField(ExprFunction1 call, NodeValue value) {
        if (!XPathTimes.isTemporal(value)) {
            throw new ExprEvalException("expected a date, a time or a duration, got " + value);
        }
        BigDecimal field = call.eval(XPathTimes.normalizeValue(value)).getDecimal();
        return value.isDuration() && value.getDuration().getSign() < 0
                ? field.abs().negate()
                : field;
    }

    private static NodeValue roundNumber(NodeValue number) {
        if (!number.isNumber() || number.isDecimal()) {
            return XSDFuncOp.round(number);
        }
        double value = number.getDouble();
        // Larger values are integers already.
        double rounded = Math.abs(value) < 0x1p52 ? Math.copySign((double) Math.round(value), value) : value;
        return number.isFloat() ? NodeValue.makeFloat((float) rounded) : NodeValue.makeDouble(rounded);
    }

    /** Returns {@code operand} such that an ill-formed boolean or number has the effective boolean value false. */
    private static Expr toCondition(ExprFunction call, Expr operand) {
        return new CorrectedCall(call, new ExprList(operand), values -> {
            NodeValue value = values.get(0);
            boolean isIllFormed = value.isLiteral()
                    && !value.isNumber()
                    && !value.isBoolean()
                    && (XSDFuncOp.isNumeric(value.asNode())
                            || value.getDatatypeURI().equals(XSDDatatype.XSDboolean.getURI()));
            return isIllFormed ? NodeValue.FALSE : value;
        });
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
                                    computeField(call, values.get(0)).toBigInteger()));
                case "seconds" ->
                    new CorrectedCall(
                            call, arguments, values -> NodeValue.makeDecimal(computeField(call, values.get(0))));
                case "str", "iri", "uri" ->
                    new CorrectedCall(call, arguments, values -> {
                        if (values.get(0).isBlank()) {
                            throw new ExprEvalException(getName(call) + " is not defined for a blank node");
                        }
                        return call.copy(values.get(0)).eval(BindingFactory.empty(), new FunctionEnvBase());
                    });
                case "round" -> new CorrectedCall(call, arguments, values -> roundNumber(values.get(0)));
                case "encode_for_uri" ->
                    new CorrectedCall(call, arguments, values -> XPathStrings.encodeForUri(values.get(0)));
                case "not" -> call.copy(toCondition(call, argument));
                default -> super.transform(call, argument);
            };
        }

        @Override
        public Expr transform(ExprFunction2 call, Expr left, Expr right) {
            ExprList arguments = new ExprList(List.of(left, right));
            return switch (getName(call)) {
                case "eq", "ne", "lt", "le", "gt", "ge" ->
                    new CorrectedCall(call, arguments, values -> compareOperands(call, values.get(0), values.get(1)));
                case "add", "subtract", "multiply", "divide" ->
                    new CorrectedCall(
                            call,
                            arguments,
                            values -> XPathTimes.isTemporal(values.get(0))
                                    ? XPathTimes.applyOperator(call.getOpName(), values.get(0), values.get(1))
                                    : call.eval(values.get(0), values.get(1)));
                case "langmatches" ->
                    new CorrectedCall(
                            call, arguments, values -> XPathStrings.matchLanguage(values.get(0), values.get(1)));
                case "strlang" ->
                    new CorrectedCall(
                            call, arguments, values -> XPathStrings.createTaggedLiteral(values.get(0), values.get(1)));
                case "and", "or" -> call.copy(toCondition(call, left), toCondition(call, right));
                default -> super.transform(call, left, right);
            };
        }

        @Override
        public Expr transform(ExprFunction3 call, Expr first, Expr second, Expr third) {
            return super.transform(call, call instanceof E_If ? toCondition(call, first) : first, second, third);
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
            if (call instanceof E_Function function
                    && arguments.size() == 1
                    && TypeMapper.getInstance().getTypeByName(function.getFunctionIRI())
                            instanceof XSDDatatype target) {
                return new CorrectedCall(call, arguments, values -> XPathCasts.castValue(values.get(0), target));
            }
            return switch (getName(call)) {
                case "substr" -> new CorrectedCall(call, arguments, XPathStrings::takeSubstring);
                case "replace" -> new CorrectedCall(call, arguments, XPathStrings::replaceMatches);
                default -> super.transform(call, arguments);
            };
        }

        private static String getName(ExprFunction call) {
            return call.getFunctionSymbol().getSymbol().toLowerCase(Locale.ROOT);
        }
    }

    private static final class CorrectedCall extends ExprFunctionN {
        private final ExprFunction original;
        private final Implementation implementation;

        CorrectedCall(ExprFunction original, ExprList arguments, Implementation implementation) {
            super(
                    "corrected-"
                            + (original instanceof E_Function function
                                    ? function.getFunctionIRI()
                                    : original.getFunctionSymbol().getSymbol()),
                    arguments);
            this.original = original;
            this.implementation = implementation;
        }

        @Override
        public NodeValue eval(List<NodeValue> arguments) {
            try {
                return implementation.computeValue(arguments);
            } catch (ArithmeticException | DateTimeException | IllegalArgumentException exception) {
                throw new ExprEvalException(
                        "invalid argument of " + getFunctionSymbol().getSymbol(), exception);
            }
        }

        @Override
        public Expr copy(ExprList arguments) {
            return new CorrectedCall(original, arguments, implementation);
        }
    }
}
