package io.ltq.fetch.credential;

import static io.ltq.fetch.credential.CredentialThreads.EXECUTOR;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryDelay;
import io.ltq.api.Reason;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.ForwardingFetchSession;
import io.ltq.engine.spi.LinkHint;
import io.ltq.fetch.credential.ClientCredentialsFetcher.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * While its credential is client credentials, holds requests until there is a token, renews that, and repeats a rejected
 * request once with another token. Otherwise it only forwards. Thread-safe. Its listener takes no lock, because the
 * delegate may hold its own.
 */
final class ClientCredentialsSession extends ForwardingFetchSession {
    private static final Executor RENEWAL_TIMER = CompletableFuture.delayedExecutor(500, MILLISECONDS, EXECUTOR);

    private record Request(int id, String url, FetchPriority priority) {}

    private record SentRequest(Request request, Client client, PodCredential.Dpop token) {}

    /** {@code initialDelayNanos} is the client's fault delay before this session used it. */
    private record ClientUse(Client client, long initialDelayNanos) {}

    private final FetchListener listener;
    private final Function<PodCredential.ClientCredentials, Client> clients;

    /** The requests that may be repeated, by id. */
    private final Map<Integer, SentRequest> sentRequests = new ConcurrentHashMap<>();

    private volatile @Nullable ClientUse clientUse;

    // Guarded by this.
    private List<Request> unflushedRequests = new ArrayList<>();
    private PodCredential.@Nullable IssuedToken installedToken;
    private boolean closed;

    private ClientCredentialsSession(
            FetchSession delegate, FetchListener listener, Function<PodCredential.ClientCredentials, Client> clients) {
        super(delegate);
        this.listener = listener;
        this.clients = clients;
    }

    static FetchSession openSession(
            DocumentFetcher fetcher,
            FetchContext context,
            FetchListener listener,
            Function<PodCredential.ClientCredentials, Client> clients) {
        // No result precedes the first request.
        AtomicReference<FetchListener> receiver = new AtomicReference<>(listener);
        PodCredential.ClientCredentials credentials =
                context.credential() instanceof PodCredential.ClientCredentials given ? given : null;
        ClientCredentialsSession session = new ClientCredentialsSession(
                fetcher.openSession(
                        credentials == null ? context : context.withCredential(new PodCredential.Withheld()),
                        (requestId, result) -> requireNonNull(receiver.get()).onResult(requestId, result)),
                listener,
                clients);
        receiver.set(session::acceptResult);
        if (credentials != null) {
            session.updateCredential(credentials);
        }
        return session;
    }

    /** A hint applies to the delegate's next request, which is another one if requests are held. */
    @Override
    public synchronized void hintLinks(LinkHint hint) {
        if (clientUse == null) {
            super.hintLinks(hint);
        }
    }

    @Override
    public synchronized void requestDocument(int requestId, String url, FetchPriority priority) {
        if (clientUse == null) {
            super.requestDocument(requestId, url, priority);
        } else {
            unflushedRequests.add(new Request(requestId, url, priority));
        }
    }

    @Override
    public synchronized void flushRequests() {
        if (!unflushedRequests.isEmpty()) {
            List<Request> requests = unflushedRequests;
            unflushedRequests = new ArrayList<>();
            sendRequests(requests);
        }
        super.flushRequests();
    }

    @Override
    public synchronized void updateCredential(PodCredential credential) {
        installedToken = null;
        if (credential instanceof PodCredential.ClientCredentials credentials) {
            Client client = clients.apply(credentials);
            ClientUse use = new ClientUse(client, client.calls().getFaultDelayNanos());
            clientUse = use;
            RENEWAL_TIMER.execute(() -> renewToken(use));
        } else {
            clientUse = null;
            super.updateCredential(credential);
        }
    }

    @Override
    public long getFaultDelayNanos() {
        return Math.max(super.getFaultDelayNanos(), getIssuerDelayNanos());
    }

    @Override
    public void recordDelays(DelayAccount account) {
        super.recordDelays(account);
        account.recordTotal(this, QueryDelay.Cause.CLUSTER, getIssuerDelayNanos());
    }

    @Override
    public synchronized void close() {
        closed = true;
        super.close();
    }

    private long getIssuerDelayNanos() {
        ClientUse use = clientUse;
        return use == null ? 0 : Math.max(0, use.client().calls().getFaultDelayNanos() - use.initialDelayNanos());
    }

    /** Requests that are queued at their owners need the next token too, so the renewal cannot wait for a flush. */
    private synchronized void renewToken(ClientUse use) {
        if (!closed && use.equals(clientUse)) {
            CompletableFuture<PodCredential.Dpop> token = use.client().tokens().getToken();
            if (token.isDone() && !token.isCompletedExceptionally()) {
                installToken(use.client(), token.join());
            }
            RENEWAL_TIMER.execute(() -> renewToken(use));
        }
    }

    private void installToken(Client client, PodCredential.Dpop token) {
        PodCredential.IssuedToken issued = client.scope().bindToken(token);
        if (!issued.equals(installedToken)) {
            installedToken = issued;
            super.updateCredential(issued);
        }
    }

    private synchronized void sendRequests(List<Request> requests) {
        ClientUse use = clientUse;
        if (use == null) {
            forwardRequests(requests);
            return;
        }
        CompletableFuture<PodCredential.Dpop> token = use.client().tokens().getToken();
        if (token.isDone()) {
            sendWithToken(requests, use, token);
        } else {
            token.whenCompleteAsync((issued, failure) -> sendWithToken(requests, use, token), EXECUTOR);
        }
    }

    /** {@code token} is done. */
    private synchronized void sendWithToken(
            List<Request> requests, ClientUse use, CompletableFuture<PodCredential.Dpop> token) {
        if (closed) {
            return;
        }
        if (!use.equals(clientUse)) {
            sendRequests(requests);
        } else if (token.isCompletedExceptionally()) {
            FetchResult result =
                    describeFailure(token.handle((issued, failure) -> failure).join());
            requests.forEach(request -> listener.onResult(request.id(), result));
        } else {
            installToken(use.client(), token.join());
            requests.forEach(
                    request -> sentRequests.put(request.id(), new SentRequest(request, use.client(), token.join())));
            forwardRequests(requests);
        }
    }

    private void forwardRequests(List<Request> requests) {
        requests.forEach(request -> super.requestDocument(request.id(), request.url(), request.priority()));
        super.flushRequests();
    }

    private void acceptResult(int requestId, FetchResult result) {
        SentRequest sent = sentRequests.isEmpty() ? null : sentRequests.remove(requestId);
        if (sent != null
                && result instanceof FetchResult.Missed missed
                && missed.reason() == Reason.CREDENTIAL_REJECTED) {
            CompletableFuture.supplyAsync(() -> sent.client().tokens().replaceToken(sent.token()), EXECUTOR)
                    .thenCompose(replacement -> replacement)
                    .whenCompleteAsync((token, failure) -> repeatRequest(sent, token, result), EXECUTOR);
        } else {
            listener.onResult(requestId, result);
        }
    }

    private synchronized void repeatRequest(
            SentRequest sent, PodCredential.@Nullable Dpop token, FetchResult rejection) {
        if (closed) {
            return;
        }
        ClientUse use = clientUse;
        if (use == null || !use.client().equals(sent.client())) {
            sendRequests(List.of(sent.request()));
        } else if (token == null || token.equals(sent.token())) {
            listener.onResult(sent.request().id(), rejection);
        } else {
            installToken(use.client(), token);
            forwardRequests(List.of(sent.request()));
        }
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
