package io.ltq.engine.rdf;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;

/** Runs a check with the seeds 0, 1, 2, ...; the system property {@code ltq.fuzzIterations} sets how many. */
final class Fuzzing {
    private Fuzzing() {}

    /** Passes each seed's generator and description to {@code check}, and returns the number of seeds. */
    static int runSeeds(int defaultCount, BiConsumer<Random, String> check) {
        int seedCount = Integer.getInteger("ltq.fuzzIterations", defaultCount);
        for (int seed = 0; seed < seedCount; seed++) {
            try {
                check.accept(new Random(seed * 0x9E3779B97F4A7C15L), "seed=" + seed);
            } catch (RuntimeException e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
        return seedCount;
    }

    /** Replaces one byte of {@code body}, and sometimes truncates it. */
    static byte[] mutateBytes(byte[] body, Random random) {
        byte[] mutated = body.clone();
        mutated[random.nextInt(body.length)] =
                random.nextBoolean() ? body[random.nextInt(body.length)] : (byte) random.nextInt();
        return Arrays.copyOf(mutated, random.nextInt(4) == 0 ? random.nextInt(body.length) : body.length);
    }

    static String pickOne(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
