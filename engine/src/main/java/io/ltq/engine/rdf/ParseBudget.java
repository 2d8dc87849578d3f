package io.ltq.engine.rdf;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What one attempt to parse a document may spend.
 *
 * @param maxWork in the units of {@link TripleCollector#chargeWork}
 * @param maxMemoryBytes the bound on the parser's own structures and {@code outputBytes} together
 * @param outputBytes the current size of what is built from the triples
 */
public record ParseBudget(long maxWork, long maxMemoryBytes, LongSupplier outputBytes, BooleanSupplier isCancelled) {
    /** A few milliseconds at most. The output is not measured, because the work bounds it. */
    public static final ParseBudget EVENT_LOOP = new ParseBudget(4L << 20, 4L << 20, () -> 0, () -> false);

    /** Returns whether the attempt is on an event loop, where the slow parser of RDF/XML must not run. */
    boolean isForEventLoop() {
        return maxWork < Long.MAX_VALUE;
    }
}
