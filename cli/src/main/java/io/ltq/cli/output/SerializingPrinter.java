package io.ltq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.server.sparql.ResultWriter;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.jena.riot.Lang;

/** Collects the rows, and prints them at the end in a standard format and in final order. Confined to one thread. */
final class SerializingPrinter implements ResultPrinter {
    private final QueryEvent.Accepted accepted;
    private final Lang language;
    private final UnaryOperator<Map<String, RdfTerm>> rowEscaper;
    private final PrintStream output;
    private final RankedRows rows = new RankedRows();

    SerializingPrinter(
            QueryEvent.Accepted accepted,
            Lang language,
            UnaryOperator<Map<String, RdfTerm>> rowEscaper,
            PrintStream output) {
        this.accepted = accepted;
        this.language = language;
        this.rowEscaper = rowEscaper;
        this.output = output;
    }

    @Override
    public void printEvent(QueryEvent event) {
        if (event instanceof QueryEvent.Row row) {
            rows.addRow(row);
        } else if (event instanceof QueryEvent.End end) {
            printResults(end.status());
        }
    }

    @Override
    public boolean printsRowsOnArrival() {
        return false;
    }

    private void printResults(Completeness status) {
        if (Terminal.isStandardOutput()) {
            ByteArrayOutputStream results = new ByteArrayOutputStream();
            writeResults(status, results);
            output.print(Terminal.escapeLines(results.toString(UTF_8)));
        } else {
            writeResults(status, output);
        }
    }

    private void writeResults(Completeness status, OutputStream target) {
        ResultWriter.writeResults(accepted, status, () -> rows.streamRows().map(rowEscaper), language, target);
    }
}
