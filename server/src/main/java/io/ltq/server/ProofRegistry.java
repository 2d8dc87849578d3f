package io.ltq.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.server.auth.ProofVerifier;
import io.ltq.server.idempotency.KeyRegistry;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Lets each DPoP proof be used once in the whole cluster, although behind a load balancer it is valid at every node.
 * Thread-safe; no method blocks.
 */
final class ProofRegistry {
    private final KeyRegistry keys;

    ProofRegistry(KeyRegistry keys) {
        this.keys = keys;
    }

    /** The future fails with {@code invalid_token} if the proof was used before, or with {@code unavailable}. */
    CompletableFuture<Void> spendProof(ProofVerifier.Proof proof) {
        return keys.recordFirstUse(
                        UUID.nameUUIDFromBytes(proof.hash().getBytes(UTF_8)),
                        proof.user(),
                        proof.maxAge(),
                        KeyRegistry.MAX_PROPOSAL_AGE)
                .thenAccept(isFirstUse -> {
                    if (!isFirstUse) {
                        throw new LtqException(ErrorCode.INVALID_TOKEN, "the DPoP proof has been used before");
                    }
                });
    }
}
