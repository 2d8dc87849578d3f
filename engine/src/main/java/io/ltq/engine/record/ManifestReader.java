package io.ltq.engine.record;

import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Decodes the output of {@link ManifestWriter} one entry at a time, keeping only the URLs of suppliers and of the {@link BaseUrlWindow}. */
public final class ManifestReader implements Iterator<StoredEntry> {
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
    public StoredEntry next() {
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

        int tag = input.readUnsignedInt();
        boolean isSpeculative = tag == OutcomeCodec.SPECULATIVE;
        tag = isSpeculative ? input.readUnsignedInt() : tag;
        boolean isReused = tag == OutcomeCodec.REUSED;
        Long reusedAtMillis = isReused ? outcomeCodec.readFetchTime(input) : null;
        DocumentOutcome outcome = outcomeCodec.readOutcome(isReused ? input.readUnsignedInt() : tag, input);
        return new StoredEntry(url, supplierUrl, outcome, isSpeculative, reusedAtMillis);
    }
}
