package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The encoding of the records in ZooKeeper. Unknown fields are ignored, so that a later version may add some. */
public final class MetadataJson {
    private MetadataJson() {}

    public static byte[] encodeValue(Object value) {
        try {
            return Json.MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decodeValue(byte[] data, Class<T> type) {
        try {
            return Json.MAPPER.readValue(data, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
