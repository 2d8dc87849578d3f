package io.ltq.server;

import java.util.ArrayDeque;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in the reverse order of their creation, each even if another failed. Not thread-safe. */
public final class ResourceStack implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResourceStack.class);

    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

    <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    ExecutorService addPool(ExecutorService pool) {
        resources.push(pool::shutdown);
        return pool;
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            AutoCloseable resource = resources.pop();
            try {
                resource.close();
            } catch (Exception exception) {
                LOG.warn("Closing {} failed", resource.getClass().getSimpleName(), exception);
            }
        }
    }
}
