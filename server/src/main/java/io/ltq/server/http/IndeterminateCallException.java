package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/** A forwarded call was sent and failed otherwise than with {@code busy}, so the other node may have acted on it. */
public final class IndeterminateCallException extends LtqException {
    private static final long serialVersionUID = 1L;

    IndeterminateCallException(String detail) {
        super(ErrorCode.UNAVAILABLE, detail);
    }
}
