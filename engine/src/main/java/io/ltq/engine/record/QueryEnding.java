package io.ltq.engine.record;

import io.ltq.api.CriticalPath;
import io.ltq.api.QueryEvent;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a query ended.
 *
 * @param event the {@code End} or {@code Failure} event
 * @param executionDescription the probe orders and timings, as text
 * @param manifest the output of {@link ManifestWriter}; empty after a failure
 * @param criticalPath null after a failure, and in the log of an earlier release
 */
public record QueryEnding(
        QueryEvent event,
        long endedAtMillis,
        String executionDescription,
        byte[] manifest,
        @Nullable CriticalPath criticalPath) {
    public int countPathCharacters() {
        return Stream.ofNullable(criticalPath)
                .flatMap(path -> Stream.concat(path.lastRow().stream(), path.end().stream()))
                .mapToInt(step -> step.url().length())
                .sum();
    }
}
