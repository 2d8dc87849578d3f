package io.ltq.server.idempotency;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The calls that nodes make to a registrar. No method blocks or throws. */
interface RegistrarCalls {
    /**
     * Asks for a vote on {@code binding}.
     *
     * @param staleIds the queries that do not exist, whose bindings it replaces
     * @param registrarIds the key's registrars according to the sender
     * @param maxAgeMillis how long ago the key may have been used before
     * @param isStrict whether the absence of two of the key's three former registrars is a gap already
     */
    record Proposal(
            KeyBinding binding, Set<String> staleIds, List<String> registrarIds, long maxAgeMillis, boolean isStrict) {}

    /**
     * Asks for the keys that {@code registrarId} has among the members with {@code memberFingerprint}.
     *
     * @param departedIds restricts the request to the keys that their departure has given to the sender; empty for all keys
     */
    record PageRequest(String registrarId, long memberFingerprint, Set<String> departedIds, long position) {}

    /** {@code missedSourceAgesMillis} is the sender's {@link MissedImports#createReport}; see also {@link Coverage#isAuthoritative}. */
    record PageReply(BindingTable.Page page, Map<String, Long> missedSourceAgesMillis, boolean isAuthoritative) {}

    /** Returns the binding for which the registrar votes. The future fails if it abstains, and waits without a limit for this node's own disk. */
    CompletableFuture<KeyBinding> requestVote(Proposal proposal);

    /** Adds {@code binding} to those of its key, and returns it. */
    CompletableFuture<KeyBinding> addBinding(KeyBinding binding);

    /** The future fails unless the registrar has the request's members. */
    CompletableFuture<PageReply> readPage(PageRequest request);
}
