package io.ltq.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A failure that the API reports to its caller. The message is the problem's {@code detail}. */
public class LtqException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;

    public LtqException(ErrorCode code, String detail) {
        this(code, detail, null);
    }

    public LtqException(ErrorCode code, String detail, @Nullable Throwable cause) {
        super(detail, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    public String getDetail() {
        return Objects.requireNonNull(getMessage());
    }
}
