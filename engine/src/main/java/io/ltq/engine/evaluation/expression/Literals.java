package io.ltq.engine.evaluation.expression;

import io.ltq.engine.rdf.TermEncoding;
import java.util.Objects;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.jspecify.annotations.Nullable;

/** Gives terms their values. A term without one is a {@link NodeValueNode}, which equals only itself. */
final class Literals {
    private Literals() {}

    static NodeValue toValue(Node node) {
        if (!node.isLiteral()) {
            return new NodeValueNode(node);
        }
        String datatype = node.getLiteralDatatypeURI();
        if (TemporalValue.isTemporalDatatype(datatype) || DurationValue.isDurationDatatype(datatype)) {
            return Objects.requireNonNullElseGet(parseTimeOrDuration(node), () -> new NodeValueNode(node));
        }
        if (node.getLiteralDatatype().getClass() == BaseDatatype.class) {
            return new NodeValueNode(node);
        }
        try {
            return NodeValue.makeNode(node);
        } catch (IllegalArgumentException e) {
            return new NodeValueNode(node);
        }
    }

    /** Returns the value of a date or a duration, or raises an expression error if it has none. */
    static NodeValue parseValue(String lexicalForm, String datatype) {
        NodeValue value = parseTimeOrDuration(TermEncoding.createTypedLiteral(lexicalForm, datatype));
        if (value == null) {
            throw new ExprEvalException("the lexical form is not valid for <" + datatype + ">");
        }
        return value;
    }

    /** Returns the effective boolean value, which is false for an ill-formed boolean or number. */
    static boolean toBoolean(NodeValue value) {
        Node node = value instanceof NodeValueNode ? value.asNode() : Node.ANY;
        boolean isIllFormed = node.isLiteral()
                && (XSDFuncOp.isNumeric(node) || node.getLiteralDatatype().equals(XSDDatatype.XSDboolean));
        return !isIllFormed && XSDFuncOp.effectiveBooleanValue(value);
    }

    private static @Nullable NodeValue parseTimeOrDuration(Node literal) {
        if (literal.getLiteralLexicalForm().length() > TermEncoding.MAX_VALUE_LENGTH) {
            return null;
        }
        NodeValue time = TemporalValue.parseLiteral(literal);
        return time != null ? time : DurationValue.parseLiteral(literal);
    }
}
