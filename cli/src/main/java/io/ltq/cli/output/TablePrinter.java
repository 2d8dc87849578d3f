package io.ltq.cli.output;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints rows in columns of equal width, which lets it print a row before it has seen the others. */
public final class TablePrinter implements ResultPrinter {
    private static final int MIN_COLUMN_WIDTH = 8;
    private static final String COLUMN_SEPARATOR = "  ";
    private static final String ELLIPSIS = "..";

    private final PrintStream output;
    private final boolean printsOnArrival;
    private final int tableWidth;
    private final RankedRows bufferedRows = new RankedRows();
    private QueryForm form = QueryForm.SELECT;
    private List<String> variables = List.of();

    /** Unless {@code printsOnArrival} is set, the rows are printed at the end, in final order. */
    public TablePrinter(PrintStream output, boolean printsOnArrival, int tableWidth) {
        this.output = output;
        this.printsOnArrival = printsOnArrival;
        this.tableWidth = tableWidth;
    }

    @Override
    public void printEvent(QueryEvent event) {
        if (event instanceof QueryEvent.Accepted accepted) {
            form = accepted.form();
            variables = accepted.variables();
            printCells(variable -> fitText("?" + variable, false));
            printCells(variable -> "-".repeat(getColumnWidth()));
        } else if (event instanceof QueryEvent.Row row) {
            if (printsOnArrival) {
                printRow(row.bindings());
            } else {
                bufferedRows.addRow(row);
            }
        } else if (event instanceof QueryEvent.End end) {
            bufferedRows.streamRows().forEach(this::printRow);
            if (form == QueryForm.ASK) {
                output.println(end.rowCount() > 0);
            }
        }
    }

    @Override
    public boolean printsRowsOnArrival() {
        return printsOnArrival;
    }

    private void printRow(Map<String, RdfTerm> row) {
        printCells(variable -> {
            RdfTerm term = row.get(variable);
            // IRIs differ at their end, literals at their start.
            return term == null
                    ? fitText("", false)
                    : fitText(term.value(), !term.type().equals(RdfTerm.LITERAL));
        });
    }

    private void printCells(Function<String, String> cellByVariable) {
        if (!variables.isEmpty()) {
            output.println(variables.stream()
                    .map(cellByVariable)
                    .collect(Collectors.joining(COLUMN_SEPARATOR))
                    .stripTrailing());
        }
    }

    private String fitText(String text, boolean keepsEnd) {
        String escaped = Terminal.escapeText(text);
        int width = getColumnWidth();
        int length = escaped.codePointCount(0, escaped.length());
        if (length <= width) {
            return escaped + " ".repeat(width - length);
        }
        int keptLength = width - ELLIPSIS.length();
        return keepsEnd
                ? ELLIPSIS + escaped.substring(escaped.offsetByCodePoints(0, length - keptLength))
                : escaped.substring(0, escaped.offsetByCodePoints(0, keptLength)) + ELLIPSIS;
    }

    private int getColumnWidth() {
        return Math.max(MIN_COLUMN_WIDTH, tableWidth / variables.size() - COLUMN_SEPARATOR.length());
    }
}
