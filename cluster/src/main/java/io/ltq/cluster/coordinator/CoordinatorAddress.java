package io.ltq.cluster.coordinator;

import io.netty.util.NetUtil;
import java.net.URI;
import java.net.URISyntaxException;

/** Where a coordinator listens. An ensemble member uses {@link #PORT_COUNT} ports from {@code clientPort} on. */
public record CoordinatorAddress(String host, int clientPort) {
    public static final int PORT_COUNT = 4;

    public CoordinatorAddress {
        if (clientPort < 0 || clientPort > 65536 - PORT_COUNT) {
            throw new IllegalArgumentException(
                    "a coordinator port must be in [0, " + (65536 - PORT_COUNT) + "], got " + clientPort);
        }
    }

    /** Parses {@code HOST:PORT}, with an IPv6 address in brackets. */
    public static CoordinatorAddress parse(String text) {
        String message = "a coordinator address must have the form HOST:PORT, got '" + text + "'";
        try {
            URI uri = new URI("//" + text.strip());
            if (uri.getHost() == null || uri.getPort() < 0 || !uri.getPath().isEmpty()) {
                throw new IllegalArgumentException(message);
            }
            return new CoordinatorAddress(uri.getHost(), uri.getPort());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    int getQuorumPort() {
        return clientPort + 1;
    }

    int getElectionPort() {
        return clientPort + 2;
    }

    int getStatusPort() {
        return clientPort + 3;
    }

    @Override
    public String toString() {
        return NetUtil.toSocketAddressString(host, clientPort);
    }
}
