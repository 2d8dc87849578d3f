package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/** What retention and repair record in the custom metadata of a ledger. */
public final class LedgerAttributes {
    private static final String VERIFIED_KEY = "verified";

    private LedgerAttributes() {}

    /** Returns whether each bookie of the ensemble was found to have every entry. */
    public static boolean isVerified(LedgerMetadata ledger) {
        return ledger.getCustomMetadata().containsKey(VERIFIED_KEY);
    }

    public static LedgerMetadata withVerified(LedgerMetadata ledger, boolean isVerified) {
        return withAttribute(ledger, VERIFIED_KEY, isVerified ? new byte[0] : null);
    }

    /** Returns a time on the {@link ClusterClock} by which the ledger was in its present state, if one is recorded. */
    public static OptionalLong findStateTimestamp(LedgerMetadata ledger) {
        byte[] value = ledger.getCustomMetadata().get(getTimestampKey(ledger));
        return value == null ? OptionalLong.empty() : OptionalLong.of(Json.decodeValue(value, Long.class));
    }

    public static LedgerMetadata withStateTimestamp(LedgerMetadata ledger, long timestampMillis) {
        return withAttribute(ledger, getTimestampKey(ledger), Json.encodeValue(timestampMillis));
    }

    /** Returns the bookies of all ensembles that the ledger has had. */
    public static List<BookieId> listBookies(LedgerMetadata ledger) {
        return ledger.getAllEnsembles().values().stream()
                .<BookieId>flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static String getTimestampKey(LedgerMetadata ledger) {
        return "timestamp." + ledger.getState();
    }

    private static LedgerMetadata withAttribute(LedgerMetadata ledger, String key, byte @Nullable [] value) {
        Map<String, byte[]> attributes = new HashMap<>(ledger.getCustomMetadata());
        attributes.compute(key, (unused, previous) -> value);
        return LedgerMetadataBuilder.from(ledger).withCustomMetadata(attributes).build();
    }
}
