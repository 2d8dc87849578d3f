package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.util.Objects;

/**
 * The expected size of the queries that differ only in their IRIs, strings and numbers. An application sends a few
 * templates many times, so earlier instances predict the cost of the next. Guarded by the policy's lock.
 */
final class QueryTemplate {
    /** Low enough that hundreds of small queries are admitted before the first of them has ended. */
    private static final int INITIAL_DOCUMENT_COUNT = 200;

    /** Keeps one hub among the first instances from setting the expectation for all the others. */
    private static final int MAX_PROVISIONAL_DOCUMENT_COUNT = 10_000;

    private static final int AVERAGED_QUERY_COUNT = 16;

    private double expectedDocumentCount = INITIAL_DOCUMENT_COUNT;
    private int endedQueryCount;

    /** Hashes the template of {@code request} without parsing it. A collision only merges two estimates. */
    static int computeHash(QueryRequest request) {
        Reachability reachability = request.reachability();
        int hash = reachability == null ? 0 : Objects.hash(String.valueOf(reachability.rule()), reachability.path());
        String query = request.query();
        char terminator = 0;
        for (int index = 0; index < query.length(); index++) {
            char character = query.charAt(index);
            if (terminator != 0) {
                // Whitespace shows that a '<' was an operator and not the start of an IRI.
                if (character == terminator || (terminator == '>' && character <= ' ')) {
                    terminator = 0;
                }
            } else if (character == '<') {
                terminator = '>';
            } else if (character == '"' || character == '\'') {
                terminator = character;
            } else if (!Character.isDigit(character)) {
                hash = 31 * hash + character;
            }
        }
        return hash;
    }

    double getExpectedDocumentCount() {
        return expectedDocumentCount;
    }

    /** Returns whether no instance has ended yet, so that the expectation follows the largest running one. */
    boolean isProvisional() {
        return endedQueryCount == 0;
    }

    void recordRunningQuery(int documentCount) {
        if (isProvisional()) {
            expectedDocumentCount =
                    Math.max(expectedDocumentCount, Math.min(documentCount, MAX_PROVISIONAL_DOCUMENT_COUNT));
        }
    }

    void recordEndedQuery(int documentCount) {
        endedQueryCount = Math.min(endedQueryCount + 1, AVERAGED_QUERY_COUNT);
        expectedDocumentCount += (documentCount - expectedDocumentCount) / endedQueryCount;
    }
}
