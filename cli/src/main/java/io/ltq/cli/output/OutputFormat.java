package io.ltq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.server.sparql.SpreadsheetFormulas;
import java.io.PrintStream;
import java.util.function.UnaryOperator;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sys.JenaSystem;

/** The values of {@code --format}. */
public enum OutputFormat {
    /** A table on a terminal; in a pipe SPARQL JSON, or Turtle for a graph. */
    AUTO,
    TABLE,
    /** The events of the HTTP API, each as it arrives. */
    NDJSON,
    JSON,
    XML,
    /** CSV in which no value from a pod is a spreadsheet formula. */
    CSV,
    /** CSV as the W3C specifies it, which leaves no way to mark a value as text. */
    RAWCSV,
    TSV,
    TURTLE,
    NTRIPLES;

    ResultPrinter createPrinter(QueryEvent.Accepted accepted, PrintStream output) {
        if (this == NDJSON) {
            return event ->
                    output.println(Terminal.escapeForStandardOutput(new String(Json.encodeValue(event), UTF_8)));
        }
        if (this == TABLE || (this == AUTO && Terminal.isStandardOutput())) {
            return new TablePrinter(output, !accepted.ordered(), Terminal.getWidth());
        }
        JenaSystem.init();
        Lang language = accepted.form() == QueryForm.SELECT || accepted.form() == QueryForm.ASK
                ? selectResultLanguage()
                : selectGraphLanguage();
        return new SerializingPrinter(
                accepted, language, this == CSV ? SpreadsheetFormulas::escapeRow : UnaryOperator.identity(), output);
    }

    private Lang selectResultLanguage() {
        return switch (this) {
            case AUTO, JSON -> ResultSetLang.RS_JSON;
            case XML -> ResultSetLang.RS_XML;
            case CSV, RAWCSV -> ResultSetLang.RS_CSV;
            case TSV -> ResultSetLang.RS_TSV;
            default ->
                throw new IllegalArgumentException(
                        "for SELECT and ASK, --format must be table, ndjson, json, xml, csv, rawcsv or tsv");
        };
    }

    private Lang selectGraphLanguage() {
        return switch (this) {
            case AUTO, TURTLE -> Lang.TURTLE;
            case NTRIPLES -> Lang.NTRIPLES;
            case JSON -> Lang.JSONLD;
            case XML -> Lang.RDFXML;
            default ->
                throw new IllegalArgumentException(
                        "for CONSTRUCT and DESCRIBE, --format must be table, ndjson, turtle, ntriples, json or xml");
        };
    }
}
