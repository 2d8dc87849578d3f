package io.ltq.fetch.model;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.Requester;
import io.ltq.fetch.schedule.Waiter;
import io.ltq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** The event loops of all nodes. In each tick the owners run in parallel, and then the executors. */
final class ModelCluster {
    private static final int LOOPS_PER_NODE = 2;
    private static final long CACHE_BYTES = 512L << 20;

    final World world;
    final ModelClock clock = new ModelClock();
    final CredentialRegistry credentials = new CredentialRegistry(clock);

    private final PodLocator locator;
    private final int hopMillis;
    private final int backgroundHopMillis;
    private final List<ModelOwner> owners = new ArrayList<>();
    private final List<EventQueue> executors = new ArrayList<>();

    ModelCluster(World world, int nodeCount, int hopMillis, int backgroundHopMillis, int confirmationMillis) {
        this.world = world;
        this.hopMillis = hopMillis;
        this.backgroundHopMillis = backgroundHopMillis;
        List<String> origins = world.getLayout().origins();
        List<String> podPatterns = origins.stream()
                .map(origin -> origin + world.getPodPathPattern())
                .toList();
        locator = PodLocator.of(
                new FetchPolicy(podPatterns, origins, origins, List.of(), true).withUniformOrigins(origins));
        for (int node = 0; node < nodeCount; node++) {
            CacheBudget cache = new CacheBudget(CACHE_BYTES, LOOPS_PER_NODE);
            for (int loop = 0; loop < LOOPS_PER_NODE; loop++) {
                owners.add(new ModelOwner(world, locator, cache, clock, confirmationMillis));
                executors.add(new EventQueue(clock));
            }
        }
    }

    void runTick() {
        owners.parallelStream().forEach(ModelOwner::runTick);
        executors.parallelStream().forEach(EventQueue::runDueEvents);
        clock.advanceTick();
    }

    EventQueue getExecutor(int queryIndex) {
        return executors.get(queryIndex % executors.size());
    }

    /** Returns the time from an executor to an owner, or back. */
    int getHopMillis(boolean isBackground) {
        return isBackground ? backgroundHopMillis : hopMillis;
    }

    void requestDocument(Requester requester, int requestId, long document, FetchPriority priority) {
        Waiter waiter = new Waiter(requester, requestId, DocumentUrl.parse(world.getUrl(document)), locator, priority);
        owners.get(waiter.getLocation().shard() % owners.size())
                .submitWaiter(
                        waiter, Math.max(ModelClock.TICK_MILLIS, getHopMillis(priority == FetchPriority.BACKGROUND)));
    }

    long getCount(FetchCounter counter) {
        return owners.stream()
                .mapToLong(owner -> owner.counters.getCount(counter))
                .sum();
    }
}
