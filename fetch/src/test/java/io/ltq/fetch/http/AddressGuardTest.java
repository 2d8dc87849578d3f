package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressGuardTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0.0.0",
                "10.1.2.3",
                "100.64.0.1",
                "127.9.9.9",
                "169.254.1.1",
                "172.31.0.1",
                "192.168.0.1",
                "224.0.0.1",
                "255.255.255.255",
                "::",
                "::1",
                "::ffff:10.0.0.1",
                "64:ff9b::a00:1",
                "2002:a00:1::",
                "fd00::1",
                "fe80::1"
            })
    void classifiesAsNonPublic(String literal) {
        assertThat(AddressGuard.isPublic(NetUtil.createInetAddressFromIpAddressString(literal)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"11.0.0.1", "100.128.0.1", "172.32.0.1", "223.1.1.1", "2a00::1", "64:ff9b::b00:1"})
    void classifiesAsPublic(String literal) {
        assertThat(AddressGuard.isPublic(NetUtil.createInetAddressFromIpAddressString(literal)))
                .isTrue();
    }
}
