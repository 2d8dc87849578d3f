package io.ltq.api;

import java.util.Iterator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one query: {@code Accepted} once, then rows in offset order among previews and progress, then {@code
 * End} or {@code Failure}. One thread reads a stream, and reads it once; any thread may close it.
 */
public interface QueryStream extends Iterable<QueryEvent>, AutoCloseable {
    /**
     * Blocks until the next event arrives.
     *
     * @return null after the last event and after {@link #close()}
     * @throws LtqException if the stream cannot be continued
     */
    @Nullable
    QueryEvent readEvent();

    @Override
    default Iterator<QueryEvent> iterator() {
        return Stream.generate(this::readEvent).takeWhile(Objects::nonNull).iterator();
    }

    /** Releases the stream. A query on a cluster goes on and can be resumed. */
    @Override
    void close();
}
