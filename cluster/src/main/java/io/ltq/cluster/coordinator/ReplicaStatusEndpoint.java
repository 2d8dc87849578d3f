package io.ltq.cluster.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves and fetches {@link CoordinatorStatus}: the server writes it to every connection and closes that. The zone is
 * the rest of the stream, which releases before 0.4.0 neither write nor read. ZooKeeper's own status commands answer only while there is a leader. Thread-safe.
 */
final class ReplicaStatusEndpoint implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStatusEndpoint.class);
    private static final int FORMAT_VERSION = 1;

    private final @Nullable String zone;
    private final ServerSocket serverSocket;
    private volatile @Nullable Thread acceptThread;

    ReplicaStatusEndpoint(CoordinatorConfig config) throws IOException {
        CoordinatorAddress address = config.getAddress();
        ClusterCertificates certificates = config.certificates();
        zone = config.zone();
        if (certificates == null) {
            serverSocket = new ServerSocket();
        } else {
            serverSocket =
                    certificates.createJdkContext().getServerSocketFactory().createServerSocket();
            ((SSLServerSocket) serverSocket).setNeedClientAuth(true);
        }
        serverSocket.bind(new InetSocketAddress(address.host(), address.getStatusPort()));
    }

    /** While {@code statusSupplier} returns null, connections are closed without an answer. */
    void startServing(Supplier<@Nullable ReplicaStatus> statusSupplier) {
        Thread thread = new Thread(() -> acceptConnections(statusSupplier), "ltq-coordinator-status");
        thread.setDaemon(true);
        thread.start();
        acceptThread = thread;
    }

    private void acceptConnections(Supplier<@Nullable ReplicaStatus> statusSupplier) {
        while (!serverSocket.isClosed()) {
            try (Socket socket = serverSocket.accept()) {
                socket.setSoTimeout((int) ClusterTimes.SILENCE_TIMEOUT.toMillis());
                ReplicaStatus status = statusSupplier.get();
                if (status == null) {
                    continue;
                }
                DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
                output.writeInt(FORMAT_VERSION);
                output.writeLong(status.epoch());
                output.writeLong(status.zxid());
                output.writeBoolean(status.voting());
                output.write(requireNonNullElse(zone, "").getBytes(UTF_8));
                output.flush();
            } catch (IOException | UncheckedIOException e) {
                LOG.debug("Cannot serve a status request", e);
            }
        }
    }

    private static SocketFactory createClientSockets(@Nullable ClusterCertificates certificates) throws IOException {
        return certificates == null
                ? SocketFactory.getDefault()
                : certificates.createJdkContext().getSocketFactory();
    }

    /** Returns the status of the coordinator at {@code address}, or null if it does not answer. */
    static @Nullable CoordinatorStatus fetchStatus(
            CoordinatorAddress address, @Nullable ClusterCertificates certificates) {
        try (Socket socket = createClientSockets(certificates).createSocket()) {
            socket.setSoTimeout((int) ClusterTimes.SILENCE_TIMEOUT.toMillis());
            socket.connect(new InetSocketAddress(address.host(), address.getStatusPort()), (int)
                    ClusterTimes.SILENCE_TIMEOUT.toMillis());
            DataInputStream input = new DataInputStream(socket.getInputStream());
            if (input.readInt() != FORMAT_VERSION) {
                return null;
            }
            ReplicaStatus replica = new ReplicaStatus(input.readLong(), input.readLong(), input.readBoolean());
            String zone = new String(input.readAllBytes(), UTF_8);
            return new CoordinatorStatus(replica, zone.isEmpty() ? null : zone);
        } catch (IOException e) {
            LOG.debug("Cannot fetch the status of coordinator {}", address, e);
            return null;
        }
    }

    @Override
    public void close() {
        try {
            serverSocket.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the status port", e);
        }
        // The port stays bound until the blocked accept call has returned.
        Thread thread = acceptThread;
        if (thread != null) {
            Uninterruptibles.joinUninterruptibly(thread, ClusterTimes.SILENCE_TIMEOUT);
        }
    }
}
