package io.ltq.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import io.ltq.server.auth.ProofVerifier;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets each DPoP proof be used once in the whole cluster, although behind a load balancer it is valid at every node.
 * Thread-safe; no method blocks.
 *
 * <p>Invariant: a proof is accepted only after a majority of its three registrars, chosen by rendezvous hashing, have
 * recorded it for the first time. Two majorities share a registrar, so a second use is refused, also after one of them
 * has failed or been replaced; and one that is paused delays nobody. Records are kept in memory only.
 */
final class ProofRegistry {
    private static final String PATH_PREFIX = "/internal/proofs/";
    private static final int REGISTRAR_COUNT = 3;

    /** About 60 MB. A node reaches it at 2,000 records a second, and then forgets some early. */
    private static final int MAX_RECORD_COUNT = 500_000;

    private final Membership membership;
    private final Forwarder forwarder;
    private final Set<Long> usedProofs;

    ProofRegistry(Membership membership, Forwarder forwarder, TimeSource time) {
        this.membership = membership;
        this.forwarder = forwarder;
        usedProofs = Collections.newSetFromMap(Caffeine.newBuilder()
                .ticker(time::getNanos)
                // A proof's iat may lie ahead of one node's clock, and that clock ahead of another's.
                .expireAfterWrite(
                        ProofVerifier.MAX_CLOCK_DIFFERENCE.multipliedBy(2).plusSeconds(10))
                .maximumSize(MAX_RECORD_COUNT)
                .<Long, Boolean>build()
                .asMap());
    }

    /** Adds the call by which other nodes record a proof here. The public port does not serve it. */
    void addRoutes(Router router) {
        router.post(PATH_PREFIX + ":hash").handler(ApiCall.createHandler(call -> {
            if (!call.isForwarded()) {
                throw new LtqException(ErrorCode.NOT_FOUND, "there is no such resource; /openapi.json lists the calls");
            }
            return call.sendJson(recordProof(call.getPathParameter("hash")));
        }));
    }

    /** The future fails with {@code invalid_token} if the proof was used before, or with {@code unavailable}. */
    CompletableFuture<Void> spendProof(String proofHash) {
        List<Member> members = List.copyOf(membership.getMembers());
        List<Member> registrars = (members.isEmpty() ? List.of(membership.getSelf()) : members)
                .stream()
                        .collect(Comparators.greatest(
                                REGISTRAR_COUNT, Comparator.comparingLong(member -> computeRank(member, proofHash))));
        int majority = registrars.size() / 2 + 1;
        AtomicInteger recordCount = new AtomicInteger();
        AtomicInteger failureCount = new AtomicInteger();
        CompletableFuture<Void> result = new CompletableFuture<>();
        for (Member registrar : registrars) {
            requestRecord(registrar, proofHash).whenComplete((isNew, failure) -> {
                if (failure != null) {
                    if (failureCount.incrementAndGet() > registrars.size() - majority) {
                        result.completeExceptionally(new LtqException(
                                ErrorCode.UNAVAILABLE,
                                "too few nodes answer to record the DPoP proof; retry with a new one"));
                    }
                } else if (!isNew) {
                    result.completeExceptionally(
                            new LtqException(ErrorCode.INVALID_TOKEN, "the DPoP proof has been used before"));
                } else if (recordCount.incrementAndGet() == majority) {
                    result.complete(null);
                }
            });
        }
        return result;
    }

    private static long computeRank(Member member, String proofHash) {
        return Hashing.murmur3_128()
                .hashString(proofHash + member.nodeId(), UTF_8)
                .asLong();
    }

    private CompletableFuture<Boolean> requestRecord(Member registrar, String proofHash) {
        if (registrar.equals(membership.getSelf())) {
            return CompletableFuture.completedFuture(recordProof(proofHash));
        }
        return forwarder
                .postBody(registrar, PATH_PREFIX + proofHash, Buffer.buffer())
                .map(body -> Boolean.parseBoolean(body.toString().strip()))
                .toCompletionStage()
                .toCompletableFuture();
    }

    /** Returns whether the proof is new here. */
    private boolean recordProof(String proofHash) {
        return usedProofs.add(HashCode.fromString(proofHash).asLong());
    }
}
