package io.ltq.server.admission;

/** Decides which queries are refused first. */
enum Priority {
    /** Competes only with other work of this priority. */
    NORMAL,
    /**
     * Gets the remaining capacity: a very large query, one of a user who has just caused much work, or one in a burst
     * of new templates.
     */
    LOW
}
