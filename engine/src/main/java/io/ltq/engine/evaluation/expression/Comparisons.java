package io.ltq.engine.evaluation.expression;

import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** The operators {@code =} and {@code <} and their relatives. Each takes time linear in the length of its operands. */
public final class Comparisons {
    /** The order of NaN and any number, for which every operator but {@code !=} is false. */
    private static final int UNORDERED = Expr.CMP_UNEQUAL;

    private Comparisons() {}

    /** Returns whether {@code first < second}, or raises an expression error if they cannot be compared. */
    public static boolean isLess(NodeValue first, NodeValue second) {
        return compareValues(first, second) == Expr.CMP_LESS;
    }

    static boolean isLessOrEqual(NodeValue first, NodeValue second) {
        int order = compareValues(first, second);
        return order == Expr.CMP_LESS || order == Expr.CMP_EQUAL;
    }

    static boolean areEqual(NodeValue first, NodeValue second) {
        if (first instanceof DurationValue left && second instanceof DurationValue right) {
            return left.compareValue(right) == Expr.CMP_EQUAL;
        }
        if (first instanceof TemporalValue left && second instanceof TemporalValue right) {
            return left.getType() == right.getType() && compareValues(first, second) == Expr.CMP_EQUAL;
        }
        return (first.isNumber() && second.isNumber())
                ? compareNumbers(first, second) == Expr.CMP_EQUAL
                : NodeValue.sameValueAs(first, second);
    }

    private static int compareValues(NodeValue first, NodeValue second) {
        int order;
        if (first.isNumber() && second.isNumber()) {
            order = compareNumbers(first, second);
        } else if (first instanceof TemporalValue left && second instanceof TemporalValue right) {
            order = left.getType() == right.getType() ? left.compareValue(right) : Expr.CMP_INDETERMINATE;
        } else if (first instanceof DurationValue left && second instanceof DurationValue right) {
            order = left.compareValue(right);
        } else if ((first.isString() && second.isString())
                || (first.isLangString()
                        && second.isLangString()
                        && first.getLang().equalsIgnoreCase(second.getLang()))) {
            order = compareCodePoints(first.getString(), second.getString());
        } else {
            order = NodeValue.compare(first, second);
        }
        if (order == Expr.CMP_INDETERMINATE) {
            throw new ExprEvalException("the operands have no order");
        }
        return order;
    }

    private static int compareNumbers(NodeValue first, NodeValue second) {
        return switch (XSDFuncOp.classifyNumeric("compare", first, second)) {
            case OP_FLOAT -> compareDoubles(first.getFloat(), second.getFloat());
            case OP_DOUBLE -> compareDoubles(first.getDouble(), second.getDouble());
            default -> XSDFuncOp.compareNumeric(first, second);
        };
    }

    private static int compareDoubles(double first, double second) {
        if (Double.isNaN(first) || Double.isNaN(second)) {
            return UNORDERED;
        }
        return first == second ? Expr.CMP_EQUAL : Double.compare(first, second);
    }

    private static int compareCodePoints(String first, String second) {
        for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
            if (first.charAt(index) != second.charAt(index)) {
                return Integer.compare(first.codePointAt(index), second.codePointAt(index));
            }
        }
        return Integer.compare(first.length(), second.length());
    }
}
