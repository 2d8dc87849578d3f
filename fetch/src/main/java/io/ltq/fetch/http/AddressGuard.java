package io.ltq.fetch.http;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Tells public addresses from those to which a link in an untrusted document must not direct a request. */
final class AddressGuard {
    /** Special-purpose ranges (RFC 6890 and successors), multicast, and IPv6 ranges that tunnel to IPv4 addresses. */
    private static final List<IpSubnetFilterRule> NON_PUBLIC_RANGES = Stream.of(
                    "0.0.0.0/8",
                    "10.0.0.0/8",
                    "100.64.0.0/10",
                    "127.0.0.0/8",
                    "169.254.0.0/16",
                    "172.16.0.0/12",
                    "192.0.0.0/24",
                    "192.0.2.0/24",
                    "192.88.99.0/24",
                    "192.168.0.0/16",
                    "198.18.0.0/15",
                    "198.51.100.0/24",
                    "203.0.113.0/24",
                    "224.0.0.0/3",
                    "2001::/23",
                    "2001:db8::/32",
                    "2002::/16",
                    "3fff::/20")
            .map(range -> new IpSubnetFilterRule(range, IpFilterRuleType.REJECT))
            .toList();
    /** 64:ff9b::/96, under which a NAT64 gateway reaches the IPv4 address in the last four bytes (RFC 6052). */
    private static final byte[] NAT64_PREFIX = HexFormat.of().parseHex("0064ff9b0000000000000000");

    private AddressGuard() {}

    static boolean isPublic(InetAddress address) {
        byte[] bytes = address.getAddress();
        if (address instanceof Inet6Address) {
            if (Arrays.equals(Arrays.copyOf(bytes, NAT64_PREFIX.length), NAT64_PREFIX)) {
                return isPublic(NetUtil.createInetAddressFromIpAddressString(
                        NetUtil.bytesToIpAddress(bytes, NAT64_PREFIX.length, Integer.BYTES)));
            }
            boolean globalUnicast = (bytes[0] & 0xe0) == 0x20;
            if (!globalUnicast) {
                return false;
            }
        }
        InetSocketAddress socketAddress = new InetSocketAddress(address, 0);
        return NON_PUBLIC_RANGES.stream().noneMatch(range -> range.matches(socketAddress));
    }
}
