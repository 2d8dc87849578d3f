package io.ltq.cluster.log.metadata;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Json;
import java.security.SecureRandom;
import java.util.Map;
import org.apache.bookkeeper.client.api.LedgerMetadata;

/** The process that writes a ledger and the key with which it signs query ids, as kept in the ledger's metadata. */
public record LedgerOwner(String nodeId, long incarnation, byte[] idKey) {
    private static final String METADATA_KEY = "owner";
    private static final int KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static LedgerOwner generateOwner(String nodeId, long incarnation) {
        byte[] idKey = new byte[KEY_BYTES];
        RANDOM.nextBytes(idKey);
        return new LedgerOwner(nodeId, incarnation, idKey);
    }

    public static LedgerOwner of(LedgerMetadata ledger) {
        return Json.decodeValue(requireNonNull(ledger.getCustomMetadata().get(METADATA_KEY)), LedgerOwner.class);
    }

    public Map<String, byte[]> toCustomMetadata() {
        return Map.of(METADATA_KEY, Json.encodeValue(this));
    }
}
