package io.ltq.engine.evaluation.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.evaluation.state.StepBudget;
import io.ltq.engine.rdf.TermEncoding;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeFunctions;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** The functions on strings and terms in which Jena deviates from SPARQL 1.1, or whose cost it does not bound. */
final class StringFunctions {
    /** Converting the case of a character takes as long as this many character operations. */
    private static final int CASE_CONVERSION_COST = 4;

    /** Removing dot segments takes quadratic time. No longer URL is fetched. */
    private static final int MAX_RELATIVE_IRI_LENGTH = 8_192;

    private static final int MAX_LANGUAGE_TAG_LENGTH = 1_000;
    private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(?:-[a-zA-Z0-9]++)*+");
    private static final Pattern ABSOLUTE_IRI =
            Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*+:[^\\x00-\\x20<>\"{}|^`\\\\]*+");
    private static final HexFormat HEX_DIGITS = HexFormat.of().withUpperCase();

    private StringFunctions() {}

    /** Implements STR. */
    static NodeValue toLexicalForm(NodeValue term) {
        if (term instanceof NodeValueNode && term.isBlank()) {
            throw new ExprEvalException("a blank node has no lexical form");
        }
        return NodeFunctions.str(term);
    }

    /** Implements SUBSTR: the characters at the positions from the rounded start to before its sum with the length. */
    static NodeValue takeSubstring(List<NodeValue> arguments) {
        String text = arguments.get(0).getString();
        double start = Arithmetic.roundNumber(arguments.get(1)).getDouble();
        double end = arguments.size() > 2
                ? start + Arithmetic.roundNumber(arguments.get(2)).getDouble()
                : Double.POSITIVE_INFINITY;
        double firstPosition = Math.max(start, 1);
        double endPosition = Math.min(end, text.codePointCount(0, text.length()) + 1.0);
        String part = "";
        if (firstPosition < endPosition) {
            int startIndex = text.offsetByCodePoints(0, (int) firstPosition - 1);
            part = text.substring(startIndex, text.offsetByCodePoints(startIndex, (int) (endPosition - firstPosition)));
        }
        return replaceLexicalForm(arguments.get(0), part);
    }

    static NodeValue convertCase(NodeValue text, UnaryOperator<String> converter, StepBudget budget) {
        budget.chargeCharacters((long) CASE_CONVERSION_COST * text.getString().length());
        return replaceLexicalForm(text, converter.apply(text.getString()));
    }

    /** Charges for the worst case of the JDK's substring search, which compares about 16 characters at a time. */
    static NodeValue searchText(ExprFunction2 function, List<NodeValue> arguments, StepBudget budget) {
        long textLength = arguments.get(0).getString().length();
        long substringLength = arguments.get(1).getString().length();
        budget.chargeCharacters(Math.max(0, textLength - substringLength) * substringLength / 16);
        return function.eval(arguments.get(0), arguments.get(1));
    }

    static NodeValue concatenateStrings(List<NodeValue> arguments) {
        ValueLimits.checkStringLength(
                "CONCAT",
                arguments.stream()
                        .mapToLong(argument -> argument.getString().length())
                        .sum());
        return XSDFuncOp.strConcat(arguments);
    }

    static NodeValue encodeForUri(NodeValue text) {
        ValueLimits.checkStringLength("ENCODE_FOR_URI", text.getString().length());
        StringBuilder encoded = new StringBuilder();
        for (byte octet : text.getString().getBytes(UTF_8)) {
            if (octet > 0 && (Character.isLetterOrDigit(octet) || "-._~".indexOf(octet) >= 0)) {
                encoded.append((char) octet);
            } else {
                encoded.append('%').append(HEX_DIGITS.toHexDigits(octet));
            }
        }
        ValueLimits.checkStringLength("ENCODE_FOR_URI", encoded.length());
        return NodeValue.makeString(encoded.toString());
    }

    /** Implements LANGMATCHES, which is the basic filtering of RFC 4647. */
    static boolean matchesLanguage(NodeValue tagValue, NodeValue rangeValue) {
        String tag = getSimpleString(tagValue);
        String range = getSimpleString(rangeValue);
        return range.equals("*")
                ? !tag.isEmpty()
                : tag.regionMatches(true, 0, range, 0, range.length())
                        && (tag.length() == range.length() || tag.charAt(range.length()) == '-');
    }

    /** Implements IRI. */
    static NodeValue createIri(NodeValue reference, String base, StepBudget budget) {
        if (reference.isIRI()) {
            return reference;
        }
        String text = getSimpleString(reference);
        if (ABSOLUTE_IRI.matcher(text).matches()) {
            return NodeValue.makeNode(NodeFactory.createURI(text));
        }
        long length = (long) base.length() + text.length();
        if (length > MAX_RELATIVE_IRI_LENGTH || text.startsWith("_:")) {
            throw new ExprEvalException("the argument of IRI is malformed, or has more than " + MAX_RELATIVE_IRI_LENGTH
                    + " characters with its base");
        }
        budget.chargeCharacters(length * length / 16);
        return NodeFunctions.iri(NodeValue.makeString(text), base);
    }

    /** Implements STRLANG. */
    static NodeValue createTaggedLiteral(NodeValue lexicalForm, NodeValue language) {
        String tag = getSimpleString(language);
        if (tag.length() > MAX_LANGUAGE_TAG_LENGTH || !LANGUAGE_TAG.matcher(tag).matches()) {
            throw new ExprEvalException("the language argument of STRLANG is no language tag");
        }
        return NodeValue.makeNode(NodeFactory.createLiteralLang(getSimpleString(lexicalForm), tag));
    }

    /** Implements STRDT. */
    static NodeValue createTypedLiteral(NodeValue lexicalForm, NodeValue datatype) {
        if (!datatype.isIRI()) {
            throw new ExprEvalException("the datatype argument of STRDT must be an IRI");
        }
        return Literals.toValue(TermEncoding.createTypedLiteral(
                getSimpleString(lexicalForm), datatype.asNode().getURI()));
    }

    static String getSimpleString(NodeValue argument) {
        if (!argument.isString()) {
            throw new ExprEvalException("the argument must be a string without a language tag");
        }
        return argument.getString();
    }

    /** Returns a string of the same kind as {@code original}. */
    static NodeValue replaceLexicalForm(NodeValue original, String lexicalForm) {
        return original.isLangString()
                ? NodeValue.makeNode(NodeFactory.createLiteralLang(lexicalForm, original.getLang()))
                : NodeValue.makeString(lexicalForm);
    }
}
