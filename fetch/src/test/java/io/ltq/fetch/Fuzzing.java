package io.ltq.fetch;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Runs a property for consecutive seeds. The system property {@code ltq.fuzzIterations} sets their number. */
public final class Fuzzing {
    public interface Property {
        void checkProperty(Random random) throws Exception;
    }

    private Fuzzing() {}

    public static void checkSeeds(int defaultIterationCount, Property property) {
        int iterationCount = Integer.getInteger("ltq.fuzzIterations", defaultIterationCount);
        for (int seed = 0; seed < iterationCount; seed++) {
            try {
                property.checkProperty(new Random(new SplittableRandom(seed).nextLong()));
            } catch (Exception | AssertionError e) {
                throw new AssertionError("seed=" + seed + ": " + e, e);
            }
        }
    }

    public static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns {@code original} with up to three bytes or ranges replaced, removed or repeated. */
    public static byte[] mutateBytes(Random random, byte[] original) {
        byte[] bytes = original.clone();
        for (int count = 1 + random.nextInt(3); count > 0 && bytes.length > 0; count--) {
            int index = random.nextInt(bytes.length);
            switch (random.nextInt(3)) {
                case 0 -> bytes[index] = (byte) random.nextInt();
                case 1 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
                default -> {
                    int resumeIndex = Math.max(0, Math.min(bytes.length, index + random.nextInt(17) - 8));
                    byte[] spliced = Arrays.copyOf(bytes, index + bytes.length - resumeIndex);
                    System.arraycopy(bytes, resumeIndex, spliced, index, bytes.length - resumeIndex);
                    bytes = spliced;
                }
            }
        }
        return bytes;
    }
}
