package io.ltq.cli.output;

import io.ltq.api.QueryEvent;

/** Writes a query's results in one format, from the events of its stream. */
@FunctionalInterface
public interface ResultPrinter {
    void printEvent(QueryEvent event);

    /** Returns false if a row event prints nothing, because the rows are printed at the end. */
    default boolean printsRowsOnArrival() {
        return true;
    }
}
