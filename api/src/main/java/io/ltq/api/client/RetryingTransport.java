package io.ltq.api.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a call to one server after another until one answers it or the retry timeout passes. Thread-safe. */
final class RetryingTransport {
    /** An API call; {@code body} is sent as JSON. */
    record Call(
            String method,
            String target,
            @Nullable Object body,
            SignIn signIn,
            OwnerHeader ownerHeader,
            @Nullable IdempotencyKey idempotencyKey,
            CallKind kind) {}

    /** {@code isNew} if no request can have had {@code value} before. */
    record IdempotencyKey(String value, boolean isNew) {}

    /** The value of {@link PodCredential#HEADER_NAME}. Unless it is required, a request that signs in omits it. */
    record OwnerHeader(@Nullable PodCredential credential, boolean isRequired) {}

    /** Selects the timeouts of a call. */
    enum CallKind {
        JSON,
        SUBMISSION,
        RESUME,
        /** A resume that only delivers a credential. It has one attempt, since its stream's reader waits for it. */
        RENEWAL
    }

    /** Decodes a successful response and takes over its body. An {@link IOException} makes the transport retry. */
    interface ResponseReader<T> {
        T readResponse(URI server, InputStream body) throws IOException;
    }

    private record Problem(
            @Nullable ErrorCode code, @Nullable String detail) {}

    private static final long BACKOFF_STEP_MILLIS = 50;
    private static final long EARLY_BACKOFF_MILLIS = 250;
    private static final long MAX_BACKOFF_MILLIS = 2_000;
    private static final int OUTAGE_PER_BACKOFF = 4;
    private static final int MAX_PROOF_ATTEMPTS = 3;
    private static final int MAX_PROBLEM_BYTES = 65_536;

    private final ClientConfig config;
    private final ServerSelector selector;
    private final HttpClient httpClient;

    RetryingTransport(List<URI> servers, ClientConfig config, HttpClient httpClient) {
        this.config = config;
        this.selector = new ServerSelector(servers);
        this.httpClient = httpClient;
    }

    ClientConfig getConfig() {
        return config;
    }

    void recordFailure(URI server) {
        selector.recordFailure(server);
    }

    /** {@code calls} returns the call anew for each attempt, because its credential may have been renewed meanwhile. */
    <T> T sendCall(Supplier<Call> calls, Consumer<ConnectionAttempt> observer, ResponseReader<T> reader) {
        try {
            return retryCall(calls, observer, reader);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new LtqException(ErrorCode.UNAVAILABLE, "interrupted while waiting for a server", exception);
        }
    }

    private <T> T retryCall(Supplier<Call> calls, Consumer<ConnectionAttempt> observer, ResponseReader<T> reader)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Duration responseTimeout = config.responseTimeout();
        int proofRefusalCount = 0;
        for (int failureCount = 0; ; failureCount++) {
            Call call = calls.get();
            URI server = selector.selectServer();
            // Retry-After on a 503 counts whole seconds, far longer than a takeover needs.
            long delayMillis = computeBackoffMillis(failureCount, System.nanoTime() - startNanos);
            LtqException failure;
            try {
                HttpResponse<InputStream> response = sendRequest(
                        server, call, failureCount == 0 ? getFirstResponseTimeout(call) : responseTimeout, observer);
                selector.recordResponse(server);
                if (response.statusCode() / 100 == 2) {
                    return reader.readResponse(server, response.body());
                }
                failure = readProblem(response);
                if (failure.getCode() == ErrorCode.BUSY) {
                    delayMillis = computeBusyDelayMillis(response);
                } else if (failure.getCode() == ErrorCode.UNAVAILABLE && call.kind() == CallKind.SUBMISSION) {
                    selector.recordUnready(server);
                } else if (isProofRefused(response) && ++proofRefusalCount < MAX_PROOF_ATTEMPTS) {
                    continue;
                }
            } catch (IOException exception) {
                selector.recordFailure(server);
                failure = new LtqException(
                        ErrorCode.UNAVAILABLE, "no answer from " + server + ": " + exception, exception);
                if (exception instanceof HttpTimeoutException) {
                    responseTimeout = responseTimeout.multipliedBy(2);
                }
            }
            if (call.kind() == CallKind.RENEWAL
                    || System.nanoTime() - startNanos
                            >= getRetryTimeout(failure.getCode()).toNanos()) {
                throw failure;
            }
            Thread.sleep(delayMillis);
        }
    }

    /** A proxy or the JDK repeats a request whose node has failed, with the proof that this node has spent. */
    private static boolean isProofRefused(HttpResponse<?> response) {
        return response.headers().firstValue("WWW-Authenticate").orElse("").contains("invalid_dpop_proof");
    }

    /** A resume often follows the pause of a node that this client has not noticed, and is safe to repeat. */
    private Duration getFirstResponseTimeout(Call call) {
        return call.kind() == CallKind.RESUME || call.kind() == CallKind.RENEWAL
                ? Collections.min(List.of(config.silenceTimeout(), config.responseTimeout()))
                : config.responseTimeout();
    }

    private Duration getRetryTimeout(ErrorCode code) {
        return switch (code) {
            case UNAVAILABLE -> config.retryTimeout();
            case BUSY -> config.busyTimeout();
            default -> Duration.ZERO;
        };
    }

    private HttpResponse<InputStream> sendRequest(
            URI server, Call call, Duration responseTimeout, Consumer<ConnectionAttempt> observer)
            throws IOException, InterruptedException {
        HttpRequest request = buildRequest(server, call, responseTimeout);
        Duration readTimeout = call.kind() == CallKind.JSON ? responseTimeout : config.silenceTimeout();
        long startNanos = System.nanoTime();
        try {
            HttpResponse<InputStream> response = httpClient.send(request, headers -> new TimedBodyStream(readTimeout));
            observer.accept(new ConnectionAttempt(
                    server, call.target(), startNanos, System.nanoTime(), response.statusCode(), null));
            return response;
        } catch (IOException exception) {
            observer.accept(new ConnectionAttempt(
                    server,
                    call.target(),
                    startNanos,
                    System.nanoTime(),
                    ConnectionAttempt.NO_RESPONSE,
                    exception.toString()));
            throw exception;
        }
    }

    private static HttpRequest buildRequest(URI server, Call call, Duration responseTimeout)
            throws JsonProcessingException {
        URI url = URI.create(server + call.target());
        HttpRequest.Builder builder = HttpRequest.newBuilder(url)
                .timeout(responseTimeout)
                .header("Accept", call.kind() == CallKind.JSON ? "application/json" : "application/x-ndjson");
        Map<String, String> signInHeaders = call.signIn().createHeaders(call.method(), url);
        for (Map.Entry<String, String> header : signInHeaders.entrySet()) {
            try {
                builder.header(header.getKey(), header.getValue());
            } catch (IllegalArgumentException exception) {
                // The cause is dropped because its message contains the token.
                throw new LtqException(
                        ErrorCode.INVALID_TOKEN, "the token contains characters that a header cannot carry");
            }
        }
        if (call.idempotencyKey() != null) {
            builder.header("Idempotency-Key", call.idempotencyKey().value());
            if (call.idempotencyKey().isNew()) {
                builder.header("Ltq-First-Attempt", "true");
            }
        }
        OwnerHeader owner = call.ownerHeader();
        if (owner.credential() != null && (owner.isRequired() || signInHeaders.isEmpty())) {
            builder.header(
                    PodCredential.HEADER_NAME,
                    Json.MAPPER
                            .writer()
                            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                            .writeValueAsString(owner.credential()));
        }
        if (call.body() == null) {
            return builder.method(call.method(), BodyPublishers.noBody()).build();
        }
        return builder.header("Content-Type", "application/json")
                .method(call.method(), BodyPublishers.ofByteArray(Json.encodeValue(call.body())))
                .build();
    }

    private static LtqException readProblem(HttpResponse<InputStream> response) throws IOException {
        JsonProcessingException cause = null;
        try (InputStream body = response.body()) {
            Problem problem = Json.MAPPER.readValue(body.readNBytes(MAX_PROBLEM_BYTES), Problem.class);
            if (problem != null && problem.code() != null && problem.detail() != null) {
                return new LtqException(problem.code(), problem.detail());
            }
        } catch (JsonProcessingException exception) {
            cause = exception;
        }
        // A proxy's or load balancer's response.
        ErrorCode code = switch (response.statusCode()) {
            case 429 -> ErrorCode.BUSY;
            case 502, 503, 504 -> ErrorCode.UNAVAILABLE;
            default -> ErrorCode.INTERNAL_ERROR;
        };
        return new LtqException(
                code, response.uri() + " answered HTTP " + response.statusCode() + " without a problem body", cause);
    }

    /** Retries quickly for as long as a takeover lasts, and then ever more slowly, since the cause may be overload. */
    static long computeBackoffMillis(int failureCount, long outageNanos) {
        long earlyMillis = Math.min(failureCount * BACKOFF_STEP_MILLIS, EARLY_BACKOFF_MILLIS);
        long lateMillis = Math.min(TimeUnit.NANOSECONDS.toMillis(outageNanos) / OUTAGE_PER_BACKOFF, MAX_BACKOFF_MILLIS);
        return addJitter(Math.max(earlyMillis, lateMillis));
    }

    private static long computeBusyDelayMillis(HttpResponse<?> response) {
        long seconds = response.headers()
                .firstValue("Retry-After")
                .filter(value -> value.matches("\\d{1,3}"))
                .map(Long::parseLong)
                .orElse(1L);
        return addJitter(Math.max(seconds * 1000, BACKOFF_STEP_MILLIS));
    }

    /** Adds up to 50%, so that refused clients do not return together. */
    static long addJitter(long delayMillis) {
        return (long) (delayMillis * ThreadLocalRandom.current().nextDouble(1, 1.5));
    }
}
