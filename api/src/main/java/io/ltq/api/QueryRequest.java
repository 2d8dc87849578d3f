package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/queries}.
 *
 * @param parameters terms that replace the variables of these names, given without {@code ?}
 * @param seeds IRIs at which traversal starts; null for the IRIs that the query names
 * @param reachability null for the default rule
 * @param required a property path from the seeds, without whose documents the query gives no row
 * @param podCredential replaces the caller's own token as the credential toward pods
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
        @Nullable PodCredential podCredential) {
    public static final int DEFAULT_MAX_DOCUMENTS = 50_000;
    public static final int DEFAULT_TIMEOUT_MS = 10_000;
    public static final int DEFAULT_FETCH_TIMEOUT_MS = 3_000;
    public static final int DEFAULT_MAX_AGE_SECONDS = 60;
    public static final int DEFAULT_PREVIEW_ROWS = 20;
    public static final int MAX_TIMEOUT_MS = 3_600_000;

    public QueryRequest {
        if (query == null || query.isBlank()) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "query is required");
        }
        requireRange("maxDocuments", maxDocuments, 1, 10_000_000);
        requireRange("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
        requireRange("fetchTimeoutMs", fetchTimeoutMs, 1, MAX_TIMEOUT_MS);
        requireRange("maxAgeSeconds", maxAgeSeconds, 0, Integer.MAX_VALUE);
        requireRange("previewRows", previewRows, 0, 10_000);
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
            @JsonProperty("podCredential") @Nullable PodCredential podCredential) {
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
                podCredential);
    }

    public static Builder newBuilder(String query) {
        return new Builder(query);
    }

    /** Returns the form of this request that may be stored. */
    public QueryRequest withoutCredential() {
        return withCredential(null);
    }

    public QueryRequest withCredential(@Nullable PodCredential newCredential) {
        return new QueryRequest(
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
                newCredential);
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
                    podCredential);
        }
    }
}
