package io.ltq.engine.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Decodes the output of {@link ManifestWriter} one entry at a time, keeping only the URLs of suppliers. */
public final class ManifestReader implements Iterator<ManifestEntry> {
    private final ByteReader input;
    private final OutcomeCodec outcomeCodec = new OutcomeCodec();
    private final Int2ObjectMap<byte[]> supplierUrlsByIndex = new Int2ObjectOpenHashMap<>();
    private byte[] url = ByteArrays.EMPTY_ARRAY;
    private int supplierIndex = ManifestWriter.NO_SUPPLIER;
    private int nextIndex;

    public ManifestReader(byte[] manifest) {
        input = new ByteReader(manifest);
    }

    @Override
    public boolean hasNext() {
        return input.hasRemaining();
    }

    @Override
    public ManifestEntry next() {
        if (!hasNext()) {
            throw new NoSuchElementException("the manifest has " + nextIndex + " entries");
        }
        long header = input.readSigned();
        supplierIndex += (int) (header >> ManifestWriter.FLAG_BITS);
        byte[] supplierUrl = supplierUrlsByIndex.get(supplierIndex);
        url = input.readFrontCoded((header & ManifestWriter.BASED_ON_SUPPLIER) != 0 ? supplierUrl : url);
        if ((header & ManifestWriter.IS_SUPPLIER) != 0) {
            supplierUrlsByIndex.put(nextIndex, url);
        }
        nextIndex++;
        String discoveredFrom = supplierUrl == null ? null : new String(supplierUrl, UTF_8);
        int tag = input.readUnsignedInt();
        boolean isSpeculative = tag == OutcomeCodec.SPECULATIVE;
        DocumentOutcome outcome =
                isSpeculative ? outcomeCodec.readOutcome(input) : outcomeCodec.readOutcome(tag, input);
        return toEntry(new String(url, UTF_8), discoveredFrom, outcome, isSpeculative ? true : null);
    }

    private static ManifestEntry toEntry(
            String url, @Nullable String discoveredFrom, DocumentOutcome outcome, @Nullable Boolean speculative) {
        Outcome kind = outcome.kind();
        if (outcome instanceof DocumentOutcome.Read read) {
            String sha256 = HexFormat.of().formatHex(read.copySha256());
            String fetchedAt = Instant.ofEpochMilli(read.fetchedAtMillis()).toString();
            return new ManifestEntry(
                    url,
                    kind,
                    discoveredFrom,
                    sha256,
                    read.access(),
                    fetchedAt,
                    null,
                    null,
                    null,
                    read.reason(),
                    null,
                    speculative,
                    null);
        }
        if (outcome instanceof DocumentOutcome.Redirected redirect) {
            return new ManifestEntry(
                    url,
                    kind,
                    discoveredFrom,
                    null,
                    null,
                    null,
                    redirect.location(),
                    null,
                    null,
                    null,
                    null,
                    speculative,
                    null);
        }
        DocumentOutcome.Unread unread = (DocumentOutcome.Unread) outcome;
        Integer httpStatus = unread.httpStatus() == 0 ? null : unread.httpStatus();
        return new ManifestEntry(
                url,
                kind,
                discoveredFrom,
                null,
                null,
                null,
                null,
                httpStatus,
                unread.contentType(),
                unread.reason(),
                unread.detail(),
                speculative,
                null);
    }
}
