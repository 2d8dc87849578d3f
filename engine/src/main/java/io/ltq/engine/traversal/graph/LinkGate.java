package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.rdf.TermDictionary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which of the documents that the walk of the {@code query} rule finds enter the table under {@code demand}.
 * A URL is <em>demanded</em> once a monotone link query has it, and <em>released</em> if it may be fetched, which top-k
 * and a takeover also allow provisionally, or has been fetched for another reason. Confined to the query's thread.
 *
 * <p>Invariant: a document that the walk has found is in the table if its URL is released, whichever came first.
 */
public final class LinkGate {
    private static final int PROFILE_LINK_BYTES = 64;

    private final DocumentTable documents;
    private final HeldLinks heldLinks;
    private final BitSet demandedUrlTerms = new BitSet();
    private final BitSet releasedUrlTerms = new BitSet();
    private final Map<Document, List<Document>> profilesByDocument = new HashMap<>();

    private HeldLinks.LinkConsumer linkFollower = (edge, state, visit, supplierIndex) -> {};
    private int profileLinkCount;

    public LinkGate(TermDictionary dictionary, DocumentTable documents) {
        heldLinks = new HeldLinks(dictionary::removeFragment);
        this.documents = documents;
    }

    /** Returns the term of the URL of the document of {@code term}, or NONE if it has none. */
    public int findUrlTerm(int term) {
        return documents.findUrlTerm(term);
    }

    public void demandUrl(int urlTerm) {
        demandedUrlTerms.set(urlTerm);
        releaseUrl(urlTerm);
    }

    public void releaseUrl(int urlTerm) {
        if (!releasedUrlTerms.get(urlTerm)) {
            releasedUrlTerms.set(urlTerm);
            heldLinks.removeLinks(urlTerm, linkFollower);
        }
    }

    /** Returns whether no later document can make {@code urlTerm} speculative. */
    public boolean isDemanded(int urlTerm) {
        if (demandedUrlTerms.get(urlTerm)) {
            return true;
        }
        Document document = documents.findDocument(urlTerm);
        return document != null && documents.isUnconditional(document);
    }

    /** Returns whether the document of {@code urlTerm}, after redirects, is in the table and has no outcome yet. */
    public boolean isOpen(int urlTerm) {
        Document document = documents.findDocument(urlTerm);
        return document != null && !document.followRedirects().isSettled();
    }

    /**
     * Returns the indexes of the documents that are demanded or have one of {@code leadingUrlTerms}, with their redirect
     * targets, extended profiles and later pages.
     */
    public BitSet findDemandedDocuments(BitSet leadingUrlTerms) {
        BitSet indexes = new BitSet();
        Deque<Document> stack = new ArrayDeque<>();
        for (int index = 0; index < documents.getSize(); index++) {
            Document root = documents.getDocument(index);
            if (isDemanded(root.getUrlTerm()) || leadingUrlTerms.get(root.getUrlTerm())) {
                stack.push(root);
            }
            while (!stack.isEmpty()) {
                Document document = stack.pop();
                if (!indexes.get(document.getIndex())) {
                    indexes.set(document.getIndex());
                    Document nextPage = documents.getPages().findNextPage(document);
                    if (nextPage != null) {
                        stack.push(nextPage);
                    }
                    if (document.getRedirectTarget() != null) {
                        stack.push(document.getRedirectTarget());
                    } else if (document.hasProfileLinks()) {
                        stack.addAll(profilesByDocument.getOrDefault(document, List.of()));
                    }
                }
            }
        }
        return indexes;
    }

    public long getRetainedBytes() {
        return (demandedUrlTerms.size() + releasedUrlTerms.size()) / Byte.SIZE
                + heldLinks.getRetainedBytes()
                + (long) PROFILE_LINK_BYTES * profileLinkCount;
    }

    /** Sets the action that takes a held link up again. It must offer the link to {@link #holdLink} once more. */
    void setLinkFollower(HeldLinks.LinkConsumer follower) {
        linkFollower = follower;
    }

    /** Holds a link back unless its URL is released or in the table, or it has none, and returns whether it did. */
    boolean holdLink(long edge, int state, int visit, Document supplier) {
        int urlTerm = findUrlTerm(EdgeIndex.getTarget(edge));
        if (urlTerm == NONE || releasedUrlTerms.get(urlTerm) || documents.findDocument(urlTerm) != null) {
            return false;
        }
        heldLinks.addLink(edge, state, visit, supplier.getIndex());
        return true;
    }

    /** Records that {@code document} links one of its own terms to the extended profile {@code profile}. */
    void addProfileLink(Document document, Document profile) {
        profilesByDocument
                .computeIfAbsent(document, unused -> new ArrayList<>(1))
                .add(profile);
        profileLinkCount++;
    }
}
