package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/queries}.
 *
 * @param parameters terms that replace the variables of these names, given without {@code ?}
 * @param seeds IRIs at which traversal starts; null for the IRIs that the query names
 * @param reachability null for the default rule
 * @param required a property path from the seeds, without whose documents the query gives no row
 * @param podCredential replaces the caller's own token as the credential toward pods
 * @param prefetch URLs that are requested at once, and have no effect unless the rule reaches them
 * @param retainDocuments whether later queries may reuse this one's documents
 * @param previous the id of an earlier query, whose documents are reused or prefetched
 * @param reuseSeconds the maximum age of a document of {@code previous} that is used without a request
 * @param changed URLs that no cache and no earlier query may answer
 * @param settleMs how long a request must be open to count as a straggler; null for {@link #DEFAULT_SETTLE_MS}
 * @param priority null for {@link QueryPriority#INTERACTIVE}
 */
public record QueryRequest(
        String query,
        @Nullable Map<String, RdfTerm> parameters,
        @Nullable List<String> seeds,
        @Nullable Reachability reachability,
        @Nullable String required,
        int maxDocuments,
        int timeoutMs,
        int fetchTimeoutMs,
        int maxAgeSeconds,
        int previewRows,
        @Nullable PodCredential podCredential,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> prefetch,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retainDocuments,
        @Nullable String previous,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int reuseSeconds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> changed,
        @Nullable Integer settleMs,
        @Nullable QueryPriority priority) {
    public static final int DEFAULT_MAX_DOCUMENTS = 50_000;
    public static final int DEFAULT_TIMEOUT_MS = 10_000;
    public static final int DEFAULT_FETCH_TIMEOUT_MS = 3_000;
    public static final int DEFAULT_MAX_AGE_SECONDS = 60;
    public static final int DEFAULT_PREVIEW_ROWS = 20;
    public static final int MAX_TIMEOUT_MS = 3_600_000;
    public static final int DEFAULT_SETTLE_MS = 600;
    public static final int MAX_PREFETCH_COUNT = 20_000;
    public static final int MAX_CHANGED_COUNT = 1_000;
    public static final int MAX_REUSE_SECONDS = 3_600;

    private static final Pattern HTTP_SCHEME = Pattern.compile("https?://", Pattern.CASE_INSENSITIVE);

    public QueryRequest {
        if (query == null || query.isBlank()) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "query is required");
        }
        requireRange("maxDocuments", maxDocuments, 1, 10_000_000);
        requireRange("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
        requireRange("fetchTimeoutMs", fetchTimeoutMs, 1, MAX_TIMEOUT_MS);
        requireRange("maxAgeSeconds", maxAgeSeconds, 0, Integer.MAX_VALUE);
        requireRange("previewRows", previewRows, 0, 10_000);
        requireRange("reuseSeconds", reuseSeconds, 0, MAX_REUSE_SECONDS);
        if (settleMs != null) {
            requireRange("settleMs", settleMs, 1, Integer.MAX_VALUE);
        }
        requireUrls("prefetch", prefetch, MAX_PREFETCH_COUNT);
        requireUrls("changed", changed, MAX_CHANGED_COUNT);
    }

    @JsonCreator
    static QueryRequest applyDefaults(
            @JsonProperty("query") String query,
            @JsonProperty("parameters") @Nullable Map<String, RdfTerm> parameters,
            @JsonProperty("seeds") @Nullable List<String> seeds,
            @JsonProperty("reachability") @Nullable Reachability reachability,
            @JsonProperty("required") @Nullable String required,
            @JsonProperty("maxDocuments") @Nullable Integer maxDocuments,
            @JsonProperty("timeoutMs") @Nullable Integer timeoutMs,
            @JsonProperty("fetchTimeoutMs") @Nullable Integer fetchTimeoutMs,
            @JsonProperty("maxAgeSeconds") @Nullable Integer maxAgeSeconds,
            @JsonProperty("previewRows") @Nullable Integer previewRows,
            @JsonProperty("podCredential") @Nullable PodCredential podCredential,
            @JsonProperty("prefetch") @Nullable List<String> prefetch,
            @JsonProperty("retainDocuments") @Nullable Boolean retainDocuments,
            @JsonProperty("previous") @Nullable String previous,
            @JsonProperty("reuseSeconds") @Nullable Integer reuseSeconds,
            @JsonProperty("changed") @Nullable List<String> changed,
            @JsonProperty("settleMs") @Nullable Integer settleMs,
            @JsonProperty("priority") @Nullable QueryPriority priority) {
        if (reuseSeconds != null && previous == null) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "reuseSeconds requires previous");
        }
        return new QueryRequest(
                query,
                parameters,
                seeds,
                reachability,
                required,
                Objects.requireNonNullElse(maxDocuments, DEFAULT_MAX_DOCUMENTS),
                Objects.requireNonNullElse(timeoutMs, DEFAULT_TIMEOUT_MS),
                Objects.requireNonNullElse(fetchTimeoutMs, DEFAULT_FETCH_TIMEOUT_MS),
                Objects.requireNonNullElse(maxAgeSeconds, DEFAULT_MAX_AGE_SECONDS),
                Objects.requireNonNullElse(previewRows, DEFAULT_PREVIEW_ROWS),
                podCredential,
                Objects.requireNonNullElse(prefetch, List.of()),
                Objects.requireNonNullElse(retainDocuments, false),
                previous,
                Objects.requireNonNullElse(reuseSeconds, 0),
                Objects.requireNonNullElse(changed, List.of()),
                settleMs,
                priority);
    }

    public static Builder newBuilder(String query) {
        return new Builder(query);
    }

    /** Returns the form of this request that may be stored. */
    public QueryRequest withoutCredential() {
        return withCredential(null);
    }

    public QueryRequest withCredential(@Nullable PodCredential newCredential) {
        return toBuilder().setPodCredential(newCredential).build();
    }

    /** Returns a builder with all fields of this request. */
    public Builder toBuilder() {
        return new Builder(query)
                .setParameters(parameters)
                .setSeeds(seeds)
                .setReachability(reachability)
                .setRequired(required)
                .setMaxDocuments(maxDocuments)
                .setTimeoutMs(timeoutMs)
                .setFetchTimeoutMs(fetchTimeoutMs)
                .setMaxAgeSeconds(maxAgeSeconds)
                .setPreviewRows(previewRows)
                .setPodCredential(podCredential)
                .setPrefetch(prefetch)
                .setRetainDocuments(retainDocuments)
                .setPrevious(previous)
                .setReuseSeconds(previous == null ? null : reuseSeconds)
                .setChanged(changed)
                .setSettleMs(settleMs)
                .setPriority(priority);
    }

    @JsonIgnore
    public boolean isBatch() {
        return priority == QueryPriority.BATCH;
    }

    private static void requireUrls(String name, List<String> urls, int maxCount) {
        if (urls.size() > maxCount) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, name + " must have at most " + maxCount + " URLs, got " + urls.size());
        }
        int index = 0;
        for (String url : urls) {
            if (url == null || !HTTP_SCHEME.matcher(url).lookingAt()) {
                throw new LtqException(ErrorCode.INVALID_REQUEST, name + "[" + index + "] must be an http(s) URL");
            }
            index++;
        }
    }

    private static void requireRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, name + " must be in [" + minimum + ", " + maximum + "], got " + value);
        }
    }

    /** Builds a request; a field that is left unset or set to null takes its default. */
    public static final class Builder {
        private final String query;
        private @Nullable Map<String, RdfTerm> parameters;
        private @Nullable String required;
        private @Nullable List<String> seeds;
        private @Nullable Reachability reachability;
        private @Nullable Integer maxDocuments;
        private @Nullable Integer timeoutMs;
        private @Nullable Integer fetchTimeoutMs;
        private @Nullable Integer maxAgeSeconds;
        private @Nullable Integer previewRows;
        private @Nullable PodCredential podCredential;
        private @Nullable List<String> prefetch;
        private @Nullable Boolean retainDocuments;
        private @Nullable String previous;
        private @Nullable Integer reuseSeconds;
        private @Nullable List<String> changed;
        private @Nullable Integer settleMs;
        private @Nullable QueryPriority priority;

        private Builder(String query) {
            this.query = query;
        }

        public Builder setParameters(@Nullable Map<String, RdfTerm> parameters) {
            this.parameters = parameters;
            return this;
        }

        public Builder setRequired(@Nullable String required) {
            this.required = required;
            return this;
        }

        public Builder setSeeds(@Nullable List<String> seeds) {
            this.seeds = seeds;
            return this;
        }

        public Builder setReachability(@Nullable Reachability reachability) {
            this.reachability = reachability;
            return this;
        }

        public Builder setMaxDocuments(@Nullable Integer maxDocuments) {
            this.maxDocuments = maxDocuments;
            return this;
        }

        public Builder setTimeoutMs(@Nullable Integer timeoutMs) {
            this.timeoutMs = timeoutMs;
            return this;
        }

        public Builder setFetchTimeoutMs(@Nullable Integer fetchTimeoutMs) {
            this.fetchTimeoutMs = fetchTimeoutMs;
            return this;
        }

        public Builder setMaxAgeSeconds(@Nullable Integer maxAgeSeconds) {
            this.maxAgeSeconds = maxAgeSeconds;
            return this;
        }

        public Builder setPreviewRows(@Nullable Integer previewRows) {
            this.previewRows = previewRows;
            return this;
        }

        public Builder setPodCredential(@Nullable PodCredential podCredential) {
            this.podCredential = podCredential;
            return this;
        }

        public Builder setPrefetch(@Nullable List<String> prefetch) {
            this.prefetch = prefetch;
            return this;
        }

        public Builder setRetainDocuments(@Nullable Boolean retainDocuments) {
            this.retainDocuments = retainDocuments;
            return this;
        }

        public Builder setPrevious(@Nullable String previous) {
            this.previous = previous;
            return this;
        }

        public Builder setReuseSeconds(@Nullable Integer reuseSeconds) {
            this.reuseSeconds = reuseSeconds;
            return this;
        }

        public Builder setChanged(@Nullable List<String> changed) {
            this.changed = changed;
            return this;
        }

        public Builder setSettleMs(@Nullable Integer settleMs) {
            this.settleMs = settleMs;
            return this;
        }

        public Builder setPriority(@Nullable QueryPriority priority) {
            this.priority = priority;
            return this;
        }

        public QueryRequest build() {
            return applyDefaults(
                    query,
                    parameters,
                    seeds,
                    reachability,
                    required,
                    maxDocuments,
                    timeoutMs,
                    fetchTimeoutMs,
                    maxAgeSeconds,
                    previewRows,
                    podCredential,
                    prefetch,
                    retainDocuments,
                    previous,
                    reuseSeconds,
                    changed,
                    settleMs,
                    priority);
        }
    }
}
