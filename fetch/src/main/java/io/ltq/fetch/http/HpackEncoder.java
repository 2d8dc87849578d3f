package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ltq.fetch.http.HeaderField.Name;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes request heads (RFC 7541) without hashing or Huffman-coding a token: the dynamic table is searched by object
 * identity. The requests of one visit to a pod follow each other, so all but the first send their token as one byte.
 */
final class HpackEncoder {
    private static final int DEFAULT_TABLE_BYTES = 4096;
    /** Holds the tokens of one batch, and keeps the linear search short. */
    private static final int MAX_TABLE_BYTES = 32 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final int METHOD_GET_INDEX = 2;
    private static final int METHOD_POST_INDEX = 3;
    private static final int PATH_INDEX = 4;
    private static final int SCHEME_HTTP_INDEX = 6;
    private static final int SCHEME_HTTPS_INDEX = 7;
    private static final int STATIC_TABLE_LENGTH = 61;

    private static final int INDEXED = 0x80;
    private static final int LITERAL_WITH_INDEXING = 0x40;
    private static final int TABLE_SIZE_UPDATE = 0x20;
    private static final int LITERAL_WITHOUT_INDEXING = 0;

    private final int schemeIndex;
    /** Null if it is each URL's own, which is then not indexed: it would evict tokens and lengthen the search. */
    private final @Nullable HeaderField authority;
    /** Oldest first. */
    private final List<HeaderField> table = new ArrayList<>();

    private int tableBytes;
    private int capacityBytes = DEFAULT_TABLE_BYTES;
    private boolean capacityChanged;

    HpackEncoder(boolean secure, @Nullable HeaderField authority) {
        this.schemeIndex = secure ? SCHEME_HTTPS_INDEX : SCHEME_HTTP_INDEX;
        this.authority = authority;
    }

    /** Applies the peer's SETTINGS_HEADER_TABLE_SIZE. */
    void setMaxTableBytes(long maxBytes) {
        int capacity = (int) Math.min(maxBytes, MAX_TABLE_BYTES);
        if (capacity != capacityBytes) {
            capacityBytes = capacity;
            capacityChanged = true;
            table.clear();
            tableBytes = 0;
        }
    }

    void encodeRequest(DocumentUrl url, List<HeaderField> fields, ByteBuf output) {
        if (capacityChanged) {
            // The update to 0 empties the peer's table too, and is below every limit that it may have set meanwhile.
            writeInteger(TABLE_SIZE_UPDATE, 5, 0, output);
            writeInteger(TABLE_SIZE_UPDATE, 5, capacityBytes, output);
            capacityChanged = false;
        }
        boolean isGrant = TokenGrant.isRequestedBy(url);
        output.writeByte(INDEXED | (isGrant ? METHOD_POST_INDEX : METHOD_GET_INDEX))
                .writeByte(INDEXED | schemeIndex);
        if (authority == null) {
            int hostStart = "https://".length();
            output.writeByte(LITERAL_WITHOUT_INDEXING | Name.AUTHORITY.staticIndex);
            writeInteger(0, 7, url.pathStart() - hostStart, output);
            output.writeBytes(url.bytes(), hostStart, url.pathStart() - hostStart);
        } else {
            encodeField(authority, output);
        }
        output.writeByte(LITERAL_WITHOUT_INDEXING | PATH_INDEX);
        writeInteger(0, 7, url.bytes().length - url.pathStart(), output);
        url.writeTarget(output);
        encodeField(HeaderField.getAcceptField(url.representation()), output);
        encodeFields(HeaderField.COMMON_FIELDS, output);
        encodeFields(fields, output);
        if (isGrant) {
            encodeFields(TokenGrant.FIELDS, output);
        }
    }

    private void encodeFields(List<HeaderField> fields, ByteBuf output) {
        for (int index = 0; index < fields.size(); index++) {
            encodeField(fields.get(index), output);
        }
    }

    private void encodeField(HeaderField field, ByteBuf output) {
        int position = table.lastIndexOf(field);
        if (position >= 0) {
            writeInteger(INDEXED, 7, STATIC_TABLE_LENGTH + table.size() - position, output);
            return;
        }
        boolean singleUse = field.name == Name.DPOP || field.name == Name.IF_NONE_MATCH;
        if (singleUse || getEntryBytes(field) > capacityBytes) {
            writeInteger(LITERAL_WITHOUT_INDEXING, 4, field.name.staticIndex, output);
        } else {
            writeInteger(LITERAL_WITH_INDEXING, 6, field.name.staticIndex, output);
            addEntry(field);
        }
        if (field.name.staticIndex == 0) {
            writeInteger(0, 7, field.name.text.length(), output);
            output.writeCharSequence(field.name.text, US_ASCII);
        }
        writeInteger(0, 7, field.value.length, output);
        output.writeBytes(field.value);
    }

    private void addEntry(HeaderField field) {
        table.add(field);
        tableBytes += getEntryBytes(field);
        while (tableBytes > capacityBytes) {
            tableBytes -= getEntryBytes(table.remove(0));
        }
    }

    private static int getEntryBytes(HeaderField field) {
        String name = field.name == Name.AUTHORITY ? ":authority" : field.name.text;
        return name.length() + field.value.length + ENTRY_OVERHEAD_BYTES;
    }

    private static void writeInteger(int pattern, int prefixBits, int value, ByteBuf output) {
        int maxPrefix = (1 << prefixBits) - 1;
        output.writeByte(pattern | Math.min(value, maxPrefix));
        if (value >= maxPrefix) {
            int rest = value - maxPrefix;
            for (; rest >= 0x80; rest >>>= 7) {
                output.writeByte(rest | 0x80);
            }
            output.writeByte(rest);
        }
    }
}
