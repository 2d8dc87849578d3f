package io.ltq.server;

import com.google.common.hash.Hashing;
import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Serves documents without a network. {@code /N} has the values N down to 1; {@code /held} has the value 0 and is
 * answered only after {@link #releaseHeldDocument}; {@code /hub} links to 200,000 others; every other URL is absent.
 */
final class FakePods implements DocumentFetcher {
    static final String ORIGIN = "https://pod.invalid/";
    static final int HUB_LINK_COUNT = 200_000;

    /** Further bodies, by their path. */
    final Map<String, String> documents = new ConcurrentHashMap<>();

    /** Blocks the opening of sessions, which precedes a query's acceptance. */
    volatile CompletableFuture<Void> sessionGate = CompletableFuture.completedFuture(null);

    volatile long faultDelayNanos;
    final List<FetchContext> contexts = new CopyOnWriteArrayList<>();
    final List<PodCredential> updatedCredentials = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> heldDocumentReleased = new CompletableFuture<>();

    void releaseHeldDocument() {
        heldDocumentReleased.complete(null);
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        contexts.add(context);
        sessionGate.join();
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                String name = url.substring(ORIGIN.length()).split("#", 2)[0];
                (name.equals("held") ? heldDocumentReleased : CompletableFuture.completedFuture(null))
                        .thenRun(() -> listener.onResult(requestId, createResult(name)));
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return faultDelayNanos;
            }

            @Override
            public void updateCredential(PodCredential credential) {
                updatedCredentials.add(credential);
            }

            @Override
            public void close() {}
        };
    }

    private FetchResult createResult(String name) {
        Stream<String> triples;
        if (documents.containsKey(name)) {
            triples = Stream.of(documents.get(name));
        } else if (name.equals("held")) {
            triples = Stream.of("<> <value> 0 .");
        } else if (name.equals("hub")) {
            triples = IntStream.range(0, HUB_LINK_COUNT).mapToObj(index -> "<> <link> <member-" + index + "> .");
        } else if (Character.isDigit(name.charAt(0))) {
            triples = IntStream.range(-Integer.parseInt(name), 0).mapToObj(index -> "<> <value> " + -index + " .");
        } else {
            return new FetchResult.Absent(404);
        }
        byte[] body = triples.collect(Collectors.joining("\n")).getBytes(StandardCharsets.UTF_8);
        byte[] hash = Hashing.sha256().hashBytes(body).asBytes();
        return new FetchResult.Fetched(
                body, "text/turtle", hash, Access.ANONYMOUS, System.currentTimeMillis(), System.nanoTime(), 0);
    }
}
