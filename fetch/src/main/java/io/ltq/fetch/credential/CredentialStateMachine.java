package io.ltq.fetch.credential;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.credential.ClientCredentialsFetcher.Client;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one query's requests are sent, held, repeated or failed while ltq obtains its tokens. Each credential that the
 * session gets is a new <em>generation</em>. A rejected request is repeated at most once, and only in a later generation.
 *
 * <p>Invariant: one token is awaited exactly in the states {@code SUSPECT} and {@code RENEWING}, and nothing is held
 * in the others. Confined to {@link #loop}, which also runs its timer.
 */
final class CredentialStateMachine {
    /** Requests that are queued at their owners need the next token too, so a renewal cannot wait for the next request. */
    private static final long RENEWAL_INTERVAL_MS = 500;

    private enum State {
        /** Requests are sent. */
        VALID,
        /** A pod has rejected the token, and another is requested. Requests are still sent, since other pods may accept it. */
        SUSPECT,
        /** There is no unexpired token yet. Requests are held. */
        RENEWING,
        /** The issuer gives no token. Requests fail until it is asked again. */
        REJECTED
    }

    record Request(int id, String url, FetchPriority priority) {}

    private record SentRequest(Request request, int generation) {}

    private record Rejection(Request request, FetchResult result) {}

    private final EventExecutor loop;
    private final FetchSession session;
    private final FetchListener listener;
    private final Future<?> renewalTimer;
    private final List<Request> heldRequests = new ArrayList<>();
    private final List<Rejection> heldRejections = new ArrayList<>();

    /** The requests that may be repeated, by id. */
    private final Int2ObjectMap<SentRequest> sentRequests = new Int2ObjectOpenHashMap<>();

    private State state = State.VALID;
    private int generation;

    /** Until the first batch, the query's thread may still call {@link #session}. */
    private boolean hasBatch;

    private @Nullable Client client;
    private PodCredential.@Nullable Dpop token;

    CredentialStateMachine(EventExecutor loop, FetchSession session, FetchListener listener) {
        this.loop = loop;
        this.session = session;
        this.listener = listener;
        renewalTimer =
                loop.scheduleWithFixedDelay(this::updateState, RENEWAL_INTERVAL_MS, RENEWAL_INTERVAL_MS, MILLISECONDS);
    }

    /** Runs {@code task} on the loop, unless this or the loop has stopped by then. Thread-safe. */
    void submitTask(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                if (!renewalTimer.isCancelled()) {
                    task.run();
                }
            });
        }
    }

    /** Uses the tokens of {@code newClient}, or else {@code credential} itself, also for all that is held. */
    void replaceCredential(PodCredential credential, @Nullable Client newClient) {
        client = newClient;
        token = null;
        state = State.VALID;
        generation++;
        if (newClient == null) {
            session.updateCredential(credential);
        }
        heldRejections.forEach(rejection -> heldRequests.add(rejection.request()));
        heldRejections.clear();
        updateState();
    }

    void submitRequests(List<Request> requests) {
        hasBatch = true;
        heldRequests.addAll(requests);
        updateState();
    }

    void acceptResult(int requestId, FetchResult result) {
        SentRequest sent = sentRequests.remove(requestId);
        if (sent == null
                || !(result instanceof FetchResult.Missed missed && missed.reason() == Reason.CREDENTIAL_REJECTED)) {
            listener.onResult(requestId, result);
        } else if (sent.generation() != generation && state != State.RENEWING) {
            sendRequest(sent.request());
            session.flushRequests();
        } else if (isAwaitingToken()) {
            heldRejections.add(new Rejection(sent.request(), result));
        } else if (state == State.VALID && client != null && token != null) {
            heldRejections.add(new Rejection(sent.request(), result));
            awaitToken(State.SUSPECT, client, client.tokens().replaceToken(token));
        } else {
            listener.onResult(requestId, result);
        }
    }

    void close() {
        renewalTimer.cancel(false);
        session.close();
    }

    private boolean isAwaitingToken() {
        return state == State.SUSPECT || state == State.RENEWING;
    }

    private void updateState() {
        if (client != null && !isAwaitingToken()) {
            awaitToken(State.RENEWING, client, client.tokens().getToken());
        } else if (state != State.RENEWING) {
            sendHeldRequests();
        }
    }

    private void awaitToken(State waitingState, Client tokenClient, CompletableFuture<PodCredential.Dpop> future) {
        state = waitingState;
        if (future.isDone()) {
            acceptToken(tokenClient, future);
        } else {
            int awaitedGeneration = generation;
            future.whenComplete((issued, failure) -> submitTask(() -> {
                if (generation == awaitedGeneration) {
                    acceptToken(tokenClient, future);
                }
            }));
        }
    }

    /** {@code future} is done. */
    private void acceptToken(Client tokenClient, CompletableFuture<PodCredential.Dpop> future) {
        Throwable failure = future.handle((issued, error) -> error).join();
        boolean isReplaced = failure == null && !future.join().equals(token);
        if (isReplaced) {
            token = future.join();
            generation++;
            session.updateCredential(tokenClient.scope().bindToken(token));
        }
        for (Rejection rejection : heldRejections) {
            if (isReplaced) {
                sendRequest(rejection.request());
            } else {
                listener.onResult(rejection.request().id(), rejection.result());
            }
        }
        heldRejections.clear();
        if (failure != null && state == State.RENEWING) {
            state = State.REJECTED;
            FetchResult result = describeFailure(failure);
            heldRequests.forEach(request -> listener.onResult(request.id(), result));
            heldRequests.clear();
        } else {
            state = State.VALID;
            sendHeldRequests();
        }
    }

    private void sendHeldRequests() {
        for (Request request : heldRequests) {
            sentRequests.put(request.id(), new SentRequest(request, generation));
            sendRequest(request);
        }
        heldRequests.clear();
        if (hasBatch) {
            session.flushRequests();
        }
    }

    private void sendRequest(Request request) {
        session.requestDocument(request.id(), request.url(), request.priority());
    }

    /** A token request that was skipped says nothing about the credential. */
    private static FetchResult describeFailure(Throwable failure) {
        if (!(failure.getCause() instanceof LtqException cause)) {
            return new FetchResult.Missed(Reason.CREDENTIAL_REJECTED, 0, "the credential yields no token");
        }
        Reason reason = switch (cause.getCode()) {
            case BUSY -> Reason.POD_RATE_LIMIT;
            case UNAVAILABLE -> Reason.POD_UNAVAILABLE;
            default -> Reason.CREDENTIAL_REJECTED;
        };
        return new FetchResult.Missed(reason, 0, cause.getDetail());
    }
}
