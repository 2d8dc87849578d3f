package io.ltq.server.queries;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.Failures;
import io.ltq.server.http.ApiCall;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Verifies a {@code dpop} token that claims to renew the first token of an anonymous query. Thread-safe. */
record RenewalVerifier(Authenticator authenticator) {
    /** Below the timeout of a client's resume. The download goes on, and a retry finds the keys. */
    private static final long TIMEOUT_MILLIS = 1000;

    /** If none passes, the failure is final only if all are. */
    Future<Identity> verifyAnyRenewal(ApiCall call, List<Identity.Renewal> renewals) {
        return renewals.stream()
                .map(renewal -> verifyRenewal(call, renewal))
                .reduce((first, second) -> first.recover(failure ->
                        Failures.hasCode(failure, ErrorCode.UNAVAILABLE) ? second.recover(unused -> first) : second))
                .orElseThrow();
    }

    private Future<Identity> verifyRenewal(ApiCall call, Identity.Renewal renewal) {
        return call.adaptFuture(authenticator.verifyRenewal(renewal))
                .timeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .recover(failure -> Future.failedFuture(new LtqException(
                        selectErrorCode(call, Failures.hasCode(failure, ErrorCode.INVALID_TOKEN)),
                        "the token of podCredential is not the query's first, and is not verified: "
                                + (Failures.unwrapFailure(failure) instanceof LtqException cause
                                        ? cause.getDetail()
                                        : "its issuer's keys are not yet loaded")
                                + "; send the first credential in " + PodCredential.HEADER_NAME)));
    }

    /** The TypeScript client also adds the first credential after an {@code unavailable} that names the header. */
    private static ErrorCode selectErrorCode(ApiCall call, boolean isInvalid) {
        if (call.getRequest().path().matches("/v1/queries/?")) {
            // After query_not_found, a repeated submission would start a second query.
            return isInvalid ? ErrorCode.IDEMPOTENCY_KEY_REUSED : ErrorCode.UNAVAILABLE;
        }
        // A signed-in client adds the first credential only after query_not_found, and then needs no issuer.
        MultiMap headers = call.getRequest().headers();
        return isInvalid
                        || (headers.contains(HttpHeaders.AUTHORIZATION) && !headers.contains(PodCredential.HEADER_NAME))
                ? ErrorCode.QUERY_NOT_FOUND
                : ErrorCode.UNAVAILABLE;
    }
}
