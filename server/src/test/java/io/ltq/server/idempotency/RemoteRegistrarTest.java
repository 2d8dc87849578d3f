package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.server.FakeMembership;
import io.ltq.server.FakePeerCalls;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.ForwardConnections;
import io.ltq.server.http.Forwarder;
import io.ltq.server.idempotency.RegistrarCalls.Proposal;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Router;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RemoteRegistrarTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final CompletableFuture<Void> submissionEnd = new CompletableFuture<>();

    /** Abstains on odd keys, and votes for a query that is named after the key otherwise. */
    private final class ParityRegistrar implements RegistrarCalls {
        @Override
        public CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
            UUID key = proposal.binding().key();
            long index = key.getLeastSignificantBits();
            return index % 2 == 1
                    ? CompletableFuture.failedFuture(Ballot.createUndecided())
                    : submissionEnd.thenApply(unused -> new KeyBinding(key, "query-" + index, 0, 1));
        }

        @Override
        public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<PageReply> readPage(PageRequest request) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void encodesEveryFieldOfAProposalAndItsVote() {
        KeyBinding binding = new KeyBinding(new UUID(-1, 2), "query-é", 3, 4, -5, true);
        Proposal proposal = new Proposal(binding, Set.of("a", "b"), List.of("z", "x", "y"), 6, true);

        assertThat(VoteCodec.decodeProposal(VoteCodec.encodeProposal(proposal))).isEqualTo(proposal);
        assertThat(VoteCodec.decodeVote(VoteCodec.encodeVote(binding))).isEqualTo(binding);
    }

    @Test
    void sendsWaitingLookupsInOneCallWithSeparateVotes() {
        AtomicInteger callCount = new AtomicInteger();
        Router router = Router.router(vertx);
        router.route().handler(routing -> {
            callCount.incrementAndGet();
            ApiCall.markForwarded(routing);
        });
        RemoteRegistrar.addRoutes(router, new ParityRegistrar());
        int port = vertx.createHttpServer(ForwardConnections.configureServer(new HttpServerOptions(), null))
                .requestHandler(router)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Member member = new Member("peer", 1, "127.0.0.1", 0, port, "http://127.0.0.1");
        RemoteRegistrar registrar = new RemoteRegistrar(
                new Forwarder(vertx, new FakeMembership(member, List.of(member)), null),
                new FakePeerCalls(member, Map.of()),
                member);

        List<CompletableFuture<String>> votes = IntStream.range(0, 4)
                .mapToObj(index -> registrar
                        .requestVote(new Proposal(
                                new KeyBinding(new UUID(0, index), "", 0, 0), Set.of(), List.of("peer"), 0, false))
                        .handle((binding, failure) -> failure == null ? binding.queryId() : "abstention"))
                .toList();
        submissionEnd.complete(null);

        assertThat(votes)
                .map(CompletableFuture::join)
                .containsExactly("query-0", "abstention", "query-2", "abstention");
        assertThat(callCount).hasValue(2);
    }
}
