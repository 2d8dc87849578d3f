package io.ltq.embedded;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.engine.evaluation.QueryPlan;
import io.ltq.engine.record.QueryHeader;
import io.ltq.fetch.Transports;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Initializes Jena, Netty and Jackson in parallel, which a JVM's first query would otherwise do in sequence. See
 * journal/first-query.md.
 */
public final class Libraries {
    private static @Nullable CompletableFuture<Void> initialization;

    private Libraries() {}

    /**
     * Starts the initialization. {@link EmbeddedEngine}'s constructor calls this and waits; an earlier call overlaps it
     * with the program's own start. Jena's initialization is not thread-safe, so do not use Jena until the result is complete.
     */
    public static synchronized CompletableFuture<Void> initializeAsync() {
        if (initialization == null) {
            initialization = startThreads();
        }
        return initialization.copy();
    }

    private static CompletableFuture<Void> startThreads() {
        CompletableFuture<Void> jackson =
                CompletableFuture.runAsync(Libraries::initializeJackson, Libraries::startThread);
        // SLF4J prints a warning if one thread logs while another initializes it.
        CompletableFuture<Void> logging =
                CompletableFuture.runAsync(LoggerFactory::getILoggerFactory, Libraries::startThread);
        return CompletableFuture.allOf(
                jackson,
                logging.thenRunAsync(Libraries::initializeJena, Libraries::startThread),
                logging.thenRunAsync(Libraries::initializeNetty, Libraries::startThread));
    }

    private static void initializeJackson() {
        List.of(QueryHeader.class, QueryEvent.Row.class, QueryEvent.End.class).forEach(Json.MAPPER::writerFor);
    }

    private static void initializeJena() {
        QueryPlan.compile("SELECT * { ?s <urn:ltq:p> ?o }", Map.of());
    }

    private static void initializeNetty() {
        Transports.isEpoll();
        ByteBufAllocator.DEFAULT.directBuffer().release();
    }

    private static void startThread(Runnable task) {
        new Thread(task, "ltq-initializer").start();
    }
}
