package io.ltq.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.view.Registration;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ZnodeCodecTest {
    @Test
    void memberOfVersion010MayHaveAllPermitsInTransit() throws IOException {
        ByteArrayOutputStream znode = new ByteArrayOutputStream();
        znode.write(1);
        try (OutputStream json = new GZIPOutputStream(znode)) {
            json.write("""
                    {"clusterId": "cluster", "version": 2, "replacedPolicies": [], "retiredLayouts": [],
                     "layout": {"version": 2, "registrations": [
                       {"id": 1, "member": {"nodeId": "node-0"}, "state": "ACTIVE", "leaseNanos": 500000000,
                        "standbyPermitCount": 3}]}}
                    """.getBytes(UTF_8));
        }

        assertThat(ZnodeCodec.decodeView(znode.toByteArray()).listRegistrations())
                .map(Registration::maxInTransitCount)
                .containsExactly(10);
    }
}
