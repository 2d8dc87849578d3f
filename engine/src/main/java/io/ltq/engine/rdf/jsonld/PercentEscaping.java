package io.ltq.engine.rdf.jsonld;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/**
 * Hides percent signs from the JSON-LD processor. Titanium 1.7 decodes them when it resolves a relative IRI, which
 * changes the IRI or drops its triple. Its input is therefore escaped, and its output unescaped.
 *
 * <p>The escapes are valid wherever a percent sign is, and preserve the order and concatenation of strings.
 */
final class PercentEscaping {
    /** The size limit of documents bounds their strings. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private static final int MAX_SCALE = 1_000;

    private PercentEscaping() {}

    static String escapeText(String text) {
        return text.replace("$", "$0").replace("%", "$1");
    }

    static String unescapeText(String text) {
        return text.replace("$1", "%").replace("$0", "$");
    }

    /**
     * Escapes the keys and strings of {@code json}.
     *
     * @throws IOException if it is malformed, or has content after its value, which Titanium would ignore
     */
    static byte[] escapeJson(byte[] json) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream(json.length);
        try (JsonParser parser = JSON.createParser(json);
                JsonGenerator generator = JSON.createGenerator(output)) {
            while (parser.nextToken() != null) {
                switch (parser.currentToken()) {
                    case FIELD_NAME -> generator.writeFieldName(escapeText(parser.getText()));
                    case VALUE_STRING -> generator.writeString(escapeText(parser.getText()));
                    case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> generator.writeNumber(readNumber(parser));
                    default -> generator.copyCurrentEvent(parser);
                }
                if (parser.getParsingContext().inRoot() && parser.nextToken() != null) {
                    throw new JsonParseException(parser, "content follows the JSON value");
                }
            }
        }
        return output.toByteArray();
    }

    /** Titanium would spend minutes on the digits of a number such as 1e-99999999. */
    private static String readNumber(JsonParser parser) throws IOException {
        if (Math.abs((long) parser.getDecimalValue().scale()) > MAX_SCALE) {
            throw new JsonParseException(parser, "the exponent of a number exceeds " + MAX_SCALE);
        }
        return parser.getText();
    }
}
