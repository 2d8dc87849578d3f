package io.ltq.server.directory;

import io.ltq.api.PodCredential;
import io.ltq.engine.spi.FetchSession;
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

    synchronized void updateCredential(PodCredential newCredential) {
        credential = newCredential;
        if (session != null) {
            session.updateCredential(newCredential);
        }
    }
}
