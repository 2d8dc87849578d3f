package io.ltq.bench.score;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A Markdown table whose columns are padded, so that it is readable in a terminal too. */
public final class MarkdownTable {
    private final List<List<String>> rows = new ArrayList<>();

    public MarkdownTable(String... titles) {
        rows.add(List.of(titles));
        rows.add(Collections.nCopies(titles.length, "---"));
    }

    /** Formats the cells of a row, which {@code format} separates with {@code |}. A NaN appears as a dash. */
    public MarkdownTable addRow(String title, String format, Object... values) {
        List<String> cells = new ArrayList<>(List.of(title.replace("|", "\\|")));
        cells.addAll(List.of(
                String.format(Locale.ROOT, format, values).replace("NaN", "-").split(" \\| ", -1)));
        rows.add(cells);
        return this;
    }

    /** Ends with an empty line. */
    public String formatTable() {
        StringJoiner lines = new StringJoiner("\n", "", "\n\n");
        for (List<String> row : rows) {
            StringJoiner line = new StringJoiner(" | ", "| ", " |");
            for (int column = 0; column < row.size(); column++) {
                line.add(row.get(column)
                        + " ".repeat(getWidth(column) - row.get(column).length()));
            }
            lines.add(line.toString());
        }
        return lines.toString();
    }

    private int getWidth(int column) {
        return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
    }
}
