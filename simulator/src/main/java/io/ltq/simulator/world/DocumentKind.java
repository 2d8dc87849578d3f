package io.ltq.simulator.world;

import io.ltq.simulator.content.PodContent;

/** The kinds of document in a pod. The lower half of a key holds an alias flag, the kind, and an index in the kind. */
enum DocumentKind {
    REACTION("reactions/", true),
    POST("posts/", true),
    PROFILE("profile", false),
    FOLLOW_LIST("follows/", true),
    ROOT_CONTAINER("", false),
    STORAGE_DESCRIPTION(PodContent.STORAGE_DESCRIPTION_PATH, false),
    ENDLESS_PAGE("endless/", true),
    REDIRECT_LOOP("loop/", true),
    UNKNOWN("unknown", false),
    TIMELINE("timeline/", false),
    TIMELINE_POST("timeline/", true);

    private static final int INDEX_BITS = 24;
    static final int MAX_INDEX = (1 << INDEX_BITS) - 1;

    /** Set in the key of a document's former URL, which redirects to the key without this flag. */
    static final long ALIAS_FLAG = 1L << 30;

    private static final DocumentKind[] KINDS = values();

    private final String path;
    private final boolean isIndexed;

    DocumentKind(String path, boolean isIndexed) {
        this.path = path;
        this.isIndexed = isIndexed;
    }

    static DocumentKind of(long document) {
        return KINDS[((int) document >> INDEX_BITS) & 0xF];
    }

    static int getIndex(long document) {
        return (int) document & MAX_INDEX;
    }

    static boolean isAlias(long document) {
        return (document & ALIAS_FLAG) != 0;
    }

    long createKey(int pod, int index) {
        return PodContent.createKey(pod, (ordinal() << INDEX_BITS) | index);
    }

    /** Returns the path relative to the pod's root, which an index follows if {@link #isIndexed}. */
    String getPath() {
        return path;
    }

    boolean isIndexed() {
        return isIndexed;
    }
}
