package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP relay to a loopback port that holds back the bytes of one direction for a while, as a congested path does. */
final class PausingRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 4096, NetUtil.LOCALHOST4);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong requestsPausedUntilNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong responsesPausedUntilNanos = new AtomicLong(System.nanoTime());

    PausingRelay(int serverPort) throws IOException {
        this(serverPort, Integer.MAX_VALUE);
    }

    /** Connections beyond {@code maxConnectionCount} wait in the accept queue. */
    PausingRelay(int serverPort, int maxConnectionCount) throws IOException {
        Semaphore connectionPermits = new Semaphore(maxConnectionCount);
        threads.submit(() -> {
            while (true) {
                connectionPermits.acquire();
                Socket client = listener.accept();
                Socket server = new Socket(NetUtil.LOCALHOST4, serverPort);
                threads.submit(() -> {
                    try {
                        return copyBytes(client, server, requestsPausedUntilNanos);
                    } finally {
                        connectionPermits.release();
                    }
                });
                threads.submit(() -> copyBytes(server, client, responsesPausedUntilNanos));
            }
        });
    }

    String getOrigin() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void pauseRequests(long durationMs) {
        requestsPausedUntilNanos.set(System.nanoTime() + MILLISECONDS.toNanos(durationMs));
    }

    void pauseResponses(long durationMs) {
        responsesPausedUntilNanos.set(System.nanoTime() + MILLISECONDS.toNanos(durationMs));
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private static Void copyBytes(Socket source, Socket target, AtomicLong pausedUntilNanos)
            throws IOException, InterruptedException {
        try (source;
                target) {
            byte[] buffer = new byte[8192];
            for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
                NANOSECONDS.sleep(pausedUntilNanos.get() - System.nanoTime());
                target.getOutputStream().write(buffer, 0, count);
            }
        }
        return null;
    }
}
