package io.ltq.fetch.model;

import io.ltq.fetch.DemandThresholds;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.FakeTransfer;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.PodScheduler;
import io.ltq.fetch.schedule.SchedulerHost;
import io.ltq.fetch.schedule.Waiter;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.world.World;
import java.time.Duration;

/** One event loop of an owner: the real scheduler, whose requests the world answers without a network. */
final class ModelOwner implements SchedulerHost {
    /** Queries take their links from the world, so only the size of a body matters, to the cache. */
    private static final Body BODY = Body.of(new byte[1064]);

    /** That of a cluster node with default settings. */
    private static final SendAuthority AUTHORITY =
            (shard, nowNanos) -> PermitGrant.of(SendAuthority.POD_PERMIT_COUNT, 7);

    final EventQueue events;
    final FetchCounters counters = new FetchCounters();

    private final World world;
    private final PodLocator locator;
    private final RunningClock clock;
    private final PodScheduler scheduler;
    private final int confirmationMillis;
    private final Response response = new Response();

    ModelOwner(World world, PodLocator locator, CacheBudget cache, ModelClock time, int confirmationMillis) {
        this.confirmationMillis = confirmationMillis;
        this.world = world;
        this.locator = locator;
        events = new EventQueue(time);
        clock = new RunningClock(time);
        scheduler = new PodScheduler(
                this,
                AUTHORITY,
                cache,
                new SharedPauses(time),
                new SharedStorageRoots(),
                clock,
                counters,
                Duration.ZERO,
                DemandThresholds.DEFAULT.selectiveCaching());
    }

    void runTick() {
        clock.beginTick();
        scheduler.runTimers();
        events.runDueEvents();
    }

    void submitWaiter(Waiter waiter, int delayMillis) {
        events.addEvent(delayMillis, () -> scheduler.submitWaiter(waiter));
    }

    @Override
    public PodLocator getLocator() {
        return locator;
    }

    @Override
    public void resubmitWaiter(Waiter waiter) {
        submitWaiter(waiter, 0);
    }

    @Override
    public void sendExchange(Exchange exchange) {
        events.addEvent(0, new ModelTransfer(exchange)::sendRequest);
    }

    private final class ModelTransfer extends FakeTransfer {
        ModelTransfer(Exchange exchange) {
            super(exchange, clock);
        }

        void sendRequest() {
            if (exchange.beginWrite(this) != Exchange.WriteDecision.WRITE) {
                return;
            }
            exchange.endWrite();
            if (confirmationMillis != Integer.MAX_VALUE) {
                events.addEvent(confirmationMillis, () -> boundArrival(0));
            }
            DocumentUrl url = exchange.getUrl();
            long document = world.resolvePath(url.text().substring(url.pathStart()));
            switch (world.getHealth(PodContent.getPod(document), clock.getEpochMillis())) {
                case WORKING -> events.addEvent(world.getDelayMillis(document), () -> deliverResponse(document));
                case UNREACHABLE, TRUNCATING -> {
                    cancelExchange();
                    exchange.onFailure(new Failure(Failure.Kind.UNREACHABLE, "Connection reset"));
                }
                case STALLED, TRICKLING -> {}
            }
        }

        private void deliverResponse(long document) {
            ended = true;
            world.renderResponse(document, findViewer(), clock.getEpochMillis(), response);
            ResponseHead head = new ResponseHead(response.getStatus());
            head.addField("content-type", response.getContentType());
            head.addField("vary", "Authorization");
            if (response.isPublic()) {
                head.addField("wac-allow", "public=\"read\"");
            }
            if (response.getCacheControl() != null) {
                head.addField("cache-control", response.getCacheControl());
            }
            if (response.getLocation() != null) {
                head.addField("location", response.getLocation());
            }
            boundArrival(0);
            exchange.onComplete(exchange.onHead(head) ? BODY : null);
        }

        /** A bearer token is the number of its viewer. */
        private int findViewer() {
            for (HeaderField field : exchange.getHeaderFields()) {
                if (field.getName() == HeaderField.Name.AUTHORIZATION) {
                    return Integer.parseInt(field.getValue().substring("Bearer ".length()));
                }
            }
            return PodContent.ANONYMOUS;
        }
    }
}
