package io.ltq.server.idempotency;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.peer.PeerCalls;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The registrar of {@code member}. Proposals, of which each query has three, use the peer connection. The other calls use the
 * forward port: a lookup precedes {@code busy} and must not wait for overloaded peer loops, and a binding must reach a
 * joining registrar that the proposer has no peer connection with yet.
 */
final class RemoteRegistrar implements RegistrarCalls {

    private static final String BINDING_PATH = "/internal/key-bindings";
    private static final String PAGE_PATH = "/internal/key-pages";
    private static final String LOOKUP_PATH = "/internal/key-lookups";

    /** About 150 KB. */
    private static final int MAX_LOOKUPS_PER_CALL = 500;

    /** A lookup waits for the call in flight, and then for its own. */
    private static final Duration LOOKUP_TIMEOUT = ClusterTimes.SILENCE_TIMEOUT.multipliedBy(2);

    record LookupBatch(List<Proposal> lookups) {}

    /** {@code binding} is null if the registrar abstains. */
    record LookupVote(@Nullable KeyBinding binding) {}

    record LookupReply(List<LookupVote> votes) {}

    private final Forwarder forwarder;
    private final PeerCalls peerCalls;
    private final Member member;

    /** Every refusal of a keyed query needs a lookup. */
    private final CallBatcher<Proposal, LookupVote> lookups;

    RemoteRegistrar(Forwarder forwarder, PeerCalls peerCalls, Member member) {
        this.peerCalls = peerCalls;
        this.forwarder = forwarder;
        this.member = member;
        lookups = new CallBatcher<>(
                MAX_LOOKUPS_PER_CALL,
                batch -> sendCall(LOOKUP_PATH, new LookupBatch(batch), LookupReply.class)
                        .thenApply(LookupReply::votes));
    }

    /** Serves the proposals to {@code registrar}. */
    static void serveProposals(PeerCalls peerCalls, RegistrarCalls registrar) {
        peerCalls.serveCalls(request ->
                registrar.requestVote(VoteCodec.decodeProposal(request)).thenApply(VoteCodec::encodeVote));
    }

    /** Serves the other calls to {@code registrar}. */
    static void addRoutes(Router router, RegistrarCalls registrar) {

        addRoute(router, LOOKUP_PATH, LookupBatch.class, batch -> collectVotes(registrar, batch));
        addRoute(router, BINDING_PATH, KeyBinding.class, registrar::addBinding);
        addRoute(router, PAGE_PATH, PageRequest.class, registrar::readPage);
    }

    @Override
    public CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
        if (proposal.binding().lifetimeMillis() > 0) {
            return peerCalls
                    .sendCall(member, VoteCodec.encodeProposal(proposal))
                    .thenApply(VoteCodec::decodeVote);
        }
        return lookups.submitRequest(proposal)
                .orTimeout(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(vote -> {
                    if (vote.binding() == null) {
                        throw new LtqException(ErrorCode.UNAVAILABLE, "node " + member.nodeId() + " abstains");
                    }
                    return vote.binding();
                });
    }

    @Override
    public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
        return sendCall(BINDING_PATH, binding, KeyBinding.class);
    }

    @Override
    public CompletableFuture<PageReply> readPage(PageRequest request) {
        return sendCall(PAGE_PATH, request, PageReply.class);
    }

    private static CompletableFuture<LookupReply> collectVotes(RegistrarCalls registrar, LookupBatch batch) {
        List<CompletableFuture<LookupVote>> votes = batch.lookups().stream()
                .map(lookup -> registrar.requestVote(lookup).handle((binding, failure) -> new LookupVote(binding)))
                .toList();
        return CompletableFuture.allOf(votes.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> new LookupReply(
                        votes.stream().map(CompletableFuture::join).toList()));
    }

    private <R> CompletableFuture<R> sendCall(String path, Object request, Class<R> replyType) {
        return CompletableFuture.completedFuture(Buffer.buffer(Json.encodeValue(request)))
                .thenCompose(body -> forwarder.postBody(member, path, body).toCompletionStage())
                .thenApply(body -> Json.decodeValue(body.getBytes(), replyType));
    }

    private static <T> void addRoute(
            Router router, String path, Class<T> requestType, Function<T, CompletableFuture<?>> handler) {
        router.post(path).handler(ApiCall.createHandler(call -> {
            if (!call.isForwarded()) {
                throw new LtqException(ErrorCode.NOT_FOUND, "only nodes may call " + path);
            }
            return call.receiveBody()
                    .compose(unused -> call.adaptFuture(
                            handler.apply(Json.decodeValue(call.getBody().getBytes(), requestType))))
                    .compose(call::sendJson);
        }));
    }
}
