package io.ltq.server.idempotency;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's bindings of keys to queries. Thread-safe; no method blocks.
 *
 * <p>Rendezvous hashing over the members gives each key three <i>registrars</i>. A proposal goes to all of them and takes
 * one round trip; see {@link Ballot}. When the members change, each node hands its bindings over to their new registrars.
 */
public final class KeyRegistry implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRegistry.class);
    private static final String PATH = "/internal/key-bindings";
    private static final int REGISTRAR_COUNT = 3;
    private static final int HANDOVER_BATCH_SIZE = 1_000;
    private static final long HANDOVER_INTERVAL_MILLIS = 100;

    private static final String NO_QUERY_ID = "";

    private final Registrar registrar;
    private final Duration retention;
    private final Membership membership;
    private final Forwarder forwarder;
    private final TimeSource time;
    private final ScheduledExecutorService handoverThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ltq-key-handover", true));

    /** The members as of the last complete handover. Confined to {@link #handoverThread}. */
    private List<Member> handedOverMembers = List.of();

    /** Loads the bindings in {@code directory}. */
    public KeyRegistry(Path directory, Duration retention, Membership membership, Forwarder forwarder, TimeSource time)
            throws IOException {
        registrar = new Registrar(directory, time);
        this.retention = retention;
        this.membership = membership;
        this.forwarder = forwarder;
        this.time = time;
        handoverThread.scheduleWithFixedDelay(
                this::handOverBindings, 0, HANDOVER_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public void addRoutes(Router router) {
        router.post(PATH).handler(ApiCall.createHandler(this::serveProposal));
    }

    /**
     * Binds {@code key} to {@code queryId} unless it is bound, and returns the id to which it is bound then.
     *
     * @param timeout the query's, which the binding outlasts by the retention period
     * @param staleIds queries that do not exist, whose bindings are replaced
     */
    public CompletableFuture<String> bindKey(
            IdempotencyKey key, String queryId, Duration timeout, Set<String> staleIds) {
        long lifetimeMillis = timeout.plus(QueryDelay.MAX_TOTAL).plus(retention).toMillis();
        return holdBallot(new KeyBinding(key.digest(), queryId, time.getEpochMillis(), lifetimeMillis), staleIds);
    }

    /** Returns the id to which {@code key} is bound, unless it is among {@code staleIds}, and binds nothing. */
    public CompletableFuture<Optional<String>> findQueryId(IdempotencyKey key, Set<String> staleIds) {
        return holdBallot(new KeyBinding(key.digest(), NO_QUERY_ID, Long.MAX_VALUE, 0), staleIds)
                .thenApply(id -> id.equals(NO_QUERY_ID) ? Optional.empty() : Optional.of(id));
    }

    /** Records a use of {@code key} for {@code lifetime}, and returns whether it is the first in the cluster. */
    public CompletableFuture<Boolean> recordFirstUse(UUID key, Duration lifetime) {
        String useId = UUID.randomUUID().toString();
        return holdBallot(new KeyBinding(key, useId, time.getEpochMillis(), lifetime.toMillis()), Set.of())
                .thenApply(useId::equals);
    }

    @Override
    public void close() throws IOException {
        handoverThread.shutdownNow();
        registrar.close();
    }

    private CompletableFuture<String> holdBallot(KeyBinding proposed, Set<String> staleIds) {
        List<Member> members = membership.getMembers();
        List<Member> registrars =
                members.isEmpty() ? List.of(membership.getSelf()) : selectRegistrars(proposed.key(), members);
        Ballot ballot = new Ballot(registrars.size());
        Registrar.Proposal proposal = new Registrar.Proposal(List.of(proposed), Set.copyOf(staleIds));
        for (Member member : registrars) {
            CompletableFuture<KeyBinding> vote = sendProposal(member, proposal)
                    .thenApply(reply -> reply.bindings().get(0));
            vote.whenComplete((binding, failure) -> ballot.addReply(binding));
            // A loser's binding would otherwise win once one registrar of the majority is lost. Only its own registrar
            // is corrected, because a late vote may name the query that has since replaced a stale winner everywhere.
            vote.thenAcceptBoth(ballot.getWinner(), (binding, winner) -> {
                if (!binding.queryId().equals(winner.queryId())) {
                    sendProposal(member, new Registrar.Proposal(List.of(winner), Set.of(binding.queryId())));
                }
            });
        }
        return ballot.getWinner().thenApply(KeyBinding::queryId);
    }

    private CompletableFuture<Registrar.Reply> sendProposal(Member member, Registrar.Proposal proposal) {
        if (member.equals(membership.getSelf())) {
            return CompletableFuture.completedFuture(registrar.applyProposal(proposal));
        }
        return forwarder
                .postBody(member, PATH, Buffer.buffer(Json.encodeValue(proposal)))
                .map(body -> Json.decodeValue(body.getBytes(), Registrar.Reply.class))
                .toCompletionStage()
                .toCompletableFuture();
    }

    private Future<?> serveProposal(ApiCall call) {
        if (!call.isForwarded()) {
            throw new LtqException(ErrorCode.NOT_FOUND, "only nodes may call " + PATH);
        }
        return call.receiveBody()
                .compose(unused -> call.sendJson(registrar.applyProposal(
                        Json.decodeValue(call.getBody().getBytes(), Registrar.Proposal.class))));
    }

    /** A restarted node is another {@link Member}, so it too gets what it has missed or lost. */
    private void handOverBindings() {
        List<Member> members = List.copyOf(membership.getMembers());
        if (members.equals(handedOverMembers)) {
            return;
        }
        Map<Member, List<KeyBinding>> bindingsByMember = new HashMap<>();
        for (KeyBinding binding : registrar.listBindings()) {
            List<Member> earlierRegistrars = selectRegistrars(binding.key(), handedOverMembers);
            for (Member member : selectRegistrars(binding.key(), members)) {
                if (!earlierRegistrars.contains(member)) {
                    bindingsByMember
                            .computeIfAbsent(member, unused -> new ArrayList<>())
                            .add(binding);
                }
            }
        }
        try {
            CompletableFuture.allOf(bindingsByMember.entrySet().stream()
                            .map(entry -> sendBatches(entry.getKey(), entry.getValue()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            handedOverMembers = members;
        } catch (CompletionException e) {
            LOG.debug("A handover of idempotency keys failed and will be repeated", e);
        }
    }

    private CompletableFuture<?> sendBatches(Member member, List<KeyBinding> bindings) {
        CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
        for (List<KeyBinding> batch : Lists.partition(bindings, HANDOVER_BATCH_SIZE)) {
            sent = sent.thenCompose(unused -> sendProposal(member, new Registrar.Proposal(batch, Set.of())));
        }
        return sent;
    }

    private static List<Member> selectRegistrars(UUID key, List<Member> members) {
        Comparator<Member> byScore =
                Comparator.comparingLong(member -> HashCommon.murmurHash3(key.getMostSignificantBits()
                        ^ HashCommon.murmurHash3((long) member.nodeId().hashCode())));
        return Ordering.from(byScore.thenComparing(Member::nodeId)).greatestOf(members, REGISTRAR_COUNT);
    }
}
