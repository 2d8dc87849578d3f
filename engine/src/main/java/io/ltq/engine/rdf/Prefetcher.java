package io.ltq.engine.rdf;

/**
 * Loads memory into the processor's cache ahead of its use. Java has no prefetch instruction, so values are read and
 * summed into a field, which keeps the JIT compiler from removing the reads. Races on it are harmless.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    /** The hardware prefetcher follows a longer sequential read by itself. */
    private static final int MAX_RANGE_BYTES = 1024;

    @SuppressWarnings("UnusedVariable")
    private int checksum;

    /** Forces the reads that computed {@code value}. */
    public void consumeValue(int value) {
        checksum += value;
    }

    public void prefetchRange(byte[] bytes, int offset, int length) {
        int end = offset + Math.min(length, MAX_RANGE_BYTES);
        int sum = length == 0 ? 0 : bytes[end - 1];
        for (int index = offset; index < end; index += CACHE_LINE_BYTES) {
            sum += bytes[index];
        }
        checksum += sum;
    }
}
