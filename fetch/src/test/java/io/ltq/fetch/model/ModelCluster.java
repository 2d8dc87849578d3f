package io.ltq.fetch.model;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.Requester;
import io.ltq.fetch.schedule.Waiter;
import io.ltq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The event loops of all nodes. In each tick the owners run in parallel, and then the executors. */
final class ModelCluster {
    private static final int LOOPS_PER_NODE = 2;
    private static final long CACHE_BYTES = 512L << 20;

    /** The permits of a cluster node's loop. A pod's second sender is on the node after its owner. */
    private record ModelAuthority(int loopIndex, int loopCount, boolean hasSecondSenders) implements SendAuthority {
        @Override
        public PermitGrant getPermitGrant(int shard, long nowNanos) {
            if (!hasSecondSenders) {
                return PermitGrant.of(POD_PERMIT_COUNT, 7);
            }
            return shard % loopCount == loopIndex ? PermitGrant.of(7, 6) : PermitGrant.of(3, 2);
        }

        @Override
        public int getOverflowPermitCount(int shard) {
            return hasSecondSenders && shard % loopCount == loopIndex ? 3 : 0;
        }
    }

    final World world;
    final ModelClock clock = new ModelClock();
    final CredentialRegistry credentials = new CredentialRegistry(clock);

    final LongAdder overflowCount = new LongAdder();

    private final PodLocator locator;
    private final int hopMillis;
    private final int backgroundHopMillis;
    private final List<ModelOwner> owners = new ArrayList<>();
    private final List<EventQueue> executors = new ArrayList<>();

    ModelCluster(
            World world,
            int nodeCount,
            int hopMillis,
            int backgroundHopMillis,
            int confirmationMillis,
            boolean hasSecondSenders) {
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
                SendAuthority authority =
                        new ModelAuthority(owners.size(), nodeCount * LOOPS_PER_NODE, hasSecondSenders);
                owners.add(new ModelOwner(world, locator, authority, cache, clock, confirmationMillis));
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

    void requestDocument(
            Requester requester, int requestId, long document, FetchPriority priority, boolean isOverflow) {
        Waiter waiter = new Waiter(requester, requestId, DocumentUrl.parse(world.getUrl(document)), locator, priority);
        owners.get((waiter.getLocation().shard() + (isOverflow ? LOOPS_PER_NODE : 0)) % owners.size())
                .submitWaiter(
                        waiter, Math.max(ModelClock.TICK_MILLIS, getHopMillis(priority == FetchPriority.BACKGROUND)));
    }

    long getCount(FetchCounter counter) {
        return owners.stream()
                .mapToLong(owner -> owner.counters.getCount(counter))
                .sum();
    }
}
