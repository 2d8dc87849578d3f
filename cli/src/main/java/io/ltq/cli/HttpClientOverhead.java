package io.ltq.cli;

import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;

/** Avoids two fixed delays that the JDK's HTTP client adds to a short command; see journal/interface-timings.md. */
final class HttpClientOverhead {
    private HttpClientOverhead() {}

    /** Parses the trust store on another thread. A failure recurs, and is reported, when a client is built. */
    static void preloadTrustStore() {
        new Thread(new FutureTask<>(SSLContext::getDefault), "ltq-trust-store").start();
    }

    /** An exiting JVM waits 300 ms for threads in native code, and Java 17 has no method that closes a client. */
    static void stopSelectorThreads() {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("HttpClient-\\d+-SelectorManager"))
                .forEach(Thread::interrupt);
    }
}
