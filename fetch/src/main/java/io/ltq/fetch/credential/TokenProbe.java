package io.ltq.fetch.credential;

import static io.ltq.fetch.credential.CredentialThreads.EXECUTOR;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a token still reads a private document that one query has read. A document is private if an anonymous
 * request for it is refused. Thread-safe. No method calls the fetcher on the caller's thread, so a listener may use it.
 */
final class TokenProbe implements AutoCloseable {
    /** The checks leave most of a pod's request rate to the query. */
    private static final Executor CHECK_TIMER = CompletableFuture.delayedExecutor(300, MILLISECONDS, EXECUTOR);

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int CANDIDATES_PER_BATCH = 4;
    private static final FetchResult CANCELLED = new FetchResult.Missed(Reason.CANCELLED, 0);

    private final DocumentFetcher fetcher;
    private final FetchContext context;
    private final TimeSource time;

    // Guarded by this.
    private final Queue<String> candidateUrls = new ArrayDeque<>();
    private final Set<PodCredential> rejectedCredentials = new HashSet<>();
    private final Map<PodCredential, CompletableFuture<Boolean>> unstartedChecks = new HashMap<>();
    private final Set<Runnable> cancellations = new HashSet<>();
    private CompletableFuture<?> nextCheckStart = completedFuture(null);
    private @Nullable String privateUrl;
    private int readCount;
    private int nextCandidateIndex;
    private boolean closed;

    TokenProbe(DocumentFetcher fetcher, FetchContext context, TimeSource time) {
        this.fetcher = fetcher;
        this.context = context;
        this.time = time;
    }

    /** Returns the status with which a pod may hide a document from an anonymous request, or else 0. */
    static int getRefusalStatus(FetchResult result) {
        if (result instanceof FetchResult.Denied denied) {
            return denied.httpStatus();
        }
        return result instanceof FetchResult.Absent absent && absent.httpStatus() == HttpResponseStatus.NOT_FOUND.code()
                ? absent.httpStatus()
                : 0;
    }

    /** The gaps between the candidates grow geometrically, so that a query over public documents has few to test. */
    synchronized void recordRead(String url) {
        if (privateUrl == null && readCount++ == nextCandidateIndex) {
            nextCandidateIndex += 1 + nextCandidateIndex / 4;
            candidateUrls.add(url);
        }
    }

    /** Returns whether a request with {@code credential} that is sent after this call fails to read the private document. */
    synchronized CompletableFuture<Boolean> checkRejection(PodCredential credential) {
        if (rejectedCredentials.contains(credential)) {
            return completedFuture(true);
        }
        if (privateUrl == null && candidateUrls.isEmpty()) {
            return completedFuture(false);
        }
        return unstartedChecks.computeIfAbsent(credential, unused -> {
            CompletableFuture<Boolean> check =
                    nextCheckStart.thenComposeAsync(ignored -> runCheck(credential), EXECUTOR);
            nextCheckStart = check.thenRunAsync(() -> {}, CHECK_TIMER);
            return check;
        });
    }

    /** Requests {@code url} in a session of its own, and accepts no earlier response. */
    synchronized CompletableFuture<FetchResult> fetchDocument(
            String url, FetchPriority priority, @Nullable PodCredential credential) {
        if (closed) {
            return completedFuture(CANCELLED);
        }
        CompletableFuture<FetchResult> response = new CompletableFuture<>();
        Runnable cancellation = () -> response.complete(CANCELLED);
        cancellations.add(cancellation);
        EXECUTOR.execute(() -> {
            FetchSession session =
                    fetcher.openSession(createContext(credential), (requestId, result) -> response.complete(result));
            session.requestDocument(0, url, priority);
            session.flushRequests();
            response.thenRunAsync(() -> closeFetch(session, cancellation), EXECUTOR);
        });
        return response;
    }

    @Override
    public void close() {
        List<Runnable> openCancellations;
        synchronized (this) {
            closed = true;
            openCancellations = List.copyOf(cancellations);
        }
        openCancellations.forEach(Runnable::run);
    }

    /** The refusals that arrive before the request with {@code credential} share it. */
    private CompletableFuture<Boolean> runCheck(PodCredential credential) {
        return findPrivateUrl().thenCompose(url -> {
            synchronized (this) {
                unstartedChecks.remove(credential);
            }
            return url == null ? completedFuture(false) : testCredential(url, credential, 1);
        });
    }

    private CompletableFuture<Boolean> testCredential(String url, PodCredential credential, int attemptCount) {
        return fetchDocument(url, FetchPriority.URGENT, credential).thenCompose(result -> {
            boolean isUnconfirmed = recordCheck(credential, result);
            boolean isRepeatable = result instanceof FetchResult.Missed missed
                    && (missed.reason() == Reason.HTTP_ERROR || missed.reason() == Reason.UNREACHABLE);
            return isRepeatable && attemptCount < MAX_ATTEMPT_COUNT
                    ? completedFuture(url)
                            .thenComposeAsync(unused -> testCredential(url, credential, attemptCount + 1), CHECK_TIMER)
                    : completedFuture(isUnconfirmed);
        });
    }

    /** Only a read confirms the token. After a failure other than a refusal, the next check tests it again. */
    private synchronized boolean recordCheck(PodCredential credential, FetchResult result) {
        if (getRefusalStatus(result) != 0
                || (result instanceof FetchResult.Missed missed && missed.reason() == Reason.CREDENTIAL_REJECTED)) {
            rejectedCredentials.add(credential);
        }
        return rejectedCredentials.contains(credential) || !(result instanceof FetchResult.Fetched);
    }

    /** A candidate stays in the queue during its test, so that a refusal that arrives meanwhile gets a check. */
    private synchronized CompletableFuture<@Nullable String> findPrivateUrl() {
        if (privateUrl != null || candidateUrls.isEmpty()) {
            return completedFuture(privateUrl);
        }
        List<String> batch = candidateUrls.stream().limit(CANDIDATES_PER_BATCH).toList();
        Stream<CompletableFuture<Void>> tests = batch.stream()
                .map(url -> fetchDocument(url, FetchPriority.URGENT, null)
                        .thenAccept(result -> recordAnonymousResult(url, result)));
        return CompletableFuture.allOf(tests.toArray(CompletableFuture[]::new)).thenCompose(unused -> findPrivateUrl());
    }

    private synchronized void recordAnonymousResult(String url, FetchResult result) {
        if (privateUrl == null && getRefusalStatus(result) != 0) {
            privateUrl = url;
        }
        candidateUrls.remove(url);
    }

    private FetchContext createContext(@Nullable PodCredential credential) {
        long nowNanos = time.getNanos();
        return new FetchContext(
                        context.user(),
                        credential,
                        nowNanos,
                        nowNanos + (context.deadlineNanos() - context.acceptedAtNanos()),
                        context.fetchTimeoutMs(),
                        0)
                .withPredicates(context.predicates());
    }

    private void closeFetch(FetchSession session, Runnable cancellation) {
        session.close();
        synchronized (this) {
            cancellations.remove(cancellation);
        }
    }
}
