package io.ltq.fetch.credential;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryDelay;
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
import io.ltq.fetch.credential.CredentialStateMachine.Request;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Only forwards, until it gets client credentials. From then on, it passes each batch of requests and each result to a {@link
 * CredentialStateMachine} on an event loop. No request or result takes a lock.
 *
 * <p>Invariant: the state machine sends nothing before the first batch, so the delegate's requests come from one thread at a time.
 */
final class CredentialSession extends ForwardingFetchSession {
    /** {@code initialDelayNanos} is the client's fault delay before this session used it. */
    private record ClientUse(Client client, long initialDelayNanos) {}

    private final FetchSession delegate;
    private final Receiver receiver;
    private final EventExecutorGroup loops;
    private final Function<PodCredential.ClientCredentials, Client> clients;

    private volatile @Nullable ClientUse clientUse;

    /** Confined to the query's thread. */
    private List<Request> unflushedRequests = new ArrayList<>();

    /** Guarded by this. */
    private boolean closed;

    private CredentialSession(
            FetchSession delegate,
            Receiver receiver,
            EventExecutorGroup loops,
            Function<PodCredential.ClientCredentials, Client> clients) {
        super(delegate);
        this.delegate = delegate;
        this.receiver = receiver;
        this.loops = loops;
        this.clients = clients;
    }

    static FetchSession openSession(
            DocumentFetcher fetcher,
            FetchContext context,
            FetchListener listener,
            EventExecutorGroup loops,
            Function<PodCredential.ClientCredentials, Client> clients) {
        PodCredential.ClientCredentials credentials =
                context.credential() instanceof PodCredential.ClientCredentials given ? given : null;
        Receiver receiver = new Receiver(listener);
        FetchSession delegate = fetcher.openSession(
                credentials == null ? context : context.withCredential(new PodCredential.Withheld()), receiver);
        CredentialSession session = new CredentialSession(delegate, receiver, loops, clients);
        if (credentials != null) {
            session.updateCredential(credentials);
        }
        return session;
    }

    /** A hint applies to the delegate's next request, which is another one if requests are held. */
    @Override
    public void hintLinks(LinkHint hint) {
        if (receiver.machine == null) {
            super.hintLinks(hint);
        }
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        if (receiver.machine == null) {
            super.requestDocument(requestId, url, priority);
        } else {
            unflushedRequests.add(new Request(requestId, url, priority));
        }
    }

    @Override
    public void flushRequests() {
        CredentialStateMachine machine = receiver.machine;
        if (machine == null) {
            super.flushRequests();
        } else {
            List<Request> requests = unflushedRequests;
            unflushedRequests = new ArrayList<>();
            machine.submitTask(() -> machine.submitRequests(requests));
        }
    }

    @Override
    public synchronized void updateCredential(PodCredential credential) {
        if (closed) {
            return;
        }
        Client client =
                credential instanceof PodCredential.ClientCredentials credentials ? clients.apply(credentials) : null;
        clientUse = client == null ? null : new ClientUse(client, client.calls().getFaultDelayNanos());
        if (client != null && receiver.machine == null) {
            receiver.machine = new CredentialStateMachine(loops.next(), delegate, receiver.listener);
        }
        CredentialStateMachine machine = receiver.machine;
        if (machine == null) {
            super.updateCredential(credential);
        } else {
            machine.submitTask(() -> machine.replaceCredential(credential, client));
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
        CredentialStateMachine machine = receiver.machine;
        if (machine == null) {
            super.close();
        } else {
            machine.submitTask(machine::close);
        }
    }

    private long getIssuerDelayNanos() {
        ClientUse use = clientUse;
        return use == null ? 0 : Math.max(0, use.client().calls().getFaultDelayNanos() - use.initialDelayNanos());
    }

    private static final class Receiver implements FetchListener {
        final FetchListener listener;

        /** Is set at most once. */
        volatile @Nullable CredentialStateMachine machine;

        Receiver(FetchListener listener) {
            this.listener = listener;
        }

        @Override
        public void onResult(int requestId, FetchResult result) {
            CredentialStateMachine target = machine;
            if (target == null) {
                listener.onResult(requestId, result);
            } else {
                target.submitTask(() -> target.acceptResult(requestId, result));
            }
        }
    }
}
