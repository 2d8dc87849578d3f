package io.ltq.engine.performance;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Access;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Serves the simulator's world from memory, with its delays and without a pod limit. All of its work happens in
 * {@link #deliverDueResults}, so that a benchmark can exclude it. A session's user is the viewer's number.
 */
final class WorldFetcher implements DocumentFetcher {
    private record Request(FetchContext context, FetchListener listener, int requestId, String url) {}

    private record Delivery(Request request, long document, boolean isPodWorking, long dueAtMillis) {}

    private final World world;
    private final SimulatedScheduler clock;
    private final TripleBlockWriter blockWriter = new TripleBlockWriter();
    private final List<Request> newRequests = new ArrayList<>();
    private final Queue<Delivery> deliveries = new PriorityQueue<>(Comparator.comparingLong(Delivery::dueAtMillis));

    WorldFetcher(World world, SimulatedScheduler clock) {
        this.world = world;
        this.clock = clock;
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                newRequests.add(new Request(context, listener, requestId, url));
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }

    void deliverDueResults() {
        newRequests.forEach(this::scheduleDelivery);
        newRequests.clear();
        while (!deliveries.isEmpty() && deliveries.element().dueAtMillis() <= clock.getEpochMillis()) {
            Delivery delivery = deliveries.remove();
            delivery.request().listener().onResult(delivery.request().requestId(), createResult(delivery));
        }
    }

    private void scheduleDelivery(Request request) {
        long nowMillis = clock.getEpochMillis();
        long document = world.resolveUrl(request.url());
        boolean isPodWorking = world.getHealth(PodContent.getPod(document), nowMillis) == PodHealth.WORKING;
        int delayMillis = isPodWorking
                ? world.getDelayMillis(document)
                : request.context().fetchTimeoutMs();
        deliveries.add(new Delivery(request, document, isPodWorking, nowMillis + delayMillis));
    }

    private FetchResult createResult(Delivery delivery) {
        if (!delivery.isPodWorking()) {
            return new FetchResult.Missed(Reason.TIMEOUT, 0);
        }
        long nowMillis = clock.getEpochMillis();
        int viewer = Integer.parseInt(delivery.request().context().user());
        Response response = world.getResponse(delivery.document(), viewer, nowMillis);
        return switch (response.getStatus()) {
            case 200 ->
                new FetchResult.Fetched(
                                response.copyBody(),
                                response.getContentType(),
                                new byte[32],
                                Access.ANONYMOUS,
                                nowMillis,
                                0,
                                0)
                        .projectTriples(
                                delivery.request().url(),
                                delivery.request().context().predicates(),
                                blockWriter);
            case 301 -> new FetchResult.Redirected(requireNonNull(response.getLocation()));
            case 404 -> new FetchResult.Absent(404);
            default -> new FetchResult.Denied(response.getStatus());
        };
    }
}
