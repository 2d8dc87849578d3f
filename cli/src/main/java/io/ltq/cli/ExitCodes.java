package io.ltq.cli;

import io.ltq.api.LtqException;

/** The exit codes of all commands. */
public final class ExitCodes {
    /** For a query: it is complete. */
    public static final int SUCCESS = 0;

    public static final int ERROR = 1;
    public static final int INVALID_INPUT = 2;
    public static final int PARTIAL = 3;
    public static final int BUSY = 4;

    private ExitCodes() {}

    static int selectForException(Exception exception) {
        if (exception instanceof LtqException failure) {
            return switch (failure.getCode()) {
                case BUSY -> BUSY;
                case INVALID_REQUEST, INVALID_QUERY, UNSUPPORTED_QUERY, REQUEST_TOO_LARGE -> INVALID_INPUT;
                default -> ERROR;
            };
        }
        return exception instanceof IllegalArgumentException ? INVALID_INPUT : ERROR;
    }
}
