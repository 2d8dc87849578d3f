package io.ltq.fetch.credential;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.api.TokenClaims;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.ForwardingFetchSession;
import io.ltq.engine.spi.TimeSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds a 403 or 404 to a token that states no expiry until a {@link TokenProbe} has tested that token, because many pods
 * treat an expired token as none. Thread-safe.
 */
public record OpaqueTokenFetcher(DocumentFetcher delegate, TimeSource time) implements DocumentFetcher {
    /** {@code credential} is the session's at the time of the request. */
    private record Request(int id, String url, FetchPriority priority, PodCredential credential) {}

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        if (!hasUnknownExpiry(context.credential())) {
            return delegate.openSession(context, listener);
        }
        // No result precedes the first request.
        AtomicReference<FetchListener> receiver = new AtomicReference<>(listener);
        Session session = new Session(
                delegate.openSession(
                        context,
                        (requestId, result) -> requireNonNull(receiver.get()).onResult(requestId, result)),
                listener,
                new TokenProbe(delegate, context, time),
                requireNonNull(context.credential()));
        receiver.set(session::acceptResult);
        return session;
    }

    private static boolean hasUnknownExpiry(@Nullable PodCredential credential) {
        return (credential instanceof PodCredential.Bearer || credential instanceof PodCredential.Dpop)
                && TokenClaims.parseCredential(credential).findExpiryMillis().isEmpty();
    }

    private static final class Session extends ForwardingFetchSession {
        private final FetchListener listener;
        private final TokenProbe probe;
        private final Map<Integer, Request> openRequests = new ConcurrentHashMap<>();
        private volatile PodCredential credential;

        Session(FetchSession delegate, FetchListener listener, TokenProbe probe, PodCredential credential) {
            super(delegate);
            this.listener = listener;
            this.probe = probe;
            this.credential = credential;
        }

        @Override
        public void requestDocument(int requestId, String url, FetchPriority priority) {
            openRequests.put(requestId, new Request(requestId, url, priority, credential));
            super.requestDocument(requestId, url, priority);
        }

        @Override
        public void recordRestoredRead(String url) {
            probe.recordRead(url);
        }

        @Override
        public void updateCredential(PodCredential newCredential) {
            super.updateCredential(newCredential);
            credential = newCredential;
        }

        @Override
        public void close() {
            probe.close();
            super.close();
        }

        void acceptResult(int requestId, FetchResult result) {
            Request request = openRequests.remove(requestId);
            if (request == null) {
                listener.onResult(requestId, result);
            } else {
                checkResult(request, result);
            }
        }

        private void checkResult(Request request, FetchResult result) {
            if (result instanceof FetchResult.Fetched document && document.access() == Access.CREDENTIALED) {
                probe.recordRead(request.url());
            }
            int status = TokenProbe.getRefusalStatus(result);
            if (status == 0) {
                listener.onResult(request.id(), result);
                return;
            }
            probe.checkRejection(request.credential()).thenAccept(isRejected -> {
                if (isRejected) {
                    repeatOrFailRequest(request, status);
                } else {
                    listener.onResult(request.id(), result);
                }
            });
        }

        private void repeatOrFailRequest(Request request, int status) {
            PodCredential current = credential;
            if (current.equals(request.credential())) {
                listener.onResult(
                        request.id(),
                        new FetchResult.Missed(
                                Reason.CREDENTIAL_REJECTED,
                                status,
                                "The token no longer reads a private document that this query has read"));
            } else {
                Request repetition = new Request(request.id(), request.url(), request.priority(), current);
                probe.fetchDocument(request.url(), request.priority(), current)
                        .thenAccept(result -> checkResult(repetition, result));
            }
        }
    }
}
