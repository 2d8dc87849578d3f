package io.ltq.api.client;

import io.ltq.api.RdfTerm;
import java.util.List;
import java.util.Map;

/**
 * The result of a refresh, and its difference from the previous update. A row that occurs twice counts twice.
 *
 * @param removedRows rows that are gone from the pods or from the answer, including formerly unconfirmed ones
 * @param unconfirmedRows all vanished rows that may still exist, because a document behind them failed or was skipped
 */
public record WatchUpdate(
        QueryResult result,
        List<Map<String, RdfTerm>> addedRows,
        List<Map<String, RdfTerm>> removedRows,
        List<Map<String, RdfTerm>> unconfirmedRows) {}
