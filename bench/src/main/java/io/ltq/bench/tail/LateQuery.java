package io.ltq.bench.tail;

import io.ltq.api.Json;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.score.Milestone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why one query reached one milestone beyond its bound. Times count from the query's scheduled arrival, and
 * {@code floorMillis <= withoutCollisionsMillis <= withIdealPermitsMillis <= observedMillis}.
 *
 * @param executor the id of the node that executed the query last
 * @param withIdealPermitsMillis the time if each permit were free 1,000 ms after its request's arrival
 * @param withoutCollisionsMillis the time if no request had waited for a permit
 * @param criticalPath the chain of links whose last response completed the milestone
 */
public record LateQuery(
        String id,
        String executor,
        Milestone milestone,
        int floorMillis,
        int withoutCollisionsMillis,
        int withIdealPermitsMillis,
        int observedMillis,
        List<Step> criticalPath) {
    private static final String FILE_SUFFIX = ".late.json";

    /**
     * One document of a critical path.
     *
     * @param owner the IP address from which its pod received the request; null if the query caused no request
     * @param permitWaitMillis how much of the time from the previous response to this request's arrival was spent
     *     waiting for a permit; {@code otherWaitMillis} is the rest
     * @param heldPermitCount the pod's permits that were in use when the link became known
     * @param foreignPermitCount those of them whose requests did not carry this viewer's credential
     */
    public record Step(
            String url,
            String kind,
            int pod,
            String simulator,
            @Nullable String owner,
            int permitWaitMillis,
            int otherWaitMillis,
            int doneMillis,
            int heldPermitCount,
            int foreignPermitCount) {}

    public static void writeFile(Path directory, int generatorIndex, List<LateQuery> queries) throws IOException {
        Json.MAPPER.writeValue(directory.resolve(generatorIndex + FILE_SUFFIX).toFile(), queries);
    }

    /** Reads the files of all generators, at any depth under {@code directory}. */
    public static List<LateQuery> readFiles(Path directory) throws IOException {
        return RunRecord.readArrays(directory, FILE_SUFFIX, LateQuery[].class);
    }

    /** Returns the time from the critical path's last response to the client's event. */
    int computeDeliveryMillis() {
        return Math.max(
                0, observedMillis - criticalPath.get(criticalPath.size() - 1).doneMillis());
    }
}
