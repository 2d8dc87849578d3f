package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.cache.ResponseInterpreter.Content;
import io.ltq.fetch.cache.ResponseInterpreter.SentRequest;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.ResponseHead;

/** Turns the end of an exchange into a retry or a published response. Confined to the scheduler's event loop. */
final class ResponseHandler {
    private final ResponseInterpreter interpreter = new ResponseInterpreter();
    private final FetchCounters counters;
    private final RetryPolicy retries;
    private final StorageDiscovery discovery;
    private final RequestCoalescer coalescer;
    private final WaiterOutcomes outcomes;

    ResponseHandler(
            FetchCounters counters,
            RetryPolicy retries,
            StorageDiscovery discovery,
            RequestCoalescer coalescer,
            WaiterOutcomes outcomes) {
        this.counters = counters;
        this.retries = retries;
        this.discovery = discovery;
        this.coalescer = coalescer;
        this.outcomes = outcomes;
    }

    /** Returns whether the body is needed. If not, the request has ended. */
    boolean acceptHead(PodExchange exchange, ResponseHead head) {
        PodRequest request = exchange.request;
        discovery.inspectResponse(request, head);
        if (retries.tryRetryResponse(request, discovery.getCurrentPod(request), exchange.getHeaderFields(), head)) {
            return false;
        }
        if (interpreter.hasRdfBody(request.url, head)) {
            return true;
        }
        PodResponse response = interpreter.interpretHead(describeRequest(exchange), head, request.revalidated);
        if (response.result() instanceof FetchResult.Fetched) {
            counters.addCount(FetchCounter.NOT_MODIFIED, 1);
        }
        coalescer.publishResponse(request, response);
        return false;
    }

    /** A borrowed body is parsed in place if one waiter reads it, and is then copied only for the cache. */
    void acceptDocument(PodExchange exchange, ResponseHead head, Body body) {
        counters.addCount(FetchCounter.BODY_BYTES, body.end() - body.start());
        Waiter reader = body.isBorrowed() ? exchange.request.findSoleWaiter() : null;
        String contentType = interpreter.getLinkedContentType(exchange.request.url, head);
        Content projected = reader == null ? null : outcomes.projectBody(reader, contentType, body);
        PodResponse response = interpreter.interpretDocument(
                describeRequest(exchange), head, contentType, projected == null ? Content.of(body) : projected);
        coalescer.publishResponse(exchange.request, response, projected == null ? null : body);
    }

    void acceptFailure(PodRequest request, Failure failure, boolean isAuthorized) {
        retries.handleFailure(request, failure, isAuthorized);
    }

    private static SentRequest describeRequest(PodExchange exchange) {
        PodRequest request = exchange.request;
        return new SentRequest(
                request.url, request.location.rules(), request.scope, request.sentAtNanos, exchange.sentAtMillis);
    }
}
