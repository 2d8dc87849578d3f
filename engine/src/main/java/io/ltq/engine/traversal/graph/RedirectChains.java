package io.ltq.engine.traversal.graph;

import io.ltq.api.Reason;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Limits redirect chains, whatever the order of the responses. The <em>depth</em> of a document is the least number of
 * redirects that lead to it from a seed or a link. A redirect at the greatest depth is deferred, because a later link
 * may still shorten its chain. Confined to the query's thread.
 */
public final class RedirectChains {
    /** The outcome of a document whose redirect was deferred. */
    public record Decision(Document document, DocumentOutcome outcome) {}

    static final DocumentOutcome FAILURE = DocumentOutcome.ofFailure(
            Reason.TOO_MANY_REDIRECTS,
            "The redirect closes a loop or makes a chain of more than " + DocumentTable.MAX_REDIRECTS + " redirects");

    private final Map<Document, DocumentOutcome> deferredRedirects = new LinkedHashMap<>();
    private final Queue<Decision> decisions = new ArrayDeque<>();

    RedirectChains() {}

    /** Returns whether {@code outcome} is a redirect that must wait for a {@link Decision}. */
    public boolean deferRedirect(Document document, DocumentOutcome outcome) {
        boolean isDeferred = outcome instanceof DocumentOutcome.Redirected
                && document.getRedirectDepth() >= DocumentTable.MAX_REDIRECTS;
        if (isDeferred) {
            deferredRedirects.put(document, outcome);
        }
        return isDeferred;
    }

    /** Reports that no further link is expected. */
    public void failDeferredRedirects() {
        deferredRedirects.keySet().forEach(document -> decisions.add(new Decision(document, FAILURE)));
        deferredRedirects.clear();
    }

    public boolean hasDecision() {
        return !decisions.isEmpty();
    }

    public Decision takeDecision() {
        return decisions.remove();
    }

    /** Records that {@code depth} redirects lead to {@code first}. */
    void lowerDepth(Document first, int depth) {
        Document document = first;
        for (int newDepth = depth; document != null && document.getRedirectDepth() > newDepth; newDepth++) {
            document.setRedirectDepth(newDepth);
            DocumentOutcome redirect =
                    newDepth < DocumentTable.MAX_REDIRECTS ? deferredRedirects.remove(document) : null;
            if (redirect != null) {
                decisions.add(new Decision(document, redirect));
            }
            document = document.getRedirectTarget();
        }
    }
}
