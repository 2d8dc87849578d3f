package io.ltq.fetch.http;

import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.http.congestion.PoolBacklog;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What the HTTP clients of all event loops share: TLS contexts and the process-wide limits. Thread-safe. */
public final class ClientResources {
    final TlsContexts tlsContexts;
    final BodyBudget bodyBudget;
    private final FetchConfig config;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Map<PodHttpClient, PoolBacklog> backlogsByClient = new ConcurrentHashMap<>();

    public ClientResources(FetchConfig config) {
        this.config = config;
        tlsContexts = new TlsContexts(config.extraCaCertificates());
        bodyBudget = new BodyBudget(
                Math.max(config.maxDocumentBytes(), Runtime.getRuntime().maxMemory() / 12));
    }

    /** Returns the number of connections that are open or being established. */
    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** See {@link PoolBacklog#isWidespread}. */
    public boolean hasWidespreadBacklog() {
        return PoolBacklog.isWidespread(backlogsByClient.values());
    }

    void reportBacklog(PodHttpClient client, PoolBacklog backlog) {
        backlogsByClient.put(client, backlog);
    }

    boolean isDirectOrigin(String origin) {
        return config.directOrigins().contains(origin);
    }

    int getMaxConnectionCount() {
        return config.maxConnections();
    }

    int getSpareConnectionCount() {
        return config.maxConnections() - connectionCount.get();
    }

    boolean tryReserveConnection() {
        int limit = config.maxConnections();
        return connectionCount.getAndUpdate(count -> Math.min(count + 1, limit)) < limit;
    }

    void releaseConnection() {
        connectionCount.decrementAndGet();
    }

    int getMaxDocumentBytes() {
        return config.maxDocumentBytes();
    }
}
