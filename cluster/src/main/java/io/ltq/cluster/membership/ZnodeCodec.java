package io.ltq.cluster.membership;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.Json;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.fetch.FetchPolicy;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored formats: JSON for a heartbeat; a version byte and compressed JSON for the view, whose layouts repeat. */
final class ZnodeCodec {
    /** Format 2 adds the shard tables. A release that would ignore them must not read it. */
    private static final int VIEW_FORMAT_VERSION = 2;

    /** A view has up to three policies of this size, and ZooKeeper closes the session that writes over 1 MiB. */
    private static final int MAX_POLICY_BYTES = 256 << 10;

    private ZnodeCodec() {}

    /** Throws an {@link IllegalArgumentException} if views with {@code policy} could become too large to store. */
    static void validatePolicySize(FetchPolicy policy) {
        int byteCount = encodeView(ClusterView.createEmpty("", policy)).length;
        if (byteCount > MAX_POLICY_BYTES) {
            throw new IllegalArgumentException("the policy has " + byteCount
                    + " bytes after compression, expected at most " + MAX_POLICY_BYTES
                    + "; replace lists of hosts by wildcards");
        }
    }

    static byte[] encodeView(ClusterView view) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(VIEW_FORMAT_VERSION);
        try {
            Json.MAPPER.writeValue(new GZIPOutputStream(output), view);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** The policies of format 1 have no issuers and get {@code defaultIssuers}, those of this node's options. */
    static ClusterView decodeView(byte[] data, List<String> defaultIssuers) throws IOException {
        ByteArrayInputStream input = new ByteArrayInputStream(data);
        int formatVersion = input.read();
        if (formatVersion < 1 || formatVersion > VIEW_FORMAT_VERSION) {
            throw new IOException("the cluster view has format " + formatVersion + ", but this release reads up to "
                    + VIEW_FORMAT_VERSION);
        }
        if (formatVersion > 1) {
            return Json.MAPPER.readValue(new GZIPInputStream(input), ClusterView.class);
        }
        JsonNode view = Json.MAPPER.readTree(new GZIPInputStream(input));
        for (JsonNode policy : view.findParents("podPatterns")) {
            ((ObjectNode) policy).putIfAbsent("issuers", Json.MAPPER.valueToTree(defaultIssuers));
        }
        return Json.MAPPER.treeToValue(view, ClusterView.class);
    }

    static byte[] encodeHeartbeat(Heartbeat heartbeat) {
        return Json.encodeValue(heartbeat);
    }

    static Heartbeat decodeHeartbeat(byte[] data) throws IOException {
        return Json.MAPPER.readValue(data, Heartbeat.class);
    }
}
