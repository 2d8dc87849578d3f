package io.ltq.server.admission;

import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import java.util.function.LongSupplier;

/**
 * Extends the deadlines of queries by the time that they lose to overload. Admission can only predict: a cold
 * JVM, a takeover or a competing process may leave less CPU than it expected, which must cost time and not documents.
 * Thread-safe.
 *
 * @param overloadNanos the reading of the {@link OverloadClock}
 */
public record OverloadCompensator(DocumentFetcher delegate, LongSupplier overloadNanos) implements DocumentFetcher {
    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        FetchSession session = delegate.openSession(context, listener);
        long initialOverloadNanos = overloadNanos.getAsLong();
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                session.requestDocument(requestId, url, priority);
            }

            @Override
            public void flushRequests() {
                session.flushRequests();
            }

            @Override
            public long getFaultDelayNanos() {
                return session.getFaultDelayNanos() + overloadNanos.getAsLong() - initialOverloadNanos;
            }

            @Override
            public void close() {
                session.close();
            }
        };
    }
}
