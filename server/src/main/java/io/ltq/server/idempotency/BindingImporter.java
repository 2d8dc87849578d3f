package io.ltq.server.idempotency;

import io.ltq.cluster.Member;
import io.ltq.server.idempotency.RegistrarCalls.PageReply;
import io.ltq.server.idempotency.RegistrarCalls.PageRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the bindings of a registrar's new keys from the other members. Confined to {@code thread}; no method blocks. */
final class BindingImporter {
    private static final Logger LOG = LoggerFactory.getLogger(BindingImporter.class);

    private final String registrarId;
    private final Registrar registrar;
    private final Function<Member, RegistrarCalls> peers;
    private final Executor thread;
    private final Set<Member> activeSources = new HashSet<>();

    BindingImporter(String registrarId, Registrar registrar, Function<Member, RegistrarCalls> peers, Executor thread) {
        this.registrarId = registrarId;
        this.registrar = registrar;
        this.peers = peers;
        this.thread = thread;
    }

    /** Starts the pending imports that are not in progress. A failed one is pending again at the next call. */
    void startImports() {
        for (Coverage.Import pending : registrar.advanceCatchUp()) {
            if (activeSources.add(pending.source())) {
                importPages(pending, 0)
                        .whenCompleteAsync((lastReply, failure) -> endImport(pending, lastReply, failure), thread);
            }
        }
    }

    /** Returns the reply with the last page. */
    private CompletableFuture<PageReply> importPages(Coverage.Import pending, long position) {
        return peers.apply(pending.source())
                .readPage(new PageRequest(registrarId, pending.memberFingerprint(), pending.departedIds(), position))
                .thenComposeAsync(
                        reply -> {
                            BindingTable.Page page = reply.page();
                            page.bindings().forEach(registrar::storeBinding);
                            return page.isLast()
                                    ? CompletableFuture.completedFuture(reply)
                                    : importPages(pending, page.endPosition());
                        },
                        thread);
    }

    private void endImport(Coverage.Import ended, @Nullable PageReply lastReply, @Nullable Throwable failure) {
        activeSources.remove(ended.source());
        if (lastReply != null) {
            registrar.recordImport(ended, lastReply);
            registrar.advanceCatchUp();
        } else {
            LOG.debug("Cannot import idempotency keys from {}", ended.source().nodeId(), failure);
        }
    }
}
