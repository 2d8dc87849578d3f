package io.ltq.system.simulation.os;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A machine. Its kernel keeps working while a process is paused, and after it was killed. */
public final class Host {
    final Network network;
    final Duration latency;
    final Map<Integer, Consumer<TcpSocket>> listenersByPort = new HashMap<>();

    int startedProcessCount;

    private final String address;

    Host(Network network, String address, Duration latency) {
        this.network = network;
        this.address = address;
        this.latency = latency;
    }

    public String getAddress() {
        return address;
    }
}
