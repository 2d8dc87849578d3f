package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.expression.ContextFunction.Implementation;
import io.ltq.engine.evaluation.expression.TemporalFunctions.Field;
import io.ltq.engine.rdf.TermDictionary;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionRegistry;
import org.apache.jena.sparql.sse.Tags;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the implementation of each function: Jena's, or a replacement where Jena's deviates from SPARQL 1.1, takes
 * more than linear time or keeps state.
 */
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
        if (call instanceof E_OneOfBase) {
            Expr test = createMembershipTest(arguments);
            return call instanceof E_NotOneOf ? new E_LogicalNot(test) : test;
        }
        if (call instanceof E_Bound && arguments.get(0) instanceof SlotVariable variable) {
            // Jena's would decode the value.
            return new ContextFunction(
                    new ExprList(),
                    (values, context) ->
                            NodeValue.booleanReturn(context.getCurrentTerm(variable.getSlot()) != TermDictionary.NONE));
        }
        if (call instanceof E_If) {
            return new E_If(toCondition(arguments.get(0)), arguments.get(1), arguments.get(2));
        }
        if (call instanceof E_LogicalNot || call instanceof E_LogicalAnd || call instanceof E_LogicalOr) {
            return ExpressionTrees.copyCall(
                    call, arguments.stream().map(FunctionLibrary::toCondition).toList());
        }
        Implementation replacement = findReplacement(call);
        return replacement == null
                ? ExpressionTrees.copyCall(call, arguments)
                : new ContextFunction(new ExprList(arguments), replacement);
    }

    private static @Nullable Implementation findReplacement(ExprFunction call) {
        if (call instanceof E_IRI iri) {
            return (values, context) ->
                    StringFunctions.createIri(values.get(0), iri.getParserBase(), context.getBudget());
        }
        return switch (call.getFunctionSymbol().getSymbol()) {
            case Tags.tagEQ -> ofPredicate(Comparisons::areEqual);
            case Tags.tagNE -> ofPredicate((first, second) -> !Comparisons.areEqual(first, second));
            case Tags.tagLT -> ofPredicate(Comparisons::isLess);
            case Tags.tagLE -> ofPredicate(Comparisons::isLessOrEqual);
            case Tags.tagGT -> ofPredicate((left, right) -> Comparisons.isLess(right, left));
            case Tags.tagGE -> ofPredicate((left, right) -> Comparisons.isLessOrEqual(right, left));
            case Tags.tagAdd -> ofArithmetic(Arithmetic::addValues);
            case Tags.tagSubtract -> ofArithmetic(Arithmetic::subtractValues);
            case Tags.tagMultiply -> ofArithmetic(Arithmetic::multiplyValues);
            case Tags.tagDivide -> ofArithmetic(Arithmetic::divideValues);
            case Tags.tagNumRound -> ofUnary(Arithmetic::roundNumber);
            case Tags.tagYear -> ofField(Field.YEAR);
            case Tags.tagMonth -> ofField(Field.MONTH);
            case Tags.tagDay -> ofField(Field.DAY);
            case Tags.tagHours -> ofField(Field.HOURS);
            case Tags.tagMinutes -> ofField(Field.MINUTES);
            case Tags.tagSeconds -> ofField(Field.SECONDS);
            case Tags.tagTZ -> ofUnary(TemporalFunctions::getZone);
            case Tags.tagTimezone -> ofUnary(TemporalFunctions::getZoneOffset);
            case Tags.tagNow -> (values, context) -> context.getNow();
            case Tags.tagRegex -> new RegexFunctions()::matchText;
            case Tags.tagReplace -> new RegexFunctions()::replaceText;
            case Tags.tagStrContains, Tags.tagStrBefore, Tags.tagStrAfter ->
                (values, context) -> StringFunctions.searchText((ExprFunction2) call, values, context.getBudget());
            case Tags.tagStrLowercase -> ofCaseConversion(LetterCase::toLowerCase);
            case Tags.tagStrUppercase -> ofCaseConversion(LetterCase::toUpperCase);
            case Tags.tagSubstr -> (values, context) -> StringFunctions.takeSubstring(values);
            case Tags.tagConcat -> (values, context) -> StringFunctions.concatenateStrings(values);
            case Tags.tagStrEncodeForURI -> ofUnary(StringFunctions::encodeForUri);
            case Tags.tagStr -> ofUnary(StringFunctions::toLexicalForm);
            case Tags.tagLangMatches -> ofPredicate(StringFunctions::matchesLanguage);
            case Tags.tagStrLang ->
                (values, context) -> StringFunctions.createTaggedLiteral(values.get(0), values.get(1));
            case Tags.tagStrDatatype ->
                (values, context) -> StringFunctions.createTypedLiteral(values.get(0), values.get(1));
            case Tags.tagBNode ->
                call.numArgs() == 0
                        ? null
                        : (values, context) -> context.createBlankNode(StringFunctions.getSimpleString(values.get(0)));
            default -> null;
        };
    }

    private static Implementation ofUnary(UnaryOperator<NodeValue> function) {
        return (values, context) -> function.apply(values.get(0));
    }

    private static Implementation ofPredicate(BiPredicate<NodeValue, NodeValue> predicate) {
        return (values, context) -> NodeValue.booleanReturn(predicate.test(values.get(0), values.get(1)));
    }

    private static Implementation ofField(Field field) {
        return ofUnary(value -> TemporalFunctions.getField(value, field));
    }

    private static Implementation ofCaseConversion(UnaryOperator<String> converter) {
        return (values, context) -> StringFunctions.convertCase(values.get(0), converter, context.getBudget());
    }

    /** Exact arithmetic is quadratic in the number of digits. */
    private static Implementation ofArithmetic(BinaryOperator<NodeValue> operator) {
        return (values, context) -> {
            int digitCount = countDigits(values.get(0)) + countDigits(values.get(1));
            context.getBudget().chargeSteps(digitCount * digitCount / 256);
            return operator.apply(values.get(0), values.get(1));
        };
    }

    private static int countDigits(NodeValue value) {
        if (value.isDecimal()) {
            return Math.max(value.getDecimal().precision(), value.getDecimal().scale());
        }
        return value instanceof DurationValue || value instanceof TemporalValue
                ? value.asString().length()
                : 0;
    }

    private static Expr toCondition(Expr operand) {
        return new ContextFunction(
                new ExprList(operand), ofUnary(value -> NodeValue.booleanReturn(Literals.toBoolean(value))));
    }

    private static Expr createMembershipTest(List<Expr> arguments) {
        List<Expr> members = arguments.subList(1, arguments.size());
        if (!members.stream().allMatch(Expr::isConstant)) {
            return new MembershipTest(new ExprList(arguments));
        }
        ConstantList constants =
                new ConstantList(members.stream().map(Expr::getConstant).toList());
        return new ContextFunction(
                new ExprList(arguments.get(0)),
                (values, context) -> NodeValue.booleanReturn(constants.containsValue(values.get(0), context)));
    }

    private static Expr createCast(String iri, List<Expr> arguments) {
        if (!FunctionRegistry.get().isRegistered(iri)
                || !(TypeMapper.getInstance().getTypeByName(iri) instanceof XSDDatatype datatype)) {
            throw new LtqException(
                    ErrorCode.UNSUPPORTED_QUERY,
                    "function <" + iri + "> is not supported; use the SPARQL 1.1 built-in functions and XSD casts");
        }
        if (arguments.size() != 1) {
            throw new LtqException(
                    ErrorCode.INVALID_QUERY, "cast <" + iri + "> takes 1 argument, got " + arguments.size());
        }
        return new ContextFunction(new ExprList(arguments), ofUnary(value -> Casts.castValue(value, datatype)));
    }
}
