package io.ltq.cluster.peer.transport;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.fetch.FetchTimes;
import io.ltq.fetch.PacedEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection with every member and reports the members that it cannot reach. Of two nodes the one that joined
 * later connects, and a node that is not a member connects to all.
 *
 * <p>Thread-safe. Apart from {@code peers}, the state is confined to one event loop.
 *
 * @param <H> the handler of each established connection
 */
public final class PeerNetwork<H extends PeerHandler> implements AutoCloseable {

    /**
     * Each peer's packets arrive at another time, so a busy loop would otherwise wake thousands of times a second. The interval
     * divides the network loops' tick, so that they share a wake-up.
     */
    private static final long POLL_INTERVAL_NANOS = FetchTimes.MIN_TICK_NANOS / 2;

    private record Peer<H>(PeerConnection connection, H handler) {}

    private final TransportContext context;
    private final Membership membership;
    private final Function<PeerConnection, H> handlerFactory;
    private final PeerSockets sockets;
    private final EventLoop controlLoop;
    private final Map<Member, Peer<H>> peers = new ConcurrentHashMap<>();
    private final Set<Member> dialedMembers = new HashSet<>();

    /** For each other member, the time from which a missing connection is reported. */
    private final Map<Member, Long> reportTimes = new HashMap<>();

    private Runnable progressListener = () -> {};
    private volatile boolean closed;

    public PeerNetwork(
            PeerConfig config,
            TransportContext context,
            EventLoopGroup eventLoops,
            Function<PeerConnection, H> handlerFactory)
            throws IOException {
        this.context = context;
        this.membership = context.membership();
        this.handlerFactory = handlerFactory;
        this.sockets = new PeerSockets(config, eventLoops);
        this.controlLoop = eventLoops.next();
        eventLoops.forEach(loop -> PacedEventLoop.setPollInterval(loop, POLL_INTERVAL_NANOS));
    }

    /**
     * Binds the peer port and returns it.
     *
     * @param listener runs on one event loop when a connection opens or the membership changes, and once per tick
     */
    public int start(Runnable listener) throws IOException {
        progressListener = listener;
        int port = sockets.bindPort(channel -> createConnection(channel, null));
        membership.addListener(() -> updateState(() -> {}));
        scheduleTick();
        return port;
    }

    public @Nullable H findHandler(Member member) {
        Peer<H> peer = peers.get(member);
        return peer == null ? null : peer.handler();
    }

    /** Returns the latest load report of each member whose connection is responsive. */
    public Map<Member, PeerLoad> getPeerLoads() {
        Map<Member, PeerLoad> loads = new HashMap<>();
        for (Member member : membership.getMembers()) {
            Peer<H> peer = peers.get(member);
            if (peer != null) {
                peer.connection().getPeerLoad().ifPresent(load -> loads.put(member, load));
            }
        }
        return loads;
    }

    public int getConnectionCount() {
        return peers.size();
    }

    /** Blocks until all connections are closed; not to be called on an event loop. */
    @Override
    public void close() {
        if (!closed) {
            controlLoop.submit(() -> closed = true).awaitUninterruptibly();
            sockets.close();
        }
    }

    private PeerConnection createConnection(Channel channel, @Nullable Member expectedMember) {
        return new PeerConnection(channel, context, (member, connection) -> {
            Peer<H> peer = new Peer<>(connection, handlerFactory.apply(connection));
            if (expectedMember == null || expectedMember.equals(member)) {
                addPeer(member, peer, channel);
            } else {
                // Another process has taken over the expected member's address.
                connection.close();
            }
            return peer.handler();
        });
    }

    private void addPeer(Member member, Peer<H> peer, Channel channel) {
        Peer<H> replaced = peers.put(member, peer);
        if (replaced != null) {
            replaced.connection().close();
        }
        channel.closeFuture().addListener(future -> {
            peers.remove(member, peer);
            membership.reportUnreachable(member);
        });
        updateState(() -> reportTimes.replace(member, context.time().getNanos()));
    }

    private void updateState(Runnable update) {
        if (!closed) {
            controlLoop.execute(() -> {
                update.run();
                reconcileConnections();
            });
        }
    }

    private void scheduleTick() {
        controlLoop.schedule(
                () -> {
                    if (!closed) {
                        scheduleTick();
                        reconcileConnections();
                    }
                },
                context.getTickDelayNanos(),
                TimeUnit.NANOSECONDS);
    }

    private void reconcileConnections() {
        if (closed) {
            return;
        }
        List<Member> members = membership.getMembers();
        disconnectRemovedMembers(Set.copyOf(members));
        boolean joinedBeforeSelf = true;
        for (Member member : members) {
            if (member.equals(membership.getSelf())) {
                joinedBeforeSelf = false;
            } else {
                maintainConnection(member, joinedBeforeSelf);
            }
        }
        membership.reportPeerContact(
                !reportTimes.isEmpty() && reportTimes.keySet().stream().allMatch(this::isResponding));
        progressListener.run();
    }

    private boolean isResponding(Member member) {
        Peer<H> peer = peers.get(member);
        return peer != null && peer.connection().getFaultDelayNanos() == 0;
    }

    /** A paused member's connection stays open by itself, and the requests on it would wait for the silence timeout. */
    private void disconnectRemovedMembers(Set<Member> members) {
        for (Member member : reportTimes.keySet()) {
            Peer<H> peer = peers.get(member);
            if (peer != null && !members.contains(member)) {
                peer.connection().close();
            }
        }
        reportTimes.keySet().retainAll(members);
    }

    private void maintainConnection(Member member, boolean selfDials) {
        long nowNanos = context.time().getNanos();
        boolean connected = peers.containsKey(member);
        long reportNanos = reportTimes.computeIfAbsent(
                member, key -> connected ? nowNanos : nowNanos + ClusterTimes.HANDSHAKE_TIMEOUT.toNanos());
        if (connected) {
            return;
        }
        if (nowNanos - reportNanos >= 0) {
            membership.reportUnreachable(member);
        }
        if (selfDials && dialedMembers.add(member)) {
            sockets.connectTo(member, channel -> createConnection(channel, member))
                    .thenRunAsync(() -> dialedMembers.remove(member), controlLoop);
        }
    }
}
