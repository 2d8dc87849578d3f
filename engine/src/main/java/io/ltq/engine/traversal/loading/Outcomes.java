package io.ltq.engine.traversal.loading;

import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.traversal.graph.DocumentOutcome;

/** Maps the results of fetching and parsing to the outcomes of the manifest. */
final class Outcomes {
    /** A detail may quote its document, which must not be able to inflate the manifest. */
    private static final int MAX_DETAIL_CODE_POINTS = 500;

    private Outcomes() {}

    static DocumentOutcome.Read ofDocument(FetchResult.Fetched fetched) {
        return DocumentOutcome.Read.of(
                fetched.sha256(), fetched.access(), fetched.fetchedAtMillis(), fetched.isAnonymousCopy());
    }

    /** Maps any result but {@link FetchResult.Fetched}. */
    static DocumentOutcome ofUnfetched(FetchResult result) {
        if (result instanceof FetchResult.Redirected redirect) {
            return new DocumentOutcome.Redirected(redirect.location());
        }
        if (result instanceof FetchResult.Denied denied) {
            return new DocumentOutcome.Unread(Outcome.DENIED, null, denied.httpStatus(), null);
        }
        if (result instanceof FetchResult.Absent absent) {
            return new DocumentOutcome.Unread(Outcome.ABSENT, null, absent.httpStatus(), null);
        }
        if (result instanceof FetchResult.NotRdf notRdf) {
            return new DocumentOutcome.Unread(Outcome.NOT_RDF, null, 0, notRdf.contentType());
        }
        FetchResult.Missed missed = (FetchResult.Missed) result;
        return new DocumentOutcome.Unread(
                missed.reason().getOutcome(), missed.reason(), missed.httpStatus(), null, missed.detail());
    }

    /** Maps a final result without triples: {@code NotRdf}, {@code TooLarge} or {@code Malformed}. */
    static DocumentOutcome ofUnparsed(ParseResult result) {
        if (result instanceof ParseResult.NotRdf notRdf) {
            return ofUnfetched(new FetchResult.NotRdf(notRdf.contentType()));
        }
        return result instanceof ParseResult.TooLarge tooLarge
                ? DocumentOutcome.ofFailure(Reason.TOO_LARGE, truncateDetail(tooLarge.detail()))
                : DocumentOutcome.ofFailure(
                        Reason.PARSE_ERROR, truncateDetail(((ParseResult.Malformed) result).detail()));
    }

    /** Says in a few words why a result that is not {@link FetchResult.Fetched} has no body. */
    static String describeUnfetched(FetchResult result) {
        if (!(ofUnfetched(result) instanceof DocumentOutcome.Unread unread)) {
            return Reason.TOO_MANY_REDIRECTS.getWireName();
        }
        return (unread.reason() == null
                        ? unread.kind().getWireName()
                        : unread.reason().getWireName())
                + (unread.httpStatus() == 0 ? "" : ", HTTP " + unread.httpStatus())
                + (unread.detail() == null ? "" : " (" + unread.detail() + ")");
    }

    /** Keeps both ends: the position is at the start, and the cause at the end. */
    private static String truncateDetail(String detail) {
        if (detail.codePointCount(0, detail.length()) <= MAX_DETAIL_CODE_POINTS) {
            return detail;
        }
        return detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_CODE_POINTS / 2))
                + " ... "
                + detail.substring(detail.offsetByCodePoints(detail.length(), -MAX_DETAIL_CODE_POINTS / 2));
    }
}
