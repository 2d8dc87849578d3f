package io.ltq.simulator.http;

import io.ltq.simulator.auth.Authenticator;
import io.ltq.simulator.auth.TokenCache;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.record.LoadMeter;
import io.ltq.simulator.record.SimulatorReport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The event loops and listening sockets of one process. One thread binds the origins and then starts serving; after
 * that, the class is thread-safe.
 */
public final class PodServer implements AutoCloseable {
    private final ServerSettings settings;
    private final BindAddress bindAddress;
    private final EventLoopGroup group;
    private final Map<Integer, OriginListener> listenersByOrigin = new HashMap<>();
    private final Map<EventLoop, PodEventLoop> loops = new ConcurrentHashMap<>();
    private final Map<Integer, PodHealth> healthOverrides = new ConcurrentHashMap<>();
    private LoadMeter loadMeter = new LoadMeter();
    private volatile @Nullable Throttle throttle;

    public PodServer(ServerSettings settings, BindAddress bindAddress, int originCount) {
        this.settings = settings;
        this.bindAddress = bindAddress;
        group = new MultiThreadIoEventLoopGroup(
                Math.min(settings.threadCount(), originCount),
                new DefaultThreadFactory("simulator", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns the bound port, which differs from {@code port} if that is 0. */
    public int bindOrigin(int originIndex, int port) throws IOException {
        OriginListener listener = new OriginListener(group.next(), bindAddress.getOriginAddress(port));
        listenersByOrigin.put(originIndex, listener);
        return listener.getPort();
    }

    public void startServing(PodContent content, TokenCache tokens, @Nullable TlsIdentity tls) throws IOException {
        SslContext sslContext = tls == null ? null : tls.createServerContext(settings.offersHttp2());
        for (Map.Entry<Integer, OriginListener> entry : listenersByOrigin.entrySet()) {
            int originIndex = entry.getKey();
            PodEventLoop loop = getOrStartLoop(entry.getValue().getEventLoop(), content, tokens);
            Throttle originThrottle =
                    originIndex == 0 ? new Throttle(entry.getValue().getEventLoop()) : null;
            throttle = originThrottle == null ? throttle : originThrottle;
            entry.getValue().startAccepting(channel -> {
                if (originThrottle != null) {
                    originThrottle.addChannel(channel);
                }
                initializeConnection(channel, sslContext, loop, originIndex);
            });
        }
    }

    /** Replaces the health that the content gives {@code pod}; null restores it. */
    public void setPodHealth(int pod, @Nullable PodHealth health) {
        if (health == null) {
            healthOverrides.remove(pod);
        } else {
            healthOverrides.put(pod, health);
        }
    }

    public void setSlowdown(Slowdown slowdown) {
        Throttle current = throttle;
        if (current == null) {
            throw new IllegalArgumentException("this simulator process does not serve the first origin");
        }
        current.setSlowdown(slowdown);
    }

    /** Returns the figures since the last reset, and atomically resets them if {@code resetsCounters} is set. */
    public synchronized SimulatorReport createReport(boolean resetsCounters) {
        SimulatorReport report = loadMeter.createReport(loops.values().stream()
                .map(loop -> loop.createReport(resetsCounters))
                .toList());
        if (resetsCounters) {
            loadMeter = new LoadMeter();
        }
        return report;
    }

    /** Returns the selected arrivals of the last 20 s; those of each pod are in time order. */
    public List<Arrival> listArrivals(Arrival.Selection selection) {
        return loops.values().stream()
                .flatMap(loop -> loop.listArrivals(selection).stream())
                .toList();
    }

    @Override
    public synchronized void close() throws IOException {
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        for (PodEventLoop loop : loops.values()) {
            loop.stopServing();
        }
        loops.clear();
    }

    private PodEventLoop getOrStartLoop(EventLoop executor, PodContent content, TokenCache tokens) throws IOException {
        PodEventLoop loop = loops.get(executor);
        if (loop == null) {
            loop = new PodEventLoop(
                    executor, content, new Authenticator(tokens, settings.auth()), healthOverrides, settings);
            loops.put(executor, loop);
            loop.startTicks();
        }
        return loop;
    }

    private void initializeConnection(
            SocketChannel channel, @Nullable SslContext sslContext, PodEventLoop loop, int originIndex) {
        if (!bindAddress.acceptsPeer(channel.remoteAddress().getAddress())) {
            channel.close();
            return;
        }
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        if (!settings.idleTimeout().isZero()) {
            channel.pipeline()
                    .addLast(new IdleStateHandler(0, 0, settings.idleTimeout().toMillis(), TimeUnit.MILLISECONDS));
        }
        channel.pipeline().addLast(new ProtocolDetector(loop, originIndex, settings.offersHttp2()));
    }
}
