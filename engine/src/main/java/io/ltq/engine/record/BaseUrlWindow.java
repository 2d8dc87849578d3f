package io.ltq.engine.record;

import io.ltq.engine.rdf.ByteStringTable;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The recent URLs of a manifest against which {@link ManifestWriter} may front-code another in the same directory.
 * {@link ManifestReader} keeps the same URLs, so both limits are part of the format. Not thread-safe.
 */
final class BaseUrlWindow {
    static final int SIZE = 1024;

    /** Longer URLs stay out of the window, which bounds a reader's memory. */
    static final int MAX_URL_BYTES = 256;

    private final TermDictionary dictionary;
    private final int[] urlTerms = new int[SIZE];
    /** A collision only makes an entry longer. */
    private final Int2IntOpenHashMap indexesByDirectoryHash = new Int2IntOpenHashMap();

    private int urlCount;
    private int previousDirectoryHash;

    BaseUrlWindow(TermDictionary dictionary) {
        this.dictionary = dictionary;
        indexesByDirectoryHash.defaultReturnValue(-SIZE - 1);
    }

    /**
     * Returns the distance to a base for the next entry's {@code urlTerm}, where 1 is the newest URL in the window. If
     * there is none, or the previous entry serves as well, adds {@code urlTerm} to the window and returns 0.
     */
    int findOrAddBase(int urlTerm) {
        int directoryHash = hashDirectory(urlTerm);
        boolean isInPreviousDirectory = directoryHash == previousDirectoryHash;
        previousDirectoryHash = directoryHash;
        int distance = urlCount - indexesByDirectoryHash.get(directoryHash);
        if (distance <= SIZE && !isInPreviousDirectory) {
            return distance;
        }
        if (dictionary.getLength(urlTerm) <= MAX_URL_BYTES) {
            indexesByDirectoryHash.put(directoryHash, urlCount);
            urlTerms[urlCount++ % SIZE] = urlTerm;
        }
        return 0;
    }

    int getUrlTerm(int distance) {
        return urlTerms[(urlCount - distance) % SIZE];
    }

    private int hashDirectory(int urlTerm) {
        byte[] bytes = dictionary.getArray(urlTerm);
        int offset = dictionary.getOffset(urlTerm);
        int length = dictionary.getLength(urlTerm);
        while (length > 0 && bytes[offset + length - 1] != '/') {
            length--;
        }
        return ByteStringTable.hashBytes(bytes, offset, length);
    }
}
