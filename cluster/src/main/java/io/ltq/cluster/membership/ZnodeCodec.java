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

/** The stored formats: JSON for a heartbeat and a join request; a version byte and compressed JSON for the view. */
final class ZnodeCodec {
    /** ZooKeeper closes the session whose request has over 1 MiB. The rest is for the other operations of the transaction. */
    static final int MAX_VIEW_BYTES = 896 << 10;

    /** Format 2 adds the shard tables to format 1, and format 3 is a {@link StoredView}. */
    private static final int VIEW_FORMAT_VERSION = 3;

    /** A view has up to three policies of this size. */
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

    /** Throws an {@link IOException} if the result would exceed {@link #MAX_VIEW_BYTES}. */
    static byte[] encodeStorableView(ClusterView view) throws IOException {
        byte[] data = encodeView(view);
        if (data.length > MAX_VIEW_BYTES) {
            throw new IOException("the view of " + view.listRegistrations().size() + " members and "
                    + view.retiredLayouts().size() + " retired layouts has " + data.length
                    + " bytes after compression, expected at most " + MAX_VIEW_BYTES);
        }
        return data;
    }

    static byte[] encodeView(ClusterView view) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(VIEW_FORMAT_VERSION);
        try {
            Json.MAPPER.writeValue(new GZIPOutputStream(output), StoredView.of(view));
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
        if (formatVersion == VIEW_FORMAT_VERSION) {
            return Json.MAPPER
                    .readValue(new GZIPInputStream(input), StoredView.class)
                    .toView();
        }
        ObjectNode view = Json.MAPPER.readValue(new GZIPInputStream(input), ObjectNode.class);
        // Until format 2, a registration's id was the version of the layout that added it.
        view.set("lastRegistrationId", view.at("/layout/version"));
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
