package io.ltq.server.idempotency;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.PeerCalls;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.http.Forwarder;
import io.ltq.server.idempotency.RegistrarCalls.Proposal;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The cluster's bindings of keys to queries. Thread-safe; no method blocks.
 *
 * <p>{@link Rendezvous} hashing over the members gives each key three <i>registrars</i>, in different zones. A proposal goes to all of them
 * and takes one round trip; see {@link Ballot}. A node abstains on the keys that it gains until it has imported their
 * bindings; see {@link Coverage}.
 */
public final class KeyRegistry implements AutoCloseable {
    /** A key, unlike a proof, does not tell its age. It waits this long for registrars that have left or do not answer. */
    static final Duration ASSUMED_KEY_AGE = Duration.ofSeconds(30);

    /** No proposal is older, although a proof's iat may lie ahead of one node's clock, and that clock ahead of another's. */
    public static final Duration MAX_PROPOSAL_AGE = Duration.ofMinutes(5);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(
            ClusterTimes.TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);
    private static final String NO_QUERY_ID = "";

    private static final Executor REPAIR_EXECUTOR =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);
    private static final int MAX_REPAIR_ATTEMPT_COUNT = 20;

    /** A binding takes about 320 bytes, so a full table takes an eighth of the heap. */
    private static final int MAX_BINDING_COUNT =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 8 / 320);

    /** Tells which queries may still be read or resumed. */
    public interface StoredQueries {
        /** Returns {@code queryIds} without those that are known to have no log. */
        CompletableFuture<Set<String>> selectIds(Set<String> queryIds);
    }

    /** The input of one or more ballots; see {@link Proposal}. {@code maxAge} is as of {@code startNanos}. */
    private record Request(
            KeyBinding binding, Set<String> staleIds, Duration maxAge, boolean isStrict, long startNanos) {}

    private final Registrar registrar;
    private final Duration retention;
    private final Membership membership;
    private final Function<Member, RegistrarCalls> peers;
    private final TimeSource time;
    private final ScheduledExecutorService importThread = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("ltq-key-import", true), new ThreadPoolExecutor.DiscardPolicy());

    /** The registrar's copy is guarded by its lock, for which a ballot must not wait. */
    private volatile MemberSet lastMembers = MemberSet.EMPTY;

    private volatile BooleanSupplier isPartitioned = () -> false;

    /** Loads the bindings in {@code directory}. */
    public KeyRegistry(
            Path directory,
            Duration retention,
            Membership membership,
            Forwarder forwarder,
            PeerCalls peerCalls,
            StoredQueries storedQueries,
            TimeSource time)
            throws IOException {
        this(
                directory,
                new BindingStore(directory, MAX_BINDING_COUNT, storedQueries, time),
                retention,
                membership,
                Caffeine.newBuilder()
                                .expireAfterAccess(MAX_PROPOSAL_AGE)
                                .executor(Runnable::run)
                                .<Member, RegistrarCalls>build(
                                        member -> new RemoteRegistrar(forwarder, peerCalls, member))::get,
                time);
        RemoteRegistrar.serveProposals(peerCalls, registrar);
    }

    KeyRegistry(
            Path directory,
            BindingStore store,
            Duration retention,
            Membership membership,
            Function<Member, RegistrarCalls> peers,
            TimeSource time) {
        registrar = new Registrar(directory, store, membership, importThread, time);
        this.retention = retention;
        this.membership = membership;
        this.peers = peers;
        this.time = time;
        membership.addListener(registrar::updateMembers);
        registrar.updateMembers();
    }

    /** Must be called once the routes are served, or this node would miss the proposals between its import and then. */
    public void startImports() {
        BindingImporter importer =
                new BindingImporter(Rendezvous.formatId(membership.getSelf()), registrar, peers, importThread);
        importThread.scheduleWithFixedDelay(
                importer::startImports, 0, ClusterTimes.TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Fails requests at once while {@code isPartitioned} holds, so that clients try another node without waiting for timeouts. */
    public void refuseRequestsWhile(BooleanSupplier isPartitioned) {
        this.isPartitioned = isPartitioned;
    }

    public void addRoutes(Router router) {
        RemoteRegistrar.addRoutes(router, registrar);
    }

    /**
     * Binds {@code key} to {@code queryId} unless it is bound, and returns the id to which it is bound then.
     *
     * @param user to whom the binding is charged
     * @param timeout the query's. The binding outlasts it by the retention period, and then lasts as long as the query's log
     * @param staleIds queries that do not exist, whose bindings are replaced
     */
    public CompletableFuture<String> bindKey(
            IdempotencyKey key, String user, String queryId, Duration timeout, Set<String> staleIds) {
        long lifetimeMillis = timeout.plus(QueryDelay.MAX_TOTAL).plus(retention).toMillis();
        KeyBinding proposed =
                new KeyBinding(key.digest(), queryId, time.getEpochMillis(), lifetimeMillis, hashUser(user), false);
        return decideRequest(new Request(proposed, staleIds, ASSUMED_KEY_AGE, false, time.getNanos()));
    }

    /** Returns the id to which {@code key} is bound, unless it is among {@code staleIds}, and binds nothing. */
    public CompletableFuture<Optional<String>> findQueryId(IdempotencyKey key, Set<String> staleIds) {
        KeyBinding lookup = new KeyBinding(key.digest(), NO_QUERY_ID, Long.MAX_VALUE, 0);
        return decideRequest(new Request(lookup, staleIds, ASSUMED_KEY_AGE, false, time.getNanos()))
                .thenApply(id -> id.equals(NO_QUERY_ID) ? Optional.empty() : Optional.of(id));
    }

    /** Records a use of {@code key}, which has existed for {@code age}, and returns whether it is the first in the cluster. */
    public CompletableFuture<Boolean> recordFirstUse(UUID key, String user, Duration age, Duration lifetime) {
        String useId = UUID.randomUUID().toString();
        KeyBinding proposed =
                new KeyBinding(key, useId, time.getEpochMillis(), lifetime.toMillis(), hashUser(user), true);
        return decideRequest(new Request(proposed, Set.of(), age, true, time.getNanos()))
                .thenApply(useId::equals);
    }

    /**
     * Returns whether this node has, since it last joined, imported from every other member or timed out. Other nodes'
     * joins and departures do not reset it.
     */
    public boolean hasCaughtUp() {
        return registrar.hasCaughtUp();
    }

    /** Returns the ids of the members whose bindings this node is waiting for, and which may have the only copies. */
    public List<String> listAwaitedSourceIds() {
        return registrar.listAwaitedSourceIds();
    }

    @Override
    public void close() throws IOException {
        importThread.shutdownNow();
        registrar.close();
    }

    RegistrarCalls getRegistrar() {
        return registrar;
    }

    private static long hashUser(String user) {
        return Hashing.sha256().hashUnencodedChars(user).asLong();
    }

    private CompletableFuture<String> decideRequest(Request request) {
        if (isPartitioned.getAsBoolean()) {
            return CompletableFuture.failedFuture(Ballot.createUndecided());
        }
        return repeatBallot(request).thenApply(winnerId -> {
            if (winnerId.equals(KeyBinding.NO_CAPACITY_ID)) {
                throw new LtqException(
                        ErrorCode.UNAVAILABLE,
                        "this user has reached the limit of live " + IdempotencyKey.HEADER
                                + "s and DPoP proofs; retry when earlier ones have expired");
            }
            return winnerId;
        });
    }

    private CompletableFuture<String> repeatBallot(Request request) {
        return holdBallot(request)
                .exceptionallyCompose(
                        undecided -> time.getNanos() - request.startNanos() >= ClusterTimes.SILENCE_TIMEOUT.toNanos()
                                ? CompletableFuture.failedFuture(undecided)
                                : CompletableFuture.runAsync(() -> {}, RETRY_EXECUTOR)
                                        .thenCompose(unused -> repeatBallot(request)));
    }

    private CompletableFuture<String> holdBallot(Request request) {
        MemberSet members = lastMembers.withMembers(membership.getMembers());
        lastMembers = members;
        if (members.members().isEmpty()) {
            return CompletableFuture.failedFuture(Ballot.createUndecided());
        }
        List<String> registrarIds =
                members.rendezvous().selectRegistrars(request.binding().key());
        Ballot ballot = new Ballot(request.binding().queryId(), registrarIds.size());
        Duration maxAge = request.maxAge().plusNanos(time.getNanos() - request.startNanos());
        Proposal proposal = new Proposal(
                request.binding(), Set.copyOf(request.staleIds()), registrarIds, maxAge.toMillis(), request.isStrict());
        registrarIds.forEach(id -> collectVote(members.getMember(id), proposal, ballot));
        return ballot.getWinner().thenApply(KeyBinding::queryId);
    }

    /**
     * A registrar that dissents or does not reply is sent the winner, so that the binding outlasts any two of them. It
     * keeps its own binding too: the winner may be stale, and a late vote name its successor.
     */
    private void collectVote(Member member, Proposal proposal, Ballot ballot) {
        CompletableFuture<KeyBinding> vote = findRegistrar(member).requestVote(proposal);
        if (member.equals(membership.getSelf())) {
            // The disk may hang. The calls to other nodes have their own timeouts.
            vote.orTimeout(ClusterTimes.SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
        vote.whenComplete((binding, failure) -> {
            ballot.addVote(binding);
            ballot.getWinner().thenAccept(winner -> {
                if (winner.lifetimeMillis() > 0
                        && (binding == null || !binding.queryId().equals(winner.queryId()))) {
                    sendWinner(member, winner, MAX_REPAIR_ATTEMPT_COUNT);
                }
            });
        });
    }

    /** Once {@code member} has left, its successor imports the binding instead. */
    private void sendWinner(Member member, KeyBinding winner, int attemptCount) {
        if (attemptCount > 0 && membership.getMembers().contains(member)) {
            findRegistrar(member).addBinding(winner).whenComplete((unused, failure) -> {
                if (failure != null) {
                    REPAIR_EXECUTOR.execute(() -> sendWinner(member, winner, attemptCount - 1));
                }
            });
        }
    }

    private RegistrarCalls findRegistrar(Member member) {
        return member.equals(membership.getSelf()) ? registrar : peers.apply(member);
    }
}
