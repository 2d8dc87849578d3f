package io.ltq.fetch.credential;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs the steps of token requests and checks. The common pool's threads may all be waiting for embedded queries. */
final class CredentialThreads {
    /** Its tasks must not block. */
    static final Executor EXECUTOR = Executors.newWorkStealingPool();

    private CredentialThreads() {}
}
