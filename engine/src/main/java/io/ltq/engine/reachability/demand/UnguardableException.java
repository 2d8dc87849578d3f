package io.ltq.engine.reachability.demand;

/** Reports that a query allows no safe guard, or is too large to analyze. The message completes "because". */
final class UnguardableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnguardableException(String cause) {
        super(cause, null, false, false);
    }

    static void requireAtMost(long count, int limit, String unit) {
        if (count > limit) {
            throw new UnguardableException("its guards need more than " + limit + " " + unit);
        }
    }
}
