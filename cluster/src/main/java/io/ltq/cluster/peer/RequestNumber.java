package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchPriority;

/** The integer that identifies a request within its session and connection, and carries its priority. */
final class RequestNumber {
    private static final FetchPriority[] PRIORITIES = FetchPriority.values();
    private static final int PRIORITY_MASK = 0b111;
    private static final int HINTED_FLAG = 1 << 3;
    private static final int FOLLOWED_FLAG = 1 << 4;
    private static final int INDEX_SHIFT = 5;

    private RequestNumber() {}

    /** Returns the number of the request in {@code slot}; {@code isHinted} if a link hint precedes it. */
    static int ofSlot(int slot, FetchPriority priority, boolean isHinted) {
        return slot << INDEX_SHIFT | (isHinted ? HINTED_FLAG : 0) | priority.ordinal();
    }

    /** Returns the number of the link that an owner has followed as its {@code index}th for the session. */
    static int ofFollowedLink(int index, FetchPriority priority) {
        return index << INDEX_SHIFT | FOLLOWED_FLAG | priority.ordinal();
    }

    static int getSlot(int number) {
        return number >>> INDEX_SHIFT;
    }

    static FetchPriority getPriority(int number) {
        return PRIORITIES[number & PRIORITY_MASK];
    }

    static boolean isHinted(int number) {
        return (number & HINTED_FLAG) != 0;
    }

    static boolean isFollowedLink(int number) {
        return (number & FOLLOWED_FLAG) != 0;
    }
}
