package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SURPLUS_IDLE_NANOS;

import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.SendAuthority;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Errors;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to a pod server. Subclasses speak the protocol; this class keeps a request from reaching the pod long
 * after its authority was checked, from the kernel's buffers or from Netty's. Confined to its event loop.
 */
abstract class Connection {
    static final String CLOSED_BY_SERVER = "The server closed the connection";

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    final PodHttpClient client;
    final OriginPool pool;
    final Channel channel;
    final @Nullable TcpControl tcp;
    /** Completes when the connection can take requests. */
    final CompletableFuture<Connection> readiness = new CompletableFuture<>();

    final ConnectionList.Node availableNode = new ConnectionList.Node(this);
    final ConnectionList.Node idleNode = new ConnectionList.Node(this);

    /** When the connection last became idle. */
    long idleSinceNanos;

    private boolean writeBlocked;
    private boolean closed;
    private boolean closedByPeer;

    Connection(OriginPool pool, Channel channel) {
        this.client = pool.client;
        this.pool = pool;
        this.channel = channel;
        tcp = TcpControl.of(channel);
    }

    /** To be called before the first request. Until then {@link ConnectionOpener} decides when to give up, rather than TCP. */
    final void boundRetransmissions() {
        if (tcp != null) {
            tcp.setUserTimeout(SendAuthority.RETRANSMISSION_BOUND_NANOS - TcpState.MIN_RETRANSMISSION_TIMEOUT_NANOS);
        }
    }

    /** Writes as many requests from the head of {@code queue} as the connection and their pods permit now. */
    abstract void sendRequests(ArrayDeque<Exchange> queue);

    /** Parses all of {@code input}, and closes the connection if that is invalid. */
    abstract void parseInput(ByteBuf input);

    /** Handles the end of what the server sends. {@code authentic} is whether it is certainly the server's doing. */
    void handleEndOfInput(boolean authentic) {
        handlePeerClose(CLOSED_BY_SERVER);
    }

    /** Stops receiving the response of {@code transfer}, without calling it. */
    abstract void cancelTransfer(Transfer transfer);

    /** Lets the server send {@code increment} more bytes of the body of {@code transfer}. */
    abstract void extendWindow(Transfer transfer, int increment);

    /** Returns whether a request that is not known to have arrived has lost its authority. */
    abstract boolean hasUnauthorizedRequest();

    abstract ConnectionEvidence getEvidence();

    /** Fails the open transfers of this closed connection. */
    abstract void failTransfers(Failure failure);

    /** Returns null if the transport does not report it. */
    final @Nullable TcpState readTcpState() {
        if (tcp == null) {
            return null;
        }
        return channel.isActive() ? tcp.readState() : TcpState.CLOSED;
    }

    /**
     * Returns whether this connection is surplus, and has kept from slow round trips a retransmission timeout above the bound.
     * TCP_USER_TIMEOUT counts only from the first retransmission, which the kernel sends even while this process is paused.
     */
    final boolean hasStaleRetransmissionTimeout() {
        boolean surplus = idleNode.isLinked() && client.clock.getNanos() - idleSinceNanos >= SURPLUS_IDLE_NANOS;
        TcpState state = surplus ? readTcpState() : null;
        return state != null && state.retransmissionTimeoutNanos() > SendAuthority.RETRANSMISSION_BOUND_NANOS;
    }

    final boolean isClosed() {
        return closed;
    }

    final boolean isClosedByPeer() {
        return closedByPeer;
    }

    /** Returns whether the socket has not accepted all bytes of the last write. */
    final boolean isWriteBlocked() {
        return writeBlocked;
    }

    /** Writes the encoded requests of {@code exchanges}, a list that is not modified until the write has ended. */
    final void writeRequests(ByteBuf requests, List<Exchange> exchanges) {
        client.counters.addCount(FetchCounter.REQUEST_BYTES, requests.readableBytes());
        ChannelFuture write = channel.writeAndFlush(requests);
        if (write.isDone()) {
            endWrite(write, exchanges);
            return;
        }
        writeBlocked = true;
        client.setWriteBlocked(this, true);
        write.addListener(done -> {
            writeBlocked = false;
            client.setWriteBlocked(this, false);
            endWrite(write, exchanges);
            pool.requestDispatch();
        });
    }

    /** Ends a connection that the server has closed, as {@code detail} describes. */
    final void handlePeerClose(String detail) {
        closedByPeer |= !closed;
        closeConnection(new Failure(Failure.Kind.UNREACHABLE, detail));
    }

    /** Resets the connection, discarding all unsent bytes. */
    final void closeConnection(Failure failure) {
        if (closed) {
            return;
        }
        closed = true;
        // Closing from the first context bypasses the TLS handler, which would flush first.
        ChannelHandlerContext firstContext = channel.pipeline().firstContext();
        if (firstContext != null) {
            firstContext.close();
        }
        if (!readiness.isDone()) {
            readiness.completeExceptionally(new ClosedChannelException());
        } else if (!readiness.isCompletedExceptionally()) {
            pool.removeConnection(this);
        }
        failTransfers(failure);
    }

    private void handleError(Throwable cause) {
        LOG.debug(
                "Connection to {} failed: {}",
                pool.rules.origin(),
                cause.getClass().getName());
        boolean pathFailed = cause instanceof Errors.NativeIoException error
                && error.expectedErr() != Errors.ERRNO_ECONNRESET_NEGATIVE
                && error.expectedErr() != Errors.ERRNO_EPIPE_NEGATIVE;
        if (pathFailed && !closed) {
            closeConnection(pool.handlePathFailure());
        } else {
            handlePeerClose(NetworkErrors.describeError(cause));
        }
    }

    /** Passes what the server sends to {@link #parseInput}. */
    final void startReading() {
        channel.pipeline().addLast(new Reader());
    }

    private void endWrite(ChannelFuture write, List<Exchange> exchanges) {
        for (int index = 0; index < exchanges.size(); index++) {
            exchanges.get(index).endWrite();
        }
        if (!write.isSuccess()) {
            handleError(write.cause());
        }
    }

    private final class Reader extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf input = (ByteBuf) message;
            try {
                if (!closed) {
                    parseInput(input);
                }
            } finally {
                input.release();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslCloseCompletionEvent closeNotify && closeNotify.isSuccess()) {
                handleEndOfInput(true);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            handleEndOfInput(!pool.origin.secure());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            handleError(cause);
        }
    }
}
