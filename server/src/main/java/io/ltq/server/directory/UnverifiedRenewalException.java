package io.ltq.server.directory;

import io.ltq.server.auth.Identity;
import java.util.List;

/** The query belongs to the caller only if one of {@link #getRenewals}, none of which is its first token, passes verification. */
public final class UnverifiedRenewalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient List<Identity.Renewal> renewals;

    UnverifiedRenewalException(List<Identity.Renewal> renewals) {
        super(null, null, false, false);
        this.renewals = renewals;
    }

    public List<Identity.Renewal> getRenewals() {
        return renewals;
    }
}
