package io.ltq.cli.output;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.collections4.list.TreeList;

/** The rows of a stream in their final order. A tree keeps insertion at any rank logarithmic. */
final class RankedRows {
    private final List<Map<String, RdfTerm>> rows = new TreeList<>();

    void addRow(QueryEvent.Row row) {
        rows.add(row.rank(), row.bindings());
    }

    Stream<Map<String, RdfTerm>> streamRows() {
        return rows.stream();
    }
}
