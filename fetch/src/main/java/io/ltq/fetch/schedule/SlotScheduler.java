package io.ltq.fetch.schedule;

import static io.ltq.fetch.schedule.SlotTable.CARRIER;
import static io.ltq.fetch.schedule.SlotTable.JOINED_AT_NANOS;
import static io.ltq.fetch.schedule.SlotTable.NEXT;
import static io.ltq.fetch.schedule.SlotTable.NONE;
import static io.ltq.fetch.schedule.SlotTable.SENT_AT_MILLIS;
import static io.ltq.fetch.schedule.SlotTable.SENT_AT_NANOS;
import static io.ltq.fetch.schedule.SlotTable.STATE;
import static io.ltq.fetch.schedule.SlotTable.STREAM_ID;
import static io.ltq.fetch.schedule.SlotTable.TIME_NANOS;
import static io.ltq.fetch.schedule.SlotTable.URL_HASH;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.cache.ResponseInterpreter.Content;
import io.ltq.fetch.cache.ResponseInterpreter.SentRequest;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.SlotExchanges;
import io.ltq.fetch.pod.DocumentUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the usual request as a slot of a {@link SlotTable}: one waiter, a bearer token or none, nothing stored, and no
 * contention at its pod. Whatever else happens to a pod first inflates its slots to objects. Confined to the scheduler's event loop.
 */
final class SlotScheduler implements SlotExchanges {
    record Parts(
            SchedulerHost host,
            RunningClock clock,
            FetchCounters counters,
            TimingWheel wheel,
            WaiterOutcomes outcomes,
            RequestCoalescer coalescer,
            RequestDispatcher dispatcher,
            PodExchange.Handlers handlers) {}

    private static final int QUEUED = 0;
    private static final int RESERVED = 1;
    private static final int SENT = 2;
    /** Inflated while its connection still lists it. */
    private static final int ABANDONED = 3;

    private final SlotTable table = new SlotTable();
    private final ResponseInterpreter interpreter = new ResponseInterpreter();
    private final List<Pod> writtenPods = new ArrayList<>();
    private final Parts parts;
    private final RunningClock clock;
    private final long hedgeDelayNanos;
    private @Nullable Waiter lastWaiter;

    SlotScheduler(Parts parts, Duration hedgeDelay) {
        this.parts = parts;
        clock = parts.clock();
        hedgeDelayNanos = hedgeDelay.isZero() ? SendAuthority.ARRIVAL_BOUND_NANOS : hedgeDelay.toNanos();
    }

    boolean tryAddSlot(Pod pod, Waiter waiter) {
        if (!isPlain(pod)
                || !waiter.location.matchedPattern()
                || hasOpenRequest(pod, waiter.url)
                || parts.coalescer().mayHaveStored(waiter)) {
            return false;
        }
        Credential credential = parts.coalescer().isExpectedShared(waiter) ? null : waiter.credential;
        Carrier carrier =
                parts.host().findCarrier(waiter.location.rules(), waiter.url, getHeaderFields(credential, waiter.url));
        long nowNanos = clock.getNanos();
        long promotionNanos = parts.dispatcher().pacer.getPromotionNanos(waiter);
        boolean isBackground = promotionNanos > nowNanos;
        boolean mayGoFirst = !isBackground || (pod.queuedSlotCount == 0 && nowNanos >= pod.nextBackgroundNanos);
        if (carrier != null && mayGoFirst && pod.limiter.getFreeCount(getGrant(pod), nowNanos) > 0) {
            reservePermit(pod, table.addSlot(pod, waiter, credential), carrier);
            return true;
        }
        if (carrier == null
                || !isBackground
                || (pod.hasSeveralRequesters && pod.queuedSlotCount > 0)
                || pod.queuedSlotCount >= 3 * SendAuthority.POD_PERMIT_COUNT) {
            return false;
        }
        int slot = table.addSlot(pod, waiter, credential);
        table.setInt(slot, STATE, QUEUED);
        table.setLong(slot, TIME_NANOS, promotionNanos);
        if (pod.queuedSlotCount++ == 0) {
            servicePod(pod);
        }
        return true;
    }

    void servicePod(Pod pod) {
        if (pod.firstSlot == NONE) {
            pod.nextSlotCheckNanos = Long.MAX_VALUE;
        } else if (!isPlain(pod) || hasStraggler(pod) || (pod.queuedSlotCount > 0 && !trySendQueuedSlots(pod))) {
            inflatePod(pod);
        }
    }

    void inflatePod(Pod pod) {
        pod.queuedSlotCount = 0;
        for (int slot = pod.firstSlot; slot != NONE; slot = pod.firstSlot) {
            switch (table.getInt(slot, STATE)) {
                case SENT -> ((Carrier) table.getReference(slot, CARRIER)).inflateStream(table.getInt(slot, STREAM_ID));
                case RESERVED -> abandonSlot(slot);
                default -> {
                    Waiter waiter = table.loadWaiter(slot, null);
                    PodRequest request = inflateRequest(slot, waiter);
                    table.freeSlot(slot);
                    if (request.hasOutdatedCredential()) {
                        request.endRequest(parts.outcomes()::resubmitWaiter);
                    } else {
                        parts.dispatcher().submitRequest(request, waiter);
                    }
                }
            }
        }
    }

    @Override
    public DocumentUrl getUrl(int slot) {
        return table.getUrl(slot);
    }

    @Override
    public long getSentNanos(int slot) {
        return table.getLong(slot, TIME_NANOS);
    }

    @Override
    public List<HeaderField> getHeaderFields(int slot) {
        return getHeaderFields(table.getCredential(slot), table.getUrl(slot));
    }

    private static List<HeaderField> getHeaderFields(@Nullable Credential credential, DocumentUrl url) {
        return credential == null
                ? List.of()
                : requireNonNull(requireNonNull(credential.bearerToken()).createHeaderFields(url));
    }

    /** Keeps the invariant of {@link WriteGate}. */
    @Override
    public Exchange.WriteDecision beginWrite(int slot, Carrier carrier, int streamId) {
        Pod pod = table.getPod(slot);
        boolean isReserved = table.getInt(slot, STATE) == RESERVED;
        if (isReserved && pod.writeInProgress) {
            return Exchange.WriteDecision.DEFER;
        }
        long nowNanos = clock.updateTime();
        PermitGrant grant = parts.handlers().permits().getGrant(table.getLocation(slot));
        if (!isReserved
                || !table.getLocator(slot).equals(parts.host().getLocator())
                || table.getRequester(slot).isClosed()
                || pod.pauses != null
                || !pod.limiter.tryUseReservation(grant, nowNanos)) {
            inflateUnsent(slot);
            return Exchange.WriteDecision.WITHDRAW;
        }
        parts.counters()
                .permitWaits
                .recordDuration(clock.getMonotonicNanos()
                        - table.getLong(slot, JOINED_AT_NANOS)
                        - (nowNanos - table.getLong(slot, TIME_NANOS)));
        table.setInt(slot, STATE, SENT);
        table.setInt(slot, STREAM_ID, streamId);
        table.setReference(slot, CARRIER, carrier);
        table.setLong(slot, TIME_NANOS, nowNanos);
        table.setLong(slot, SENT_AT_NANOS, clock.getMonotonicNanos());
        table.setLong(slot, SENT_AT_MILLIS, clock.getEpochMillis());
        pod.writeInProgress = true;
        writtenPods.add(pod);
        parts.counters().addCount(FetchCounter.REQUESTS_SENT, 1);
        pod.nextSlotCheckNanos = Math.min(pod.nextSlotCheckNanos, getCheckNanos(slot));
        parts.wheel().schedulePod(pod, pod.nextSlotCheckNanos);
        return Exchange.WriteDecision.WRITE;
    }

    @Override
    public void endWrites() {
        for (int index = 0; index < writtenPods.size(); index++) {
            writtenPods.get(index).writeInProgress = false;
        }
        writtenPods.clear();
    }

    @Override
    public Runnable deferEndWrites() {
        List<Pod> pods = List.copyOf(writtenPods);
        writtenPods.clear();
        return () -> pods.forEach(pod -> pod.writeInProgress = false);
    }

    @Override
    public void prefetchSlot(int slot, int depth, Prefetcher prefetcher) {
        if (depth == 0) {
            prefetcher.consumeValue(table.getInt(slot, NEXT)
                    + (int) table.getLong(slot, TIME_NANOS)
                    + (table.getCredential(slot) == null ? 0 : 1));
        } else if (depth == 1) {
            prefetcher.consumeValue(
                    table.getUrl(slot).pathStart() + table.getPod(slot).firstSlot + (int) table.getRequester(slot).id);
        } else {
            Requester requester = table.getRequester(slot);
            Credential credential = requester.credential;
            table.getPod(slot).prefetchState(prefetcher);
            prefetcher.consumeValue(requester.context.maxAgeSeconds()
                    + System.identityHashCode(requester.listener)
                    + (credential == null ? 0 : credential.scope().hashCode()));
            parts.coalescer().prefetchHistory(table.getUrl(slot), prefetcher);
        }
    }

    @Override
    public boolean hasRdfBody(int slot, ResponseHead head) {
        return interpreter.hasRdfBody(table.getUrl(slot), head);
    }

    @Override
    public void completeSlot(int slot, long arrivalNanos, ResponseHead head, Body body) {
        Pod pod = table.getPod(slot);
        Waiter waiter = table.loadWaiter(slot, lastWaiter);
        Credential credential = table.getCredential(slot);
        SentRequest sent = new SentRequest(
                waiter.url,
                waiter.location.rules(),
                credential == null ? CredentialScope.ANONYMOUS : credential.scope(),
                table.getLong(slot, SENT_AT_NANOS),
                table.getLong(slot, SENT_AT_MILLIS));
        pod.limiter.recordArrival(arrivalNanos);
        pod.limiter.recordArrivalDelay(arrivalNanos - getSentNanos(slot));
        pod.lastResponseNanos = clock.getNanos();
        pod.silence = null;
        if (pod.queue != null || pod.queuedSlotCount > 0) {
            parts.wheel()
                    .schedulePod(
                            pod, pod.hasBacklog() ? arrivalNanos : Math.max(arrivalNanos, pod.nextBackgroundNanos));
        }
        parts.handlers().permits().recordResponse(waiter.location, sent.sentAtNanos());
        parts.counters().responseTimes.recordDuration(clock.getNanos() - getSentNanos(slot));
        parts.counters().addCount(FetchCounter.BODY_BYTES, body.end() - body.start());
        table.unlinkSlot(slot);
        table.freeSlot(slot);

        Content projected = parts.outcomes().projectBody(waiter, interpreter.getContentType(head), body);
        PodResponse response =
                interpreter.interpretDocument(sent, head, projected == null ? Content.of(body) : projected);
        waiter.wasAdmitted = true;
        boolean isServed = parts.coalescer().publishToSlot(pod, waiter, response, projected == null ? null : body);
        waiter.isReusable = isServed;
        lastWaiter = isServed ? waiter : null;
    }

    @Override
    public void inflateUnsent(int slot) {
        if (table.getInt(slot, STATE) == RESERVED) {
            abandonSlot(slot);
        }
        table.freeSlot(slot);
    }

    @Override
    public Exchange inflateSent(int slot) {
        PodExchange exchange = inflateExchange(slot, PodRequest.State.SENT);
        exchange.sentAtMillis = table.getLong(slot, SENT_AT_MILLIS);
        exchange.request.sentAtNanos = table.getLong(slot, SENT_AT_NANOS);
        exchange.request.pod.addExchange(exchange);
        table.freeSlot(slot);
        return exchange;
    }

    @Override
    public void attachHandle(Exchange exchange, Exchange.Handle handle) {
        ((PodExchange) exchange).handle = handle;
        parts.handlers().stragglers().scheduleCheck((PodExchange) exchange);
    }

    private void abandonSlot(int slot) {
        table.setInt(slot, STATE, ABANDONED);
        parts.host().sendExchange(inflateExchange(slot, PodRequest.State.RESERVED));
    }

    private PodExchange inflateExchange(int slot, PodRequest.State state) {
        PodRequest request = inflateRequest(slot, table.loadWaiter(slot, null));
        request.state = state;
        return new PodExchange(parts.handlers(), request, getHeaderFields(slot), table.getLong(slot, TIME_NANOS));
    }

    private PodRequest inflateRequest(int slot, Waiter waiter) {
        Credential credential = table.getCredential(slot);
        waiter.wasAdmitted = true;
        if (credential != null) {
            waiter.credential = credential;
            waiter.scope = credential.scope();
        }
        PodRequest request =
                new PodRequest(table.getPod(slot), waiter, credential == null ? null : credential.bearerToken(), null);
        request.addWaiter(waiter);
        request.pod.addRequest(request);
        table.unlinkSlot(slot);
        return request;
    }

    private boolean hasStraggler(Pod pod) {
        if (clock.getNanos() >= pod.nextSlotCheckNanos) {
            pod.nextSlotCheckNanos = Long.MAX_VALUE;
            for (int slot = pod.firstSlot; slot != NONE; slot = table.getInt(slot, NEXT)) {
                if (table.getInt(slot, STATE) == SENT) {
                    pod.nextSlotCheckNanos = Math.min(pod.nextSlotCheckNanos, getCheckNanos(slot));
                }
            }
        }
        parts.wheel().schedulePod(pod, pod.nextSlotCheckNanos);
        return clock.getNanos() >= pod.nextSlotCheckNanos;
    }

    private long getCheckNanos(int slot) {
        return getSentNanos(slot)
                + Math.min(
                        hedgeDelayNanos,
                        MILLISECONDS.toNanos(table.getRequester(slot).context.fetchTimeoutMs()));
    }

    /** Returns false if a slot needs more than waiting for its turn. */
    private boolean trySendQueuedSlots(Pod pod) {
        long nowNanos = clock.getNanos();
        PermitGrant grant = getGrant(pod);
        if (grant.permitCount() < SendAuthority.POD_PERMIT_COUNT || RequestDispatcher.isChangingOwner(grant)) {
            return false;
        }
        for (int slot = pod.firstSlot; slot != NONE; slot = table.getInt(slot, NEXT)) {
            if (table.getInt(slot, STATE) != QUEUED) {
                continue;
            }
            long dueNanos = pod.limiter.getFreeCount(grant, nowNanos) > 0
                    ? pod.nextBackgroundNanos
                    : pod.limiter.getNextReleaseNanos(nowNanos);
            if (dueNanos > nowNanos) {
                parts.wheel().schedulePod(pod, Math.min(dueNanos, table.getLong(slot, TIME_NANOS)));
                return table.getLong(slot, TIME_NANOS) > nowNanos;
            }
            Credential credential = table.getCredential(slot);
            Carrier carrier =
                    parts.host().findCarrier(table.getLocation(slot).rules(), getUrl(slot), getHeaderFields(slot));
            if (carrier == null || (credential != null && !credential.equals(table.getRequester(slot).credential))) {
                return false;
            }
            pod.queuedSlotCount--;
            reservePermit(pod, slot, carrier);
        }
        return true;
    }

    private void reservePermit(Pod pod, int slot, Carrier carrier) {
        pod.limiter.reservePermit();
        parts.dispatcher().pacer.recordRequest(pod);
        table.setInt(slot, STATE, RESERVED);
        table.setLong(slot, TIME_NANOS, clock.getNanos());
        carrier.addSlot(slot);
    }

    private boolean hasOpenRequest(Pod pod, DocumentUrl url) {
        for (int slot = pod.firstSlot; slot != NONE; slot = table.getInt(slot, NEXT)) {
            if (table.getInt(slot, URL_HASH) == url.hashCode()) {
                return true;
            }
        }
        return pod.findFirstRequest(url) != null;
    }

    private static boolean isPlain(Pod pod) {
        return pod.queue == null && pod.pauses == null && pod.silence == null && pod.undiscovered == null;
    }

    private PermitGrant getGrant(Pod pod) {
        return parts.handlers().permits().getGrant(pod.location);
    }
}
