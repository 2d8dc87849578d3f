package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;

/** Three coordinators on loopback in this process, in the zones {@code zone-0} to {@code zone-2}. */
public final class LocalEnsemble implements AutoCloseable {
    public static final int SIZE = 3;

    private final Path directory;
    private final ClusterCertificates certificates;
    private final List<CoordinatorAddress> addresses;
    private final Coordinator[] members = new Coordinator[SIZE];

    public LocalEnsemble(Path directory, ClusterCertificates certificates) throws IOException {
        this.directory = directory;
        this.certificates = certificates;
        int basePort = findFreePortRange(SIZE * CoordinatorAddress.PORT_COUNT);
        addresses = IntStream.range(0, SIZE)
                .mapToObj(
                        index -> new CoordinatorAddress("127.0.0.1", basePort + index * CoordinatorAddress.PORT_COUNT))
                .toList();
        for (int index = 0; index < SIZE; index++) {
            Coordinator.bootstrap(getDataDirectory(index));
            startMember(index);
        }
    }

    public CoordinatorClients createClients() {
        return new CoordinatorClients(addresses, certificates);
    }

    public Path getDataDirectory(int index) {
        return directory.resolve("coordinator-" + index);
    }

    public void startMember(int index) throws IOException {
        members[index] = Coordinator.start(
                new CoordinatorConfig(getDataDirectory(index), addresses, index, certificates, false, "zone-" + index));
    }

    public void waitUntilServing(int index) throws InterruptedException {
        try (CuratorFramework client =
                new CoordinatorClients(List.of(addresses.get(index)), certificates).createCurator()) {
            assertThat(client.blockUntilConnected(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    Coordinator getMember(int index) {
        return members[index];
    }

    public void stopMember(int index) {
        if (members[index] != null) {
            members[index].close();
            members[index] = null;
        }
    }

    @Override
    public void close() {
        IntStream.range(0, SIZE).parallel().forEach(this::stopMember);
    }

    /** Searches below the ephemeral range, so that no outgoing connection takes a port during a restart. */
    public static int findFreePortRange(int portCount) {
        while (true) {
            int basePort = ThreadLocalRandom.current().nextInt(15_500, 16_000 - portCount);
            if (LoopbackPorts.isRangeFree(basePort, portCount)) {
                return basePort;
            }
        }
    }
}
