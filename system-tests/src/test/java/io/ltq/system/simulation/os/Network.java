package io.ltq.system.simulation.os;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ltq.cluster.membership.Simulation;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries packets between hosts, in order on each path. Faults delay, reorder or drop them. */
public final class Network {
    /** One direction between two hosts. */
    public record Path(Host source, Host target) {}

    /** {@code delay} is null if the fault drops packets. */
    private record Fault(Predicate<Path> paths, @Nullable Duration delay, boolean reorders) {}

    final Simulation simulation;

    private final Map<String, Host> hostsByAddress = new HashMap<>();
    private final Map<Path, Long> lastArrivalNanos = new HashMap<>();
    private final List<Fault> faults = new ArrayList<>();
    private final Hasher trace = Hashing.murmur3_128().newHasher();

    public Network(Simulation simulation) {
        this.simulation = simulation;
    }

    /** The delay of a working path is the sum of its hosts' {@code latency}, and up to a millisecond more. */
    public Host addHost(String address, Duration latency) {
        Host host = new Host(this, address, latency);
        hostsByAddress.put(address, host);
        return host;
    }

    public void delayPackets(Predicate<Path> paths, Duration delay, Duration duration) {
        addFault(new Fault(paths, delay, false), duration);
    }

    /** Delays packets on a second route, so that those sent after {@code duration} overtake them. */
    public void reroutePackets(Predicate<Path> paths, Duration delay, Duration duration) {
        addFault(new Fault(paths, delay, true), duration);
    }

    public void dropPackets(Predicate<Path> paths, Duration duration) {
        addFault(new Fault(paths, null, false), duration);
    }

    /** Runs {@code arrival} when the packet reaches {@code target}. Returns false if it is dropped. */
    public boolean sendPacket(Host source, Host target, Runnable arrival) {
        Path path = new Path(source, target);
        Duration delay = source.latency.plus(target.latency).plus(simulation.drawDuration(1));
        boolean reordered = false;
        for (Fault fault : faults) {
            if (fault.paths().test(path)) {
                if (fault.delay() == null) {
                    return false;
                }
                delay = delay.plus(fault.delay());
                reordered |= fault.reorders();
            }
        }
        long arrivalNanos = simulation.getNanos() + delay.toNanos();
        if (!reordered) {
            arrivalNanos = lastArrivalNanos.merge(path, arrivalNanos, Math::max);
        }
        simulation.schedule(Duration.ofNanos(arrivalNanos - simulation.getNanos()), arrival);
        return true;
    }

    /** Ends the trace, and returns the hash of the time and content of all socket writes. */
    public String hashTrace() {
        return trace.hash().toString();
    }

    void traceWrite(byte[] bytes) {
        trace.putLong(simulation.getNanos()).putBytes(bytes);
    }

    Host getHost(InetSocketAddress address) {
        return Objects.requireNonNull(hostsByAddress.get(address.getAddress().getHostAddress()), address::toString);
    }

    private void addFault(Fault fault, Duration duration) {
        faults.add(fault);
        simulation.schedule(duration, () -> faults.remove(fault));
    }
}
