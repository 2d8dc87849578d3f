package io.ltq.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.FaultLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Two connected network devices with an adjustable one-way delay, provided by {@code delay_relay.py}. */
public final class DelayRelay implements AutoCloseable {
    private static final String SCRIPT_PATH = "system-tests/src/test/resources/delay_relay.py";

    private final Process process;
    private final String receiverDevice;

    /** Creates the devices in this JVM's network namespace. Only what {@code senderDevice} transmits is delayed. */
    DelayRelay(String senderDevice, String receiverDevice) throws IOException {
        this.receiverDevice = receiverDevice;
        String script = Path.of(System.getProperty("ltq.home"), SCRIPT_PATH).toString();
        process = new ProcessBuilder("python3", script, senderDevice, receiverDevice)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.inputReader(UTF_8).readLine() == null) {
            throw new IOException(script + " could not create " + senderDevice + " and " + receiverDevice);
        }
    }

    /** Gives this JVM both addresses, and routes its packets to {@code receiverAddress} through a new relay. */
    public static DelayRelay connectLocalAddresses(String senderAddress, String receiverAddress) throws IOException {
        PrivateNamespaces.requirePrivateNetwork();
        DelayRelay relay = new DelayRelay("sender", "receiver");
        Commands.runCommand("sh", "-ec", """
                for device in lo sender receiver; do ip link set $device up; done
                ip address add %1$s dev sender
                ip address add %2$s dev receiver
                echo 1 > /proc/sys/net/ipv4/conf/receiver/accept_local
                echo 2 > /proc/sys/net/ipv4/conf/receiver/rp_filter
                ip route add %2$s dev sender src %1$s table 100
                ip rule add priority 10 iif lo to %2$s table 100
                ip rule add priority 20 table local
                ip rule delete priority 0
                """.formatted(senderAddress, receiverAddress));
        return relay;
    }

    /** Skips the calling test where the relay cannot run. */
    public static void assumeAvailable() {
        assumeTrue(
                Commands.canRunCommand("python3", "-c", "open('/dev/net/tun')"),
                "this test needs python3 and /dev/net/tun");
    }

    public void setDelay(Duration delay) throws IOException {
        setDelay(delay, "");
    }

    /** Delays the packets to {@code destinationAddress}, and no others. */
    public void setDelay(Duration delay, String destinationAddress) throws IOException {
        process.outputWriter(UTF_8)
                .append(delay.toMillis() + " " + destinationAddress + "\n")
                .flush();
        FaultLog.recordEvent("packet delay of %d ms from %s to %s"
                .formatted(
                        delay.toMillis(), receiverDevice, destinationAddress.isEmpty() ? "all" : destinationAddress));
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
    }
}
