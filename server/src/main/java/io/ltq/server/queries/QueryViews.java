package io.ltq.server.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStatus;
import io.ltq.api.RdfTerm;
import io.ltq.api.RowPage;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.record.StoredEntry;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.http.JsonAppender;
import io.ltq.server.http.JsonArraySource;
import io.ltq.server.http.Parameters;
import io.ltq.server.http.ResponsePump;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Derives a query's status, manifest and row pages from its handle. */
public final class QueryViews {
    /** Sorting this many rows takes about a millisecond, but millions take seconds. */
    private static final int MAX_INLINE_SORT_ROW_COUNT = 10_000;

    private QueryViews() {}

    /** Returns the {@code end} event, or throws {@code not_finished} or the error with which the query failed. */
    public static QueryEvent.End requireEnd(QueryHandle query) {
        QueryEvent terminalEvent = query.getTerminalEvent();
        if (terminalEvent instanceof QueryEvent.End end) {
            return end;
        }
        if (terminalEvent instanceof QueryEvent.Failure failure) {
            throw new LtqException(failure.code(), failure.detail());
        }
        throw new LtqException(
                ErrorCode.NOT_FINISHED,
                query.isAbandoned()
                        ? "the query was interrupted; request its results to resume it"
                        : "the query is still running");
    }

    /** Decodes, lazily, at most {@code limit} rows of an ended query from index {@code start} of the final order. */
    public static Stream<Map<String, RdfTerm>> streamRows(QueryHandle query, int start, int limit) {
        return listRows(query, start, limit).stream();
    }

    /** Returns a view that decodes a row at each access. Unlike a stream's iterator, its iterator keeps no row. */
    private static List<Map<String, RdfTerm>> listRows(QueryHandle query, int start, int limit) {
        int[] offsets = query.getOffsetsInFinalOrder();
        int startIndex = Math.min(start, offsets.length);
        int endIndex = startIndex + Math.min(limit, offsets.length - startIndex);
        return Lists.transform(
                Ints.asList(offsets).subList(startIndex, endIndex),
                offset -> query.getRow(offset).bindings());
    }

    static QueryStatus createStatus(QueryLocation.Local local) {
        QueryHandle query = local.query();
        QueryEvent terminalEvent = query.getTerminalEvent();
        Completeness label = terminalEvent instanceof QueryEvent.End end ? end.status() : null;
        QueryStatus.State state;
        if (terminalEvent == null) {
            state = query.isAbandoned() ? QueryStatus.State.INTERRUPTED : QueryStatus.State.RUNNING;
        } else {
            state = label == null ? QueryStatus.State.FAILED : QueryStatus.State.ENDED;
        }
        QueryEvent.Progress progress = query.getProgress();
        return new QueryStatus(
                query.getAccepted().id(),
                state,
                local.nodeId(),
                label,
                query.getRowCount(),
                progress.documentsRead(),
                progress.documentsPending(),
                query.getExplanation(),
                query.getDelay(),
                query.getCriticalPath());
    }

    static Predicate<StoredEntry> parseManifestFilter(Parameters parameters) {
        byte[] urlPrefix = Objects.requireNonNullElse(parameters.findValue("urlPrefix"), "")
                .getBytes(UTF_8);
        List<String> outcomeLists = parameters.findValues("outcome");
        List<Outcome> outcomes = outcomeLists == null
                ? List.of(Outcome.values())
                : outcomeLists.stream()
                        .flatMap(list -> Arrays.stream(list.split(",", -1)))
                        .map(name -> Parameters.parseConstant("outcome", name, Outcome.values()))
                        .toList();
        return entry -> outcomes.contains(entry.outcome().kind())
                && Arrays.equals(
                        entry.url(), 0, Math.min(entry.url().length, urlPrefix.length), urlPrefix, 0, urlPrefix.length);
    }

    static ResponsePump.Source createManifestSource(
            JsonAppender json, QueryHandle query, Predicate<StoredEntry> filter) {
        Manifest envelope = query.createManifest(requireEnd(query), List.of());
        return new JsonArraySource<>(
                json, envelope, query.iterateStoredEntries(), filter, new ManifestEncoder()::appendEntry);
    }

    /** Computes the final order of an ended query without blocking the event loop of {@code context}. */
    static Future<?> sortRows(Context context, QueryHandle query) {
        return requireEnd(query).rowCount() <= MAX_INLINE_SORT_ROW_COUNT
                ? Future.succeededFuture()
                : context.executeBlocking(query::getOffsetsInFinalOrder, false);
    }

    static ResponsePump.Source createRowPageSource(JsonAppender json, QueryHandle query, int start, int limit) {
        QueryEvent.End end = requireEnd(query);
        RowPage envelope = new RowPage(
                query.getAccepted().id(),
                end.status(),
                query.getAccepted().variables(),
                end.rowCount(),
                start,
                List.of());
        return new JsonArraySource<>(
                json,
                envelope,
                listRows(query, start, limit).iterator(),
                row -> true,
                (chunk, row) -> json.appendValue(chunk, row, ""));
    }
}
