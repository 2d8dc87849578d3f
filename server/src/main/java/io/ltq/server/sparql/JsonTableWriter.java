package io.ltq.server.sparql;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.MinimalPrettyPrinter;
import io.ltq.api.Json;
import io.ltq.api.RdfTerm;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Serializes the rows of a SELECT as SPARQL JSON results, one row per line. Jena's writer takes a lock per character;
 * see journal/interface-timings.md.
 */
final class JsonTableWriter {
    private static final String DIRECTION_SEPARATOR = "--";

    private JsonTableWriter() {}

    static void writeTable(List<String> variables, Iterator<Map<String, RdfTerm>> rows, OutputStream output) {
        try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
            // After a failure, closing the open brackets would make the truncated result well-formed.
            json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
            json.writeStartObject();
            json.writeObjectFieldStart("head");
            json.writeFieldName("vars");
            json.writeArray(variables.toArray(String[]::new), 0, variables.size());
            json.writeEndObject();
            json.writeObjectFieldStart("results");
            json.setPrettyPrinter(new ElementPerLinePrinter());
            json.writeArrayFieldStart("bindings");
            while (rows.hasNext()) {
                writeRow(variables, rows.next(), json);
            }
            json.writeEndArray();
            json.writeEndObject();
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeRow(List<String> variables, Map<String, RdfTerm> row, JsonGenerator json)
            throws IOException {
        json.writeStartObject();
        for (String variable : variables) {
            RdfTerm term = row.get(variable);
            if (term != null) {
                json.writeFieldName(variable);
                writeTerm(term, json);
            }
        }
        json.writeEndObject();
    }

    private static void writeTerm(RdfTerm term, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("type", term.type());
        json.writeStringField("value", term.value());
        if (term.datatype() != null) {
            json.writeStringField("datatype", term.datatype());
        } else if (term.language() != null) {
            writeLanguage(term.language(), json);
        }
        json.writeEndObject();
    }

    /** SPARQL 1.2 gives the base direction of a tag such as {@code ar--rtl} a member of its own. */
    private static void writeLanguage(String tag, JsonGenerator json) throws IOException {
        int separatorIndex = tag.indexOf(DIRECTION_SEPARATOR);
        json.writeStringField("xml:lang", separatorIndex < 0 ? tag : tag.substring(0, separatorIndex));
        if (separatorIndex >= 0) {
            json.writeStringField("its:dir", tag.substring(separatorIndex + DIRECTION_SEPARATOR.length()));
        }
    }

    private static final class ElementPerLinePrinter extends MinimalPrettyPrinter {
        private static final long serialVersionUID = 1;

        @Override
        public void beforeArrayValues(JsonGenerator json) throws IOException {
            json.writeRaw('\n');
        }

        @Override
        public void writeArrayValueSeparator(JsonGenerator json) throws IOException {
            json.writeRaw(",\n");
        }
    }
}
