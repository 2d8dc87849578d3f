package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One event of a query's result stream. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = QueryEvent.Unknown.class)
@JsonSubTypes({
    @JsonSubTypes.Type(value = QueryEvent.Accepted.class, name = "accepted"),
    @JsonSubTypes.Type(value = QueryEvent.Row.class, name = "row"),
    @JsonSubTypes.Type(value = QueryEvent.Preview.class, name = "preview"),
    @JsonSubTypes.Type(value = QueryEvent.Progress.class, name = "progress"),
    @JsonSubTypes.Type(value = QueryEvent.Settled.class, name = "settled"),
    @JsonSubTypes.Type(value = QueryEvent.End.class, name = "end"),
    @JsonSubTypes.Type(value = QueryEvent.Failure.class, name = "error")
})
public sealed interface QueryEvent {
    /**
     * Opens every stream, with the seeds and the rule in effect.
     *
     * @param ordered whether the query has ORDER BY; if not, every row's rank equals its offset
     * @param previousUsed whether the query starts from the request's {@code previous}; null if that has none
     */
    record Accepted(
            String id,
            QueryForm form,
            List<String> variables,
            boolean ordered,
            List<String> seeds,
            Reachability reachability,
            @Nullable Boolean previousUsed)
            implements QueryEvent {
        /** Creates the event of a request without {@code previous}. */
        public Accepted(
                String id,
                QueryForm form,
                List<String> variables,
                boolean ordered,
                List<String> seeds,
                Reachability reachability) {
            this(id, form, variables, ordered, seeds, reachability, null);
        }
    }

    /** A final row; {@code rank} is the index at which to insert it into the list of the earlier rows. */
    record Row(int offset, int rank, Map<String, RdfTerm> bindings) implements QueryEvent {}

    /** The first rows of the answer over the documents read so far. It replaces the previous preview. */
    record Preview(List<Map<String, RdfTerm>> rows) implements QueryEvent {}

    /** The state of the traversal; also the stream's heartbeat. {@code counts} has the entries settled so far. */
    record Progress(int documentsRead, int documentsPending, Map<Outcome, Integer> counts) implements QueryEvent {}

    /** A hint that only stragglers remain, so that later rows are rare. It precedes {@link End} in every stream. */
    record Settled(int documentsPending) implements QueryEvent {}

    /**
     * Ends a query with its label. {@code unreadSeeds} and {@code unmatchedPatterns} explain an empty answer, and
     * {@code incompletePatterns} a partial one. The last is null if an earlier version ended the query.
     *
     * @param hints sentences that say why the answer may lack rows, or have too many, although no document failed
     * @param reusedCount the reused entries, which JSON has as {@code counts.reused}; null without {@code previous}
     * @param speculativeCount the entries in {@code reasons} that are speculative, and so leave the answer complete
     */
    record End(
            Completeness status,
            int rowCount,
            Map<Outcome, Integer> counts,
            Map<Reason, Integer> reasons,
            List<String> unreadSeeds,
            List<String> unmatchedPatterns,
            @Nullable List<IncompletePattern> incompletePatterns,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> hints,
            @JsonIgnore @Nullable Integer reusedCount,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int speculativeCount)
            implements QueryEvent {
        private static final String REUSED_KEY = "reused";

        public End {
            hints = Objects.requireNonNullElse(hints, List.of());
        }

        /** Creates the event of a request without {@code previous} and without speculative entries. */
        public End(
                Completeness status,
                int rowCount,
                Map<Outcome, Integer> counts,
                Map<Reason, Integer> reasons,
                List<String> unreadSeeds,
                List<String> unmatchedPatterns,
                @Nullable List<IncompletePattern> incompletePatterns,
                List<String> hints) {
            this(status, rowCount, counts, reasons, unreadSeeds, unmatchedPatterns, incompletePatterns, hints, null, 0);
        }

        @JsonCreator
        static End decodeEvent(
                @JsonProperty("status") Completeness status,
                @JsonProperty("rowCount") int rowCount,
                @JsonProperty("counts") @Nullable Map<String, Integer> encodedCounts,
                @JsonProperty("reasons") Map<Reason, Integer> reasons,
                @JsonProperty("unreadSeeds") List<String> unreadSeeds,
                @JsonProperty("unmatchedPatterns") List<String> unmatchedPatterns,
                @JsonProperty("incompletePatterns") @Nullable List<IncompletePattern> incompletePatterns,
                @JsonProperty("hints") List<String> hints,
                @JsonProperty("speculativeCount") @Nullable Integer speculativeCount) {
            Map<String, Integer> countsByName = Objects.requireNonNullElse(encodedCounts, Map.of());
            Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
            for (Outcome outcome : Outcome.values()) {
                counts.compute(outcome, (key, unused) -> countsByName.get(key.getWireName()));
            }
            return new End(
                    status,
                    rowCount,
                    counts,
                    reasons,
                    unreadSeeds,
                    unmatchedPatterns,
                    incompletePatterns,
                    hints,
                    countsByName.get(REUSED_KEY),
                    Objects.requireNonNullElse(speculativeCount, 0));
        }

        @JsonProperty("counts")
        Map<String, Integer> encodeCounts() {
            Map<String, Integer> countsByName = new LinkedHashMap<>();
            counts.forEach((outcome, count) -> countsByName.put(outcome.getWireName(), count));
            if (reusedCount != null) {
                countsByName.put(REUSED_KEY, reusedCount);
            }
            return countsByName;
        }
    }

    /** Ends a query that cannot keep its promises. */
    record Failure(ErrorCode code, String detail) implements QueryEvent {}

    /** An event of a type that this version does not know. Clients ignore it. */
    record Unknown() implements QueryEvent {}
}
