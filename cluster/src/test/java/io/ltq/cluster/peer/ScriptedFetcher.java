package io.ltq.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.BatchedListener;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.http.ServerQueues;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** A local fetcher whose requests the test answers. */
final class ScriptedFetcher implements LocalFetcher {
    record Request(FetchContext context, int id, String url, FetchListener listener, IntConsumer returnListener) {
        void complete(FetchResult result) {
            listener.onResult(id, result);
        }

        void returnToExecutor() {
            returnListener.accept(id);
        }
    }

    final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    final AtomicInteger openSessionCount = new AtomicInteger();
    volatile Consumer<Request> requestHandler = requests::add;
    final SharedStorageRoots sharedRoots = new SharedStorageRoots();
    final ServerQueues serverQueues = new ServerQueues();
    final SharedPauses sharedPauses = new SharedPauses(TimeSource.SYSTEM);
    private final List<FetchListener> listeners = new CopyOnWriteArrayList<>();
    private volatile long faultDelayNanos;
    private volatile boolean isLagging;
    volatile boolean poolDelayed;
    volatile long backlogCount;
    final BlockingQueue<PodCredential> updatedCredentials = new LinkedBlockingQueue<>();
    final BlockingQueue<Long> deadlineExtensions = new LinkedBlockingQueue<>();

    Request takeRequest() throws InterruptedException {
        Request request = requests.poll(PeerTestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(request).as("next request").isNotNull();
        return request;
    }

    /** Sets the fault delay of the open and later sessions, as a delayed request does. */
    void setFaultDelay(long delayNanos) {
        faultDelayNanos = delayNanos;
        listeners.forEach(ScriptedFetcher::notifyFaultDelay);
    }

    private static void notifyFaultDelay(FetchListener listener) {
        if (listener instanceof BatchedListener batched) {
            batched.onFirstFaultDelay();
        }
    }

    /** Sets the fault delay of all sessions without notifying them, as a lagging event loop does. */
    void setLag(long lagNanos) {
        isLagging = true;
        faultDelayNanos = lagNanos;
    }

    @Override
    public boolean isLagging() {
        return isLagging;
    }

    @Override
    public long getOpenRequestCount() {
        return backlogCount;
    }

    @Override
    public long getBacklogCount() {
        return backlogCount;
    }

    @Override
    public SharedStorageRoots getSharedRoots() {
        return sharedRoots;
    }

    @Override
    public ServerQueues getServerQueues() {
        return serverQueues;
    }

    @Override
    public SharedPauses getSharedPauses() {
        return sharedPauses;
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener) {
        openSessionCount.incrementAndGet();
        listeners.add(listener);
        if (faultDelayNanos > 0 && !isLagging) {
            notifyFaultDelay(listener);
        }
        return new FetchSession() {
            private final List<Request> batch = new ArrayList<>();

            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                batch.add(new Request(context, requestId, url, listener, returnListener));
            }

            @Override
            public void flushRequests() {
                batch.forEach(requestHandler);
                batch.clear();
            }

            @Override
            public long getFaultDelayNanos() {
                return faultDelayNanos;
            }

            @Override
            public boolean hasPoolDelay() {
                return poolDelayed;
            }

            @Override
            public void updateDeadline(long deadlineNanos) {
                deadlineExtensions.add(deadlineNanos - context.deadlineNanos());
            }

            @Override
            public void updateCredential(PodCredential credential) {
                updatedCredentials.add(credential);
            }

            @Override
            public void close() {
                listeners.remove(listener);
                openSessionCount.decrementAndGet();
            }
        };
    }
}
