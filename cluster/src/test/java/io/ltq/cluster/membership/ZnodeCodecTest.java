package io.ltq.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.fetch.FetchPolicy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ZnodeCodecTest {
    @Test
    void policyWithoutIssuersGetsThoseOfTheNodesOptions() throws IOException {
        ByteArrayOutputStream znode = new ByteArrayOutputStream();
        znode.write(1);
        String policy = """
                {"podPatterns": [], "allowedOrigins": [], "bearerOrigins": [], "http2Origins": [], "allowedOriginsOnly": %s}
                """;
        try (OutputStream json = new GZIPOutputStream(znode)) {
            json.write("""
                    {"clusterId": "cluster", "version": 2, "policy": {"version": 1, "policy": %s}, "replacedPolicies": [%s],
                     "retiredLayouts": [], "layout": {"version": 2, "registrations": []}}
                    """.formatted(policy.formatted(true), policy.formatted(false))
                    .getBytes(UTF_8));
        }
        List<String> issuers = List.of("https://id.example");

        ClusterView view = ZnodeCodec.decodeView(znode.toByteArray(), issuers);

        assertThat(view.policy().policy().issuers()).isEqualTo(issuers);
        assertThat(view.replacedPolicies())
                .containsExactly(
                        new FetchPolicy(List.of(), List.of(), List.of(), List.of(), false).withIssuers(issuers));
        assertThat(ZnodeCodec.decodeView(ZnodeCodec.encodeView(view), List.of("*"))
                        .policy())
                .isEqualTo(view.policy());
    }

    @Test
    void memberOfVersion030HasNoZone() throws IOException {
        ByteArrayOutputStream znode = new ByteArrayOutputStream();
        znode.write(2);
        try (OutputStream json = new GZIPOutputStream(znode)) {
            json.write("""
                    {"clusterId": "cluster", "version": 2, "replacedPolicies": [], "retiredLayouts": [],
                     "layout": {"version": 2, "registrations": [{"id": 1, "state": "ACTIVE", "member":
                       {"nodeId": "a", "incarnation": 7, "host": "h", "peerPort": 1, "forwardPort": 2, "url": "u"}}]}}
                    """.getBytes(UTF_8));
        }
        Member zonedMember = new Member("b", 8, "h", 3, 4, "u", "zone-b");

        ClusterView view = ZnodeCodec.decodeView(znode.toByteArray(), List.of())
                .withMembers(
                        List.of(new Registration(Registration.NO_ID, zonedMember, MemberState.ACTIVE, 1, 1, 1, null)));

        assertThat(ZnodeCodec.decodeView(ZnodeCodec.encodeView(view), List.of()).listRegistrations())
                .extracting(Registration::member)
                .containsExactly(new Member("a", 7, "h", 1, 2, "u"), zonedMember);
    }

    @Test
    void heartbeatOfVersion010IsNotLate() throws IOException {
        byte[] znode = """
                {"layoutVersion": 2, "acknowledgedLayoutVersion": 2, "unreachableIds": []}
                """.getBytes(UTF_8);

        assertThat(ZnodeCodec.decodeHeartbeat(znode).late()).isFalse();
    }

    @Test
    void heartbeatOfVersion020ReportsNoClockAndNoRouteFailure() throws IOException {
        byte[] znode = """
                {"layoutVersion": -1, "acknowledgedLayoutVersion": -1, "unreachableIds": [], "late": false,
                 "roundTripMillis": 0, "idle": false}
                """.getBytes(UTF_8);

        assertThat(ZnodeCodec.decodeHeartbeat(znode)).isEqualTo(Heartbeat.INITIAL);
    }

    /** ZooKeeper refuses a znode above 1 MiB, after which no member could be added or removed. */
    @Test
    void policyUpdatesLeaveViewFarBelowZnodeLimit() {
        Random random = new Random(1);
        List<FetchPolicy> policies =
                Stream.generate(() -> createPolicy(random)).limit(150).toList();
        ClusterView view = ClusterView.createEmpty("cluster", policies.get(0));

        for (FetchPolicy policy : policies.subList(1, policies.size())) {
            view = view.withUpdatedPolicy(policy);
        }

        assertThat(ZnodeCodec.encodeView(view).length).isLessThan(512 * 1024);
        assertThat(view.replacedPolicies()).startsWith(policies.get(0)).containsAll(policies.subList(130, 149));
    }

    private static FetchPolicy createPolicy(Random random) {
        List<String> podPatterns =
                random.longs(1000).mapToObj("https://%x.example/*/"::formatted).toList();
        return new FetchPolicy(podPatterns, List.of(), List.of(), List.of(), true);
    }
}
