package io.ltq.engine.execution;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/** A node refuses to read or take over an accepted query until its other queries leave room. */
public final class CapacityException extends LtqException {
    private static final long serialVersionUID = 1L;

    public CapacityException(String reason) {
        super(ErrorCode.UNAVAILABLE, reason + "; retry on any node");
    }
}
