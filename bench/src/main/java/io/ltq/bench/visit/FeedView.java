package io.ltq.bench.visit;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an app shows while one page of a feed streams: the rows so far and the last preview. Confined to one thread. */
final class FeedView implements Consumer<QueryEvent> {
    private final long startEpochMillis;
    private final @Nullable String awaitedPostUrl;
    private final List<Map<String, RdfTerm>> rows = new ArrayList<>();
    private Set<String> previewPostUrls = Set.of();
    private @Nullable Set<String> settledPostUrls;
    private @Nullable Integer shownMillis;

    /** The page counts as shown once it has {@code awaitedPostUrl}, or without one once it has settled. */
    FeedView(long startEpochMillis, @Nullable String awaitedPostUrl) {
        this.startEpochMillis = startEpochMillis;
        this.awaitedPostUrl = awaitedPostUrl;
    }

    @Override
    public void accept(QueryEvent event) {
        if (event instanceof QueryEvent.Row row) {
            rows.add(row.rank(), row.bindings());
        } else if (event instanceof QueryEvent.Preview preview) {
            previewPostUrls = collectPostUrls(preview.rows());
        } else if (event instanceof QueryEvent.Settled && settledPostUrls == null) {
            settledPostUrls = getShownPostUrls();
        }
        if (shownMillis == null
                && (awaitedPostUrl == null
                        ? settledPostUrls != null
                        : getShownPostUrls().contains(awaitedPostUrl))) {
            shownMillis = (int) (System.currentTimeMillis() - startEpochMillis);
        }
    }

    @Nullable
    Integer getShownMillis() {
        return shownMillis;
    }

    Set<String> getRowPostUrls() {
        return collectPostUrls(rows);
    }

    int countRowsMissingAtSettled() {
        Set<String> missingUrls = getRowPostUrls();
        missingUrls.removeAll(Objects.requireNonNullElse(settledPostUrls, Set.of()));
        return missingUrls.size();
    }

    /** Returns the date of the last row, after which the next page continues, or null if there is no row. */
    @Nullable
    RdfTerm findLastDate() {
        return rows.isEmpty() ? null : rows.get(rows.size() - 1).get("modified");
    }

    private Set<String> getShownPostUrls() {
        Set<String> urls = getRowPostUrls();
        urls.addAll(previewPostUrls);
        return urls;
    }

    private static Set<String> collectPostUrls(List<Map<String, RdfTerm>> rows) {
        return rows.stream()
                .map(row -> Objects.requireNonNull(row.get("post")).value())
                .collect(Collectors.toCollection(HashSet::new));
    }
}
