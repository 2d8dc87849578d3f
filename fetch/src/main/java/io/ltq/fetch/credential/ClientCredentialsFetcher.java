package io.ltq.fetch.credential;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.netty.util.concurrent.EventExecutorGroup;

/**
 * Exchanges client credentials for tokens at the query's own node, and passes those to another fetcher in the client's
 * scope. One token thus serves the owners of all pods, and the client's later queries. Thread-safe.
 */
public final class ClientCredentialsFetcher implements DocumentFetcher {
    /** The largest client takes about 200 KiB: its token, and its secret twice. An evicted one costs another token. */
    private static final long MAX_CLIENT_COUNT = Runtime.getRuntime().maxMemory() / 32 / (200 << 10);

    record Client(CredentialScope scope, RenewingTokenSource tokens, FetcherIssuerCalls calls) {}

    private final DocumentFetcher delegate;
    private final EventExecutorGroup loops;
    private final TimeSource time;
    private final Cache<CredentialScope, Client> clients;

    /** {@code loops} run the token requests, and the sessions that have client credentials. */
    public ClientCredentialsFetcher(DocumentFetcher delegate, EventExecutorGroup loops, TimeSource time) {
        this.loops = loops;
        this.delegate = delegate;
        this.time = time;
        clients = Caffeine.newBuilder()
                .maximumSize(MAX_CLIENT_COUNT)
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .ticker(time::getNanos)
                .executor(Runnable::run)
                .build();
    }

    /** A session with any credential is wrapped, because a resume may replace that with client credentials. */
    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        return context.credential() == null
                ? delegate.openSession(context, listener)
                : CredentialSession.openSession(
                        delegate, context, listener, loops, credentials -> getClient(credentials, context.user()));
    }

    private Client getClient(PodCredential.ClientCredentials credentials, String user) {
        return clients.get(CredentialScope.of(credentials), scope -> {
            FetcherIssuerCalls calls = new FetcherIssuerCalls(delegate, user, loops.next(), time);
            TokenEndpointClient endpoint = new TokenEndpointClient(credentials, calls);
            return new Client(scope, new RenewingTokenSource(endpoint::requestToken, time), calls);
        });
    }
}
