package io.ltq.api.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectReader;
import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;

/** The events of one HTTP response, after its {@code accepted} event. One thread reads; any thread may close. */
final class EventConnection {
    private static final ObjectReader EVENT_READER = Json.MAPPER.readerFor(QueryEvent.class);

    private final URI server;
    private final InputStream body;
    private final JsonParser parser;
    private final QueryEvent.Accepted accepted;

    /** Blocks until the {@code accepted} event has arrived. */
    EventConnection(URI server, InputStream body) throws IOException {
        this.server = server;
        this.body = body;
        try {
            this.parser = EVENT_READER.createParser(body);
            if (!(readEvent() instanceof QueryEvent.Accepted firstEvent)) {
                throw new IOException("the stream does not begin with an accepted event");
            }
            this.accepted = firstEvent;
        } catch (IOException exception) {
            body.close();
            throw exception;
        }
    }

    URI getServer() {
        return server;
    }

    QueryEvent.Accepted getAccepted() {
        return accepted;
    }

    /** Returns the next event of a known type, or throws if the stream was cut. */
    QueryEvent readEvent() throws IOException {
        while (parser.nextToken() != null) {
            QueryEvent event = EVENT_READER.readValue(parser);
            if (!(event instanceof QueryEvent.Unknown)) {
                return event;
            }
        }
        throw new EOFException("the stream stopped without an end event");
    }

    /** Reads the end of the body after the last event, which returns the TCP connection to the pool. */
    void drainAndClose() {
        try (body) {
            parser.nextToken();
        } catch (IOException exception) {
            // Every event has arrived; only the reuse of the connection is lost.
        }
    }

    void close() {
        try {
            body.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
