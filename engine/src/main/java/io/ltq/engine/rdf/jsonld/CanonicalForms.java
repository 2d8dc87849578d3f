package io.ltq.engine.rdf.jsonld;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HexFormat;
import java.util.Map;

/** The lexical forms that JSON-LD prescribes for native numbers and JSON literals. */
final class CanonicalForms {
    /** From this many integer digits on, JavaScript writes a number with an exponent. */
    private static final int MAX_INTEGER_DIGITS = 21;

    private static final int MIN_PLAIN_EXPONENT = -6;

    private CanonicalForms() {}

    /** Returns whether {@code number} becomes an {@code xsd:integer} rather than an {@code xsd:double}. */
    static boolean isInteger(BigDecimal number) {
        BigDecimal stripped = number.stripTrailingZeros();
        return stripped.scale() <= 0 && getExponent(stripped) < MAX_INTEGER_DIGITS;
    }

    /** Returns the canonical {@code xsd:double} with up to 16 digits, such as {@code 1.0E21}. */
    static String formatDouble(BigDecimal number) {
        BigDecimal rounded = number.round(MathContext.DECIMAL64).stripTrailingZeros();
        String mantissa = formatMantissa(rounded);
        return mantissa + (mantissa.contains(".") ? "E" : ".0E") + getExponent(rounded);
    }

    /** Returns {@code value} in the JSON Canonicalization Scheme (RFC 8785). */
    static String formatJson(JsonNode value) {
        StringBuilder output = new StringBuilder();
        appendJson(value, output);
        return output.toString();
    }

    private static void appendJson(JsonNode value, StringBuilder output) {
        int start = output.length();
        if (value.isObject()) {
            output.append('{');
            value.properties().stream().sorted(Map.Entry.comparingByKey()).forEachOrdered(member -> {
                appendString(member.getKey(), output.append(output.length() > start + 1 ? "," : ""));
                appendJson(member.getValue(), output.append(':'));
            });
            output.append('}');
        } else if (value.isArray()) {
            output.append('[');
            value.forEach(item -> appendJson(item, output.append(output.length() > start + 1 ? "," : "")));
            output.append(']');
        } else if (value.isTextual()) {
            appendString(value.textValue(), output);
        } else {
            output.append(value.isNumber() ? formatJsonNumber(value.doubleValue()) : value.asText());
        }
    }

    private static void appendString(String text, StringBuilder output) {
        output.append('"');
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            int escapeIndex = "\t\b\n\r\f\"\\".indexOf(character);
            if (escapeIndex >= 0) {
                output.append('\\').append("tbnrf\"\\".charAt(escapeIndex));
            } else if (character < ' ') {
                output.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                output.append(character);
            }
        }
        output.append('"');
    }

    /** Formats as JavaScript does, which writes null for a number beyond the range of a double. */
    private static String formatJsonNumber(double value) {
        if (Double.isInfinite(value)) {
            return "null";
        }
        BigDecimal number = BigDecimal.valueOf(value).stripTrailingZeros();
        int exponent = getExponent(number);
        return exponent >= MIN_PLAIN_EXPONENT && exponent < MAX_INTEGER_DIGITS
                ? number.toPlainString()
                : formatMantissa(number) + (exponent < 0 ? "e" : "e+") + exponent;
    }

    private static String formatMantissa(BigDecimal number) {
        return new BigDecimal(number.unscaledValue(), number.precision() - 1).toPlainString();
    }

    private static int getExponent(BigDecimal number) {
        return number.precision() - number.scale() - 1;
    }
}
