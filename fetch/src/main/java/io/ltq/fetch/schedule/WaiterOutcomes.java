package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.cache.ResponseInterpreter.Content;
import io.ltq.fetch.http.Body;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** The ways in which a waiter leaves its request: with a result, for another attempt, or back to its session. */
final class WaiterOutcomes {
    /** The result of a request that got a 401, whatever kept the anonymous one from replacing it. */
    private static final FetchResult REJECTION =
            ResponseInterpreter.describeStatus(Reason.CREDENTIAL_REJECTED, HttpResponseStatus.UNAUTHORIZED.code());

    private static final int MAX_RETRY_COUNT = 3;

    private final SchedulerHost host;
    private final RunningClock clock;
    private final FetchCounters counters;
    private final TripleBlockWriter blockWriter = new TripleBlockWriter();
    private FetchResult.@Nullable Fetched lastDocument;
    private FetchResult.@Nullable Fetched lastProjected;

    WaiterOutcomes(SchedulerHost host, RunningClock clock, FetchCounters counters) {
        this.host = host;
        this.clock = clock;
        this.counters = counters;
    }

    void completeWaiter(Waiter waiter, FetchResult result) {
        discardWaiter(waiter);
        if (!(result instanceof FetchResult.Missed)) {
            waiter.recordRecovery(clock.getMonotonicNanos());
        }
        FetchResult reported = waiter.wasRejected && !(result instanceof FetchResult.Fetched)
                ? REJECTION
                : waiter.requester.credential != null && waiter.credential == null ? markWithheld(result) : result;
        if (waiter.requester.isClosed()) {
            return;
        }
        FetchResult projected =
                reported instanceof FetchResult.Fetched document ? projectDocument(waiter, document) : reported;
        if (waiter.requester.isBatched) {
            host.postResult(waiter.requester, waiter.requestId, projected, waiter.isUrgent());
        } else {
            waiter.requester.reportResult(waiter.requestId, projected);
        }
    }

    /** {@code reason} is {@code POD_RATE_LIMIT} or {@code POD_UNAVAILABLE}. */
    void skipWaiter(Waiter waiter, Reason reason) {
        counters.addCount(
                reason == Reason.POD_RATE_LIMIT ? FetchCounter.SKIPPED_RATE_LIMIT : FetchCounter.SKIPPED_UNAVAILABLE,
                1);
        completeWaiter(waiter, new FetchResult.Missed(reason, 0));
    }

    /** Servers hide private documents behind 404 as well as 401 and 403. */
    private static FetchResult markWithheld(FetchResult result) {
        if (result instanceof FetchResult.Denied denied) {
            return new FetchResult.Missed(Reason.CREDENTIAL_WITHHELD, denied.httpStatus());
        }
        return result instanceof FetchResult.Absent absent && absent.httpStatus() == HttpResponseStatus.NOT_FOUND.code()
                ? new FetchResult.Missed(Reason.CREDENTIAL_WITHHELD, absent.httpStatus())
                : result;
    }

    /** Replaces a body, while it is in the processor's cache, with the triples that the waiter's query uses. */
    @SuppressWarnings("ReferenceEquality") // The waiters of one response are completed in a row, with one instance.
    FetchResult.Fetched projectDocument(Waiter waiter, FetchResult.Fetched document) {
        PredicateSet predicates = waiter.getPredicates();
        if (predicates == null || document.projection() != null) {
            return document;
        }
        if (document == lastDocument && lastProjected != null && predicates.equals(lastProjected.projection())) {
            return lastProjected;
        }
        FetchResult.Fetched projected = document.projectTriples(waiter.url.text(), predicates, blockWriter);
        if (projected.projection() != null) {
            lastDocument = document;
            lastProjected = projected;
        }
        return projected;
    }

    /** As {@link #projectDocument}, without a copy of {@code body}. Returns null if that is not possible. */
    @Nullable
    Content projectBody(Waiter waiter, String contentType, Body body) {
        PredicateSet predicates = waiter.getPredicates();
        byte[] block = predicates == null
                ? null
                : blockWriter.writeBlock(
                        waiter.url.bytes(), contentType, body.array(), body.start(), body.end(), predicates);
        return block == null ? null : new Content(block, body.sha256(), predicates);
    }

    /** Ends a waiter without a result. */
    void discardWaiter(Waiter waiter) {
        waiter.setFaultDelayed(false, clock.getMonotonicNanos());
        counters.addCount(FetchCounter.DOCUMENTS_ENDED, 1);
    }

    /** Hands a waiter back to its session, which sends it to the pod's new owner. */
    void returnWaiter(Waiter waiter) {
        discardWaiter(waiter);
        if (!waiter.requester.isClosed()) {
            requireNonNull(waiter.requester.returnListener).accept(waiter.requestId);
        }
    }

    /** Schedules the waiter again, for a reason that is not the pod's. */
    void resubmitWaiter(Waiter waiter) {
        waiter.setFaultDelayed(false, clock.getMonotonicNanos());
        host.resubmitWaiter(waiter);
    }

    /** Schedules the waiter again with a new permit, or completes it with {@code finalResult} after too many retries. */
    void retryWaiter(Waiter waiter, FetchResult finalResult) {
        if (++waiter.retryCount > MAX_RETRY_COUNT) {
            completeWaiter(waiter, finalResult);
        } else {
            counters.addCount(FetchCounter.RETRIES, 1);
            resubmitWaiter(waiter);
        }
    }
}
