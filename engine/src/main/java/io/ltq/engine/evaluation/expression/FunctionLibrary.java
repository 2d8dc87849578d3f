package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.rdf.TermEncoding;
import java.util.List;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.query.ARQ;
import org.apache.jena.sparql.expr.E_BNode;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_Now;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.E_Regex;
import org.apache.jena.sparql.expr.E_StrAfter;
import org.apache.jena.sparql.expr.E_StrBefore;
import org.apache.jena.sparql.expr.E_StrConcat;
import org.apache.jena.sparql.expr.E_StrContains;
import org.apache.jena.sparql.expr.E_StrDatatype;
import org.apache.jena.sparql.expr.E_StrEncodeForURI;
import org.apache.jena.sparql.expr.E_StrReplace;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;
import org.apache.jena.sparql.function.FunctionRegistry;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;

/** Chooses the implementation of each function: Jena's, or a replacement where Jena's is unbounded or keeps state. */
final class FunctionLibrary {
    private FunctionLibrary() {}

    /**
     * Returns a call of the same function as {@code call} with the given arguments.
     *
     * @throws LtqException if the function is an extension other than an XSD cast
     */
    static Expr createCall(ExprFunction call, List<Expr> arguments) {
        if (call instanceof E_Function extension) {
            return createCast(extension.getFunctionIRI(), arguments);
        }
        if (call instanceof E_OneOfBase test && test.getRHS().getList().stream().allMatch(Expr::isConstant)) {
            return createMembershipTest(test, arguments.get(0));
        }
        ContextFunction.Implementation replacement = findReplacement(call);
        return replacement == null
                ? ExpressionTrees.copyCall(call, arguments)
                : new ContextFunction(new ExprList(arguments), replacement);
    }

    private static ContextFunction.@Nullable Implementation findReplacement(ExprFunction call) {
        if (call instanceof E_Regex) {
            return new RegexFunctions()::matchText;
        }
        if (call instanceof E_StrReplace) {
            return new RegexFunctions()::replaceText;
        }
        if (call instanceof E_StrContains || call instanceof E_StrBefore || call instanceof E_StrAfter) {
            return (arguments, context) -> searchText((ExprFunction2) call, arguments, context);
        }
        if (call instanceof E_StrConcat) {
            return (arguments, context) -> concatenateStrings(arguments);
        }
        if (call instanceof E_StrEncodeForURI) {
            return (arguments, context) -> encodeForUri(arguments.get(0));
        }
        if (call instanceof E_StrDatatype) {
            return (arguments, context) -> createTypedLiteral(arguments.get(0), arguments.get(1));
        }
        if (call instanceof E_BNode.BNode1) {
            return (arguments, context) -> context.createBlankNode(getSimpleString(arguments.get(0)));
        }
        return call instanceof E_Now ? (arguments, context) -> context.getNow() : null;
    }

    private static Expr createMembershipTest(E_OneOfBase test, Expr operand) {
        ConstantList constants = new ConstantList(
                test.getRHS().getList().stream().map(Expr::getConstant).toList());
        boolean isNegated = test instanceof E_NotOneOf;
        return new ContextFunction(
                new ExprList(operand),
                (values, context) ->
                        NodeValue.booleanReturn(constants.containsValue(values.get(0), context) != isNegated));
    }

    private static Expr createCast(String iri, List<Expr> arguments) {
        if (!iri.startsWith(XSD.NS) || !FunctionRegistry.get().isRegistered(iri)) {
            throw new LtqException(
                    ErrorCode.UNSUPPORTED_QUERY,
                    "function <" + iri + "> is not supported; use the SPARQL 1.1 built-in functions and XSD casts");
        }
        if (arguments.size() != 1) {
            throw new LtqException(
                    ErrorCode.INVALID_QUERY, "cast <" + iri + "> takes 1 argument, got " + arguments.size());
        }
        Expr operand = iri.equals(XSDDatatype.XSDstring.getURI())
                ? arguments.get(0)
                : new ContextFunction(new ExprList(arguments), (values, context) -> prepareCastOperand(values.get(0)));
        E_Function cast = new E_Function(iri, new ExprList(operand));
        cast.buildFunction(ARQ.getContext());
        return cast;
    }

    private static NodeValue prepareCastOperand(NodeValue operand) {
        if (operand.isBoolean()) {
            // A cast yields the canonical form, but Jena would keep "0" and "1".
            return NodeValue.booleanReturn(operand.getBoolean());
        }
        if (operand.asString().length() > TermEncoding.MAX_VALUE_LENGTH) {
            throw new ExprEvalException(
                    "a cast operand has more than " + TermEncoding.MAX_VALUE_LENGTH + " characters");
        }
        return operand;
    }

    /** Charges for the worst case of the JDK's substring search, which compares about 16 characters at a time. */
    private static NodeValue searchText(ExprFunction2 function, List<NodeValue> arguments, ExpressionContext context) {
        long textLength = arguments.get(0).getString().length();
        long substringLength = arguments.get(1).getString().length();
        context.getBudget().chargeCharacters(Math.max(0, textLength - substringLength) * substringLength / 16);
        return function.eval(arguments.get(0), arguments.get(1));
    }

    private static NodeValue concatenateStrings(List<NodeValue> arguments) {
        ValueLimits.checkStringLength(
                "CONCAT",
                arguments.stream()
                        .mapToLong(argument -> argument.getString().length())
                        .sum());
        return XSDFuncOp.strConcat(arguments);
    }

    private static NodeValue encodeForUri(NodeValue text) {
        ValueLimits.checkStringLength("ENCODE_FOR_URI", text.getString().length());
        NodeValue encoded = XSDFuncOp.strEncodeForURI(text);
        ValueLimits.checkStringLength("ENCODE_FOR_URI", encoded.getString().length());
        return encoded;
    }

    private static NodeValue createTypedLiteral(NodeValue lexicalForm, NodeValue datatype) {
        if (!datatype.isIRI()) {
            throw new ExprEvalException("the datatype argument of STRDT must be an IRI");
        }
        return ExpressionContext.toValue(TermEncoding.createTypedLiteral(
                getSimpleString(lexicalForm), datatype.asNode().getURI()));
    }

    static String getSimpleString(NodeValue argument) {
        if (!argument.isString()) {
            throw new ExprEvalException("the argument must be a string without a language tag");
        }
        return argument.getString();
    }
}
