package io.ltq.engine.rdf.jsonld;

import io.ltq.engine.rdf.ByteStringTable;
import java.util.Arrays;

/** The text of a JSON value, compared by its bytes. */
record JsonSource(byte[] bytes, int start, int end) {
    int getLength() {
        return end - start;
    }

    /** Returns an equal source that does not retain the rest of the body. */
    JsonSource detachFromBody() {
        return new JsonSource(Arrays.copyOfRange(bytes, start, end), 0, getLength());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof JsonSource that && Arrays.equals(bytes, start, end, that.bytes, that.start, that.end);
    }

    @Override
    public int hashCode() {
        return ByteStringTable.hashBytes(bytes, start, getLength());
    }
}
