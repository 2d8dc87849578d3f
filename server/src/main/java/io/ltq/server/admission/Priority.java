package io.ltq.server.admission;

/** Decides which queries are refused first. Accepted queries run alike. */
enum Priority {
    /** Competes only with other work of this priority. */
    NORMAL,
    /** A very large query, or one of a user who has just caused much work. It gets the remaining capacity. */
    LOW
}
