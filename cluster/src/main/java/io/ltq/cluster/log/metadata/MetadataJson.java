package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Decodes the records in ZooKeeper. Unknown fields are ignored, so that a later version may add some. */
public final class MetadataJson {
    private MetadataJson() {}

    public static <T> T decodeValue(byte[] data, Class<T> type) {
        try {
            return Json.MAPPER.readValue(data, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
