package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.time.Duration;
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
    private static final String RETENTION_KEY = "retentionMillis";
    private static final String LAST_ENTRY_KEY_PREFIX = "lastEntry.";
    private static final String OUTAGE_START_KEY = "outageStart";
    private static final String OUTAGE_TOTAL_KEY = "outageMillis";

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
        return findNumber(ledger, getTimestampKey(ledger));
    }

    public static LedgerMetadata withStateTimestamp(LedgerMetadata ledger, long timestampMillis) {
        return withAttribute(ledger, getTimestampKey(ledger), Json.encodeValue(timestampMillis));
    }

    /** Returns the custom metadata of a new ledger. */
    public static Map<String, byte[]> createAttributes(LedgerOwner owner, Duration retention) {
        Map<String, byte[]> attributes = new HashMap<>(owner.toCustomMetadata());
        attributes.put(RETENTION_KEY, Json.encodeValue(retention.toMillis()));
        return attributes;
    }

    /** Returns the longest retention under which a log of the ledger was accepted. Versions before 0.3.0 stored none. */
    public static Duration getRetention(LedgerMetadata ledger, Duration defaultRetention) {
        return Duration.ofMillis(findNumber(ledger, RETENTION_KEY).orElse(defaultRetention.toMillis()));
    }

    public static LedgerMetadata withRetention(LedgerMetadata ledger, Duration retention) {
        return withAttribute(ledger, RETENTION_KEY, Json.encodeValue(retention.toMillis()));
    }

    /** Returns the time on the {@link ClusterClock} since which the ledger's queries have awaited a missing node. */
    public static OptionalLong findOutageStart(LedgerMetadata ledger) {
        return findNumber(ledger, OUTAGE_START_KEY);
    }

    public static LedgerMetadata withOutageStart(LedgerMetadata ledger, long timestampMillis) {
        return withAttribute(ledger, OUTAGE_START_KEY, Json.encodeValue(timestampMillis));
    }

    /** Ends the current outage, and postpones the ledger's expiry by its duration. */
    public static LedgerMetadata withOutageEnded(LedgerMetadata ledger, ClusterClock clock) {
        LedgerMetadata ended = withAttribute(
                withAttribute(ledger, OUTAGE_START_KEY, null),
                OUTAGE_TOTAL_KEY,
                Json.encodeValue(measureOutages(ledger, clock).toMillis()));
        OptionalLong timestamp = findStateTimestamp(ledger);
        return timestamp.isEmpty()
                ? ended
                : withStateTimestamp(
                        ended,
                        timestamp.getAsLong()
                                + measureCurrentOutage(ledger, clock).toMillis());
    }

    public static Duration measureCurrentOutage(LedgerMetadata ledger, ClusterClock clock) {
        OptionalLong start = findOutageStart(ledger);
        return start.isEmpty() ? Duration.ZERO : clock.measureAge(start.getAsLong());
    }

    /** Returns the total duration of the ledger's outages, the current one included. */
    public static Duration measureOutages(LedgerMetadata ledger, ClusterClock clock) {
        return measureCurrentOutage(ledger, clock)
                .plusMillis(findNumber(ledger, OUTAGE_TOTAL_KEY).orElse(0));
    }

    /** Returns the highest entry id that {@code bookie} had received when it stopped in order, unless it has started since. */
    public static OptionalLong findLastEntryId(LedgerMetadata ledger, BookieId bookie) {
        return findNumber(ledger, LAST_ENTRY_KEY_PREFIX + bookie.getId());
    }

    /** A null {@code entryId} removes the attribute. */
    public static LedgerMetadata withLastEntryId(LedgerMetadata ledger, BookieId bookie, @Nullable Long entryId) {
        return withAttribute(
                ledger, LAST_ENTRY_KEY_PREFIX + bookie.getId(), entryId == null ? null : Json.encodeValue(entryId));
    }

    /** Returns the bookies of all ensembles that the ledger has had. */
    public static List<BookieId> listBookies(LedgerMetadata ledger) {
        return ledger.getAllEnsembles().values().stream()
                .<BookieId>flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static OptionalLong findNumber(LedgerMetadata ledger, String key) {
        byte[] value = ledger.getCustomMetadata().get(key);
        return value == null ? OptionalLong.empty() : OptionalLong.of(Json.decodeValue(value, Long.class));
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
