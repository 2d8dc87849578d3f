package io.ltq.api;

import java.util.List;
import java.util.Map;

/** The rows of an ended query from index {@code start} of the final order; {@code rowCount} counts all its rows. */
public record RowPage(
        String id,
        Completeness status,
        List<String> variables,
        int rowCount,
        int start,
        List<Map<String, RdfTerm>> rows) {}
