package io.ltq.server.directory;

/** The query belongs to the caller only if the caller's token, which is not the query's first, passes verification. */
public final class UnverifiedRenewalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnverifiedRenewalException() {
        super(null, null, false, false);
    }
}
