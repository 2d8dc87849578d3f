package io.ltq.server.auth;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value from the web on which sign-in depends, such as an issuer's keys. Thread-safe; no method blocks.
 *
 * <p>Invariant: a value is used only within 5 minutes of the start of its download. A value in use is downloaded again
 * in the background every minute, so it outlasts an outage of 4 minutes, and only the first call after a pause waits.
 *
 * <p>Downloads are coalesced and spaced, so forged tokens cannot flood the source. A download that comes too soon is
 * delayed and not refused, so those tokens cannot make a rotated key fail either.
 */
final class RefreshingValue<T> {
    private static final Duration MIN_DOWNLOAD_INTERVAL = Duration.ofMillis(500);
    private static final Duration REFRESH_AGE = Duration.ofMinutes(1);
    private static final Duration MAX_AGE = Duration.ofMinutes(5);

    private final Supplier<CompletableFuture<T>> downloader;
    private final TimeSource time;
    private @Nullable T value;
    private @Nullable CompletableFuture<T> download;
    private long refreshAtNanos;
    private long expiresAtNanos;
    private long nextDownloadNanos;

    /** A download that fails with {@code invalid_token} discards the value; any other failure counts as an outage. */
    RefreshingValue(Supplier<CompletableFuture<T>> downloader, TimeSource time) {
        this.downloader = downloader;
        this.time = time;
        nextDownloadNanos = time.getNanos();
    }

    synchronized CompletableFuture<T> getValue() {
        long nowNanos = time.getNanos();
        T known = value;
        if (known == null || nowNanos - expiresAtNanos >= 0) {
            return refreshValue();
        }
        if (nowNanos - refreshAtNanos >= 0) {
            refreshValue();
        }
        return CompletableFuture.completedFuture(known);
    }

    /** Downloads the current value. */
    synchronized CompletableFuture<T> refreshValue() {
        if (download == null || download.isDone()) {
            long nowNanos = time.getNanos();
            long delayNanos = Math.max(0, nextDownloadNanos - nowNanos);
            nextDownloadNanos = nowNanos + delayNanos + MIN_DOWNLOAD_INTERVAL.toNanos();
            download = CompletableFuture.supplyAsync(
                            downloader, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS))
                    .thenCompose(started -> started)
                    .whenComplete((downloaded, failure) -> recordDownload(downloaded, failure, nowNanos));
        }
        return download;
    }

    /** As {@link #refreshValue}, but a value that fails {@code test} comes from a download that began after this call. */
    synchronized CompletableFuture<T> refreshValueFor(Predicate<T> test, Executor executor) {
        CompletableFuture<T> earlier = download;
        return earlier == null || earlier.isDone()
                ? refreshValue()
                : earlier.thenComposeAsync(downloaded -> test.test(downloaded) ? earlier : refreshValue(), executor);
    }

    private synchronized void recordDownload(@Nullable T downloaded, @Nullable Throwable failure, long startNanos) {
        if (failure == null) {
            value = downloaded;
            refreshAtNanos = startNanos + REFRESH_AGE.toNanos();
            expiresAtNanos = startNanos + MAX_AGE.toNanos();
        } else if (failure.getCause() instanceof LtqException cause && cause.getCode() == ErrorCode.INVALID_TOKEN) {
            value = null;
        }
    }
}
