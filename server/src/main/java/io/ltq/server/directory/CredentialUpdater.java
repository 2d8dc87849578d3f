package io.ltq.server.directory;

import io.ltq.api.PodCredential;
import io.ltq.api.TokenClaims;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Passes a running query's newest credential to its fetch session, which may open later. Thread-safe. */
final class CredentialUpdater {
    private final @Nullable PodCredential initialCredential;
    private @Nullable PodCredential credential;
    private @Nullable FetchSession session;

    CredentialUpdater(@Nullable PodCredential initialCredential) {
        this.initialCredential = initialCredential;
        credential = initialCredential;
    }

    synchronized FetchSession attachSession(FetchSession openedSession) {
        session = openedSession;
        if (credential != null && !credential.equals(initialCredential)) {
            openedSession.updateCredential(credential);
        }
        return openedSession;
    }

    synchronized boolean hasCredential(PodCredential candidate) {
        return candidate.equals(credential);
    }

    /** Ignores an outdated {@code newCredential}, as a delayed retry or a second reader of the query may bring. */
    synchronized void updateCredential(PodCredential newCredential) {
        if (credential != null && isOutdated(newCredential, credential)) {
            return;
        }
        credential = newCredential;
        if (session != null) {
            session.updateCredential(newCredential);
        }
    }

    /** A token that was issued later may expire sooner, so the expiry only decides where {@code iat} does not. */
    private static boolean isOutdated(PodCredential candidate, PodCredential current) {
        int issueOrder = compareTimes(
                TokenClaims.parseCredential(candidate).findIssueMillis(),
                TokenClaims.parseCredential(current).findIssueMillis());
        int expiryOrder = compareTimes(findExpiryMillis(candidate), findExpiryMillis(current));
        return candidate instanceof PodCredential.Withheld
                || hasExpired(candidate)
                || (!hasExpired(current) && (issueOrder != 0 ? issueOrder : expiryOrder) < 0);
    }

    private static boolean hasExpired(PodCredential credential) {
        return findExpiryMillis(credential).orElse(Long.MAX_VALUE) <= TimeSource.SYSTEM.getEpochMillis();
    }

    private static OptionalLong findExpiryMillis(PodCredential credential) {
        return credential instanceof PodCredential.Token token ? token.findExpiryMillis() : OptionalLong.empty();
    }

    private static int compareTimes(OptionalLong left, OptionalLong right) {
        return left.isPresent() && right.isPresent() ? Long.compare(left.getAsLong(), right.getAsLong()) : 0;
    }
}
