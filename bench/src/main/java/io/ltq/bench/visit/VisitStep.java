package io.ltq.bench.visit;

import io.ltq.api.Json;
import io.ltq.api.WireNamed;
import io.ltq.bench.record.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user saw of one query of a visit that ended. Times count from the query's scheduled start.
 *
 * @param shownMillis the time of {@code settled}, or for {@link Kind#OWN_POST} that of the first event with the new post;
 *     null if that never came
 * @param floorMillis that time on an infinitely fast engine without a cache
 * @param missingRowCount the final rows that no row or current preview had at {@code settled}
 * @param requests null outside the verification sample
 */
public record VisitStep(
        Kind kind,
        long startEpochMillis,
        @Nullable Integer shownMillis,
        int floorMillis,
        int endMillis,
        int missingRowCount,
        int reusedCount,
        @Nullable PodRequests requests) {
    private static final String FILE_SUFFIX = ".visits.json";

    /** The queries of a visit. One of the first two opens it. */
    public enum Kind implements WireNamed {
        COLD_PAGE,
        PREFETCHED_PAGE,
        NEXT_PAGE,
        OWN_POST,
        REFRESH
    }

    /**
     * The requests that the pods received for a query.
     *
     * @param rowPostCount those of them that were for the posts in its rows
     * @param demandedUrlCount the entries of its manifest that are not speculative
     */
    public record PodRequests(int totalCount, int rowPostCount, int demandedUrlCount) {
        /** Feeds differ fourfold in size, so those of different users are compared by this figure. */
        double computeCountPerUrl() {
            return (double) totalCount / demandedUrlCount;
        }
    }

    public static void writeFile(Path directory, int generatorIndex, List<VisitStep> steps) throws IOException {
        Json.MAPPER.writeValue(directory.resolve(generatorIndex + FILE_SUFFIX).toFile(), steps);
    }

    /** Reads the files of all generators, at any depth under {@code directory}. */
    public static List<VisitStep> readFiles(Path directory) throws IOException {
        return RunRecord.readArrays(directory, FILE_SUFFIX, VisitStep[].class);
    }
}
