package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.ConnectException;
import java.util.concurrent.CompletableFuture;

/**
 * Tests whether a server's process accepts connections and reads, without a request and therefore without a permit. A probe
 * connects and closes its own direction. Only the process can close the other direction, send bytes or complete a TLS
 * handshake. A refused connection counts too, because the process that held the unread requests has exited.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class ReadProbe extends Evidence {

    private final PodHttpClient client;
    private final Endpoint endpoint;
    /** Whether the latest probe succeeded. Completing it closes that probe's connection. */
    private CompletableFuture<Boolean> outcome = CompletableFuture.completedFuture(false);

    /** From when the current step of the latest probe has waited; -1 if a new probe is due. */
    private long stepStartNanos = -1;
    /** When a probe first connected since the last success, or -1. Connecting again is no progress. */
    private long connectedNanos = -1;

    private boolean connectError;

    ReadProbe(PodHttpClient client, Endpoint endpoint) {
        this.client = client;
        this.endpoint = endpoint;
    }

    /** Starts a probe if the previous one has succeeded or its connection, or the reply after that, has taken too long. */
    void continueProbing(long nowNanos) {
        // A step that ends within the tolerated transit time must still be able to count as progress.
        if (stepStartNanos >= 0 && client.clock.getDrainedNanos() - stepStartNanos < SILENCE_NANOS + TRANSIT_NANOS) {
            return;
        }
        cancelProbe();
        if (client.tryReserveConnection(0, 1)) {
            startProbe(nowNanos);
        } else {
            expectReaction(nowNanos);
        }
    }

    void cancelProbe() {
        outcome.complete(false);
    }

    /** Returns whether DNS, TCP or TLS has reported an error for a probe that was not cancelled. */
    boolean hasConnectError() {
        return connectError;
    }

    /** Returns since when the server's kernel has held a plain connection to which its process has not reacted, or -1. */
    long getConnectedNanos() {
        return connectedNanos;
    }

    /** Returns for how long probes have made no progress, less the tolerated transit time. */
    long measureSilenceNanos() {
        return Math.max(0, getSilenceNanos(this, client.clock) - TRANSIT_NANOS);
    }

    private void startProbe(long startNanos) {
        boolean isReplacement = stepStartNanos >= 0;
        CompletableFuture<Boolean> current = new CompletableFuture<>();
        // A busy event loop may start a step late, which is no silence of the server.
        Runnable stepListener = () -> {
            if (!current.isDone()) {
                stepStartNanos = client.clock.updateTime();
                if (!isReplacement) {
                    expectReaction(stepStartNanos);
                }
            }
        };
        stepListener.run();
        CompletableFuture<Channel> opening =
                client.connector.openChannel(endpoint, TlsContexts.HTTP_2_OR_1, stepListener);
        outcome = current;
        current.thenAccept(succeeded -> {
            opening.cancel(false);
            opening.thenAccept(Channel::close);
            client.resources.releaseConnection();
            if (succeeded) {
                recordSuccess(startNanos);
            }
        });
        opening.whenComplete((channel, error) -> {
            if (error != null) {
                client.resources.connectionHistory.recordFailure(endpoint.rules(), error);
                connectError |= !current.isDone();
                current.complete(isRefusal(error));
            } else if (channel.pipeline().get(SslHandler.class) != null) {
                current.complete(true);
            } else {
                awaitReply((DuplexChannel) channel, current);
            }
        });
    }

    /** Timeouts and a lack of local ports are a {@link ConnectException} too, and only the message tells them apart. */
    private static boolean isRefusal(Throwable error) {
        return error instanceof ConnectException
                && String.valueOf(error.getMessage()).contains("Connection refused");
    }

    private void awaitReply(DuplexChannel channel, CompletableFuture<Boolean> current) {
        long nowNanos = client.clock.updateTime();
        stepStartNanos = nowNanos;
        if (connectedNanos < 0) {
            connectedNanos = nowNanos;
            expectReaction(nowNanos);
        }
        channel.pipeline().addLast(new ReplyReader(current));
        channel.shutdownOutput();
    }

    private void recordSuccess(long startNanos) {
        long nowNanos = client.clock.updateTime();
        recordRoundTrip(startNanos, nowNanos);
        stepStartNanos = -1;
        connectedNanos = -1;
    }

    private static final class ReplyReader extends SimpleChannelInboundHandler<Object> {
        private final CompletableFuture<Boolean> outcome;

        ReplyReader(CompletableFuture<Boolean> outcome) {
            this.outcome = outcome;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            outcome.complete(true);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            outcome.complete(true);
        }

        /** TCP does not give up before the probe is replaced, so {@code cause} is a server that closes with a reset. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            outcome.complete(true);
        }
    }
}
