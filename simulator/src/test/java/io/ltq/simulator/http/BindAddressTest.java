package io.ltq.simulator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class BindAddressTest {
    @Test
    void wildcardBindForTheLoopbackNetworkAcceptsOnlyLoopbackPeers() throws UnknownHostException {
        BindAddress address = new BindAddress(InetAddress.getLoopbackAddress(), true);
        assertThat(address.acceptsPeer(InetAddress.getByAddress(new byte[] {127, 3, 2, 1})))
                .isTrue();
        assertThat(address.acceptsPeer(InetAddress.getByAddress(new byte[] {(byte) 192, 0, 2, 1})))
                .isFalse();
        assertThat(address.getControlAddress(1).getAddress().isLoopbackAddress())
                .isTrue();
    }
}
