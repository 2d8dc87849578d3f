package io.ltq.server.admission;

import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import java.util.function.LongSupplier;

/**
 * Extends the deadlines of queries by the time for which the node was overloaded. Admission can only predict: a cold
 * JVM, a takeover or a competing process may leave less CPU than it expected, which must cost time and not documents.
 * Thread-safe.
 *
 * @param overloadNanos the total time so far for which the node was overloaded
 */
public record OverloadCompensator(DocumentFetcher delegate, LongSupplier overloadNanos) implements DocumentFetcher {
    /** Bounds the extension, in multiples of the query's timeout, so that lasting overload still ends queries. */
    private static final int MAX_EXTENSION_FACTOR = 2;

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        FetchSession session = delegate.openSession(context, listener);
        long initialOverloadNanos = overloadNanos.getAsLong();
        long maxExtensionNanos = MAX_EXTENSION_FACTOR * (context.deadlineNanos() - context.acceptedAtNanos());
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url) {
                session.requestDocument(requestId, url);
            }

            @Override
            public void flushRequests() {
                session.flushRequests();
            }

            @Override
            public long getFaultDelayNanos() {
                return session.getFaultDelayNanos()
                        + Math.min(maxExtensionNanos, overloadNanos.getAsLong() - initialOverloadNanos);
            }

            @Override
            public void close() {
                session.close();
            }
        };
    }
}
