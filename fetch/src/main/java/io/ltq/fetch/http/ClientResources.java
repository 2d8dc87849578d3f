package io.ltq.fetch.http;

import io.ltq.engine.memory.MemoryAccount;
import io.ltq.fetch.BacklogExtent;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.http.congestion.PoolBacklog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What the HTTP clients of all event loops share: TLS contexts and the process-wide limits. Thread-safe. */
public final class ClientResources {
    final TlsContexts tlsContexts;
    final BodyBudget bodyBudget;
    final ConnectionHistory connectionHistory = new ConnectionHistory();
    private final ServerQueues serverQueues = new ServerQueues();
    private final FetchConfig config;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Map<PodHttpClient, PoolBacklog> backlogsByClient = new ConcurrentHashMap<>();
    private final Map<PodHttpClient, BodyBacklog> bodyBacklogsByClient = new ConcurrentHashMap<>();
    private final long bodyBudgetBytes;

    public ClientResources(FetchConfig config) {
        this.config = config;
        tlsContexts = new TlsContexts(config.extraCaCertificates());
        bodyBudgetBytes =
                Math.max(config.maxDocumentBytes(), Runtime.getRuntime().maxMemory() / 12);
        bodyBudget = new BodyBudget(bodyBudgetBytes);
    }

    public ServerQueues getServerQueues() {
        return serverQueues;
    }

    public List<MemoryAccount> listMemoryAccounts() {
        return bodyBudget.listMemoryAccounts();
    }

    /** Returns the number of connections that are open or being established. */
    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** See {@link PoolBacklog#isWidespread} and {@link BodyBacklog#countUsers}. */
    public BacklogExtent getBacklogExtent() {
        int userCount = BodyBacklog.countUsers(bodyBacklogsByClient.values(), bodyBudgetBytes);
        if (userCount >= BodyBacklog.MIN_WIDESPREAD_USER_COUNT || PoolBacklog.isWidespread(backlogsByClient.values())) {
            return BacklogExtent.WIDESPREAD;
        }
        return userCount > 0 ? BacklogExtent.FEW_USERS : BacklogExtent.NONE;
    }

    void reportBodyBacklog(PodHttpClient client, BodyBacklog backlog) {
        bodyBacklogsByClient.put(client, backlog);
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
