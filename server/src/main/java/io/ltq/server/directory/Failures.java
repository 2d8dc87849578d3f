package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.concurrent.CompletionException;

/** Reads the error code of a failed future. */
public final class Failures {
    private Failures() {}

    /** Returns the exception that {@code failure} is or that a {@link CompletableFuture} wrapped in it. */
    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null
                ? unwrapFailure(failure.getCause())
                : failure;
    }

    public static boolean hasCode(Throwable failure, ErrorCode code) {
        return unwrapFailure(failure) instanceof LtqException exception && exception.getCode() == code;
    }
}
