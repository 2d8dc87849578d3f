package io.ltq.engine.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.ManifestEntry;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Decodes the output of {@link ManifestWriter} one entry at a time, keeping only the URLs of suppliers and of the {@link BaseUrlWindow}. */
public final class ManifestReader implements Iterator<ManifestEntry> {
    private final ByteReader input;
    private final OutcomeCodec outcomeCodec = new OutcomeCodec();
    private final Int2ObjectMap<byte[]> supplierUrlsByIndex = new Int2ObjectOpenHashMap<>();
    private final byte[][] baseUrls = new byte[BaseUrlWindow.SIZE][];
    private int baseUrlCount;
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
        boolean isBasedOnSupplier = (header & ManifestWriter.BASED_ON_SUPPLIER) != 0;
        if (isBasedOnSupplier && input.trySkipByte(ManifestWriter.BASED_ON_WINDOW)) {
            url = input.readFrontCoded(baseUrls[(baseUrlCount - input.readUnsignedInt()) % BaseUrlWindow.SIZE]);
        } else {
            url = input.readFrontCoded(isBasedOnSupplier ? supplierUrl : url);
            if (url.length <= BaseUrlWindow.MAX_URL_BYTES) {
                baseUrls[baseUrlCount++ % BaseUrlWindow.SIZE] = url;
            }
        }
        if ((header & ManifestWriter.IS_SUPPLIER) != 0) {
            supplierUrlsByIndex.put(nextIndex, url);
        }
        nextIndex++;
        String discoveredFrom = supplierUrl == null ? null : new String(supplierUrl, UTF_8);
        int tag = input.readUnsignedInt();
        boolean isSpeculative = tag == OutcomeCodec.SPECULATIVE;
        tag = isSpeculative ? input.readUnsignedInt() : tag;
        boolean isReused = tag == OutcomeCodec.REUSED;
        String reusedAt = isReused ? formatTime(outcomeCodec.readFetchTime(input)) : null;
        DocumentOutcome outcome = outcomeCodec.readOutcome(isReused ? input.readUnsignedInt() : tag, input);
        DocumentOutcome.Read read = outcome instanceof DocumentOutcome.Read value ? value : null;
        DocumentOutcome.Unread unread = outcome instanceof DocumentOutcome.Unread value ? value : null;
        return new ManifestEntry(
                new String(url, UTF_8),
                outcome.kind(),
                discoveredFrom,
                read == null ? null : HexFormat.of().formatHex(read.copySha256()),
                read == null ? null : read.access(),
                read == null ? reusedAt : formatTime(read.fetchedAtMillis()),
                outcome instanceof DocumentOutcome.Redirected redirect ? redirect.location() : null,
                unread == null || unread.httpStatus() == 0 ? null : unread.httpStatus(),
                unread == null ? null : unread.contentType(),
                outcome.reason(),
                unread == null ? null : unread.detail(),
                isSpeculative ? true : null,
                isReused ? true : null);
    }

    private static String formatTime(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).toString();
    }
}
