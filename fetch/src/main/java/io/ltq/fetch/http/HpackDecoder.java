package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ltq.fetch.http.ResponseHead.Field;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the header blocks of responses (RFC 7541). A field that the fetcher does not read is skipped without Huffman decoding,
 * unless it enters the dynamic table, which needs its length. Confined to one connection.
 */
final class HpackDecoder {
    static final int NO_STATUS = -1;

    /**
     * A table entry.
     *
     * @param field null unless the fetcher reads it
     * @param value empty unless the fetcher reads it
     * @param status {@link #NO_STATUS} unless it is a valid {@code :status}
     */
    private record Entry(
            @Nullable Field field, boolean isStatus, int nameLength, int valueLength, String value, int status) {
        int getSize() {
            return nameLength + valueLength + ENTRY_OVERHEAD_BYTES;
        }
    }

    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final int MAX_TABLE_BYTES = 4096;
    private static final byte[] STATUS_NAME = ":status".getBytes(US_ASCII);

    /** RFC 7541, appendix A, from index 1 on. */
    private static final Entry[] STATIC_TABLE =
            Stream.of("""
                    :authority|:method=GET|:method=POST|:path=/|:path=/index.html|:scheme=http|:scheme=https|:status=200|\
                    :status=204|:status=206|:status=304|:status=400|:status=404|:status=500|accept-charset|\
                    accept-encoding=gzip, deflate|accept-language|accept-ranges|accept|access-control-allow-origin|age|allow|\
                    authorization|cache-control|content-disposition|content-encoding|content-language|content-length|\
                    content-location|content-range|content-type|cookie|date|etag|expect|expires|from|host|if-match|\
                    if-modified-since|if-none-match|if-range|if-unmodified-since|last-modified|link|location|max-forwards|\
                    proxy-authenticate|proxy-authorization|range|referer|refresh|retry-after|server|set-cookie|\
                    strict-transport-security|transfer-encoding|user-agent|vary|via|www-authenticate""".split("\\|", -1)).map(HpackDecoder::createStaticEntry).toArray(Entry[]::new);

    private final ParserBuffers buffers;
    /** Oldest first. */
    private final List<Entry> dynamicTable = new ArrayList<>();

    private int tableBytes;
    private int capacityBytes = MAX_TABLE_BYTES;

    private byte[] block = STATUS_NAME;
    private int index;
    private int blockEnd;
    private int listBytes;
    private @Nullable ResponseHead head;

    /** The string that was read last is {@code string[stringStart, stringEnd)}. */
    private byte[] string = STATUS_NAME;

    private int stringStart;
    private int stringEnd;

    HpackDecoder(ParserBuffers buffers) {
        this.buffers = buffers;
    }

    /** Decodes {@code bytes[start, end)}. The status is {@link #NO_STATUS} unless the block begins with one, as trailers do not. */
    ResponseHead decodeBlock(byte[] bytes, int start, int end) throws ProtocolException {
        block = bytes;
        index = start;
        blockEnd = end;
        listBytes = 0;
        while (index < end) {
            int first = bytes[index] & 0xff;
            if (first >= 0x80) {
                Entry entry = getEntry(readInteger(7));
                emitField(entry.field(), entry.value(), entry.status(), entry.getSize());
            } else if (first >= 0x40) {
                readLiteral(readInteger(6), true);
            } else if (first >= 0x20) {
                resizeTable(readInteger(5));
            } else {
                readLiteral(readInteger(4), false);
            }
        }
        ResponseHead decoded = head == null ? new ResponseHead(NO_STATUS) : head;
        head = null;
        block = STATUS_NAME;
        string = STATUS_NAME;
        return decoded;
    }

    private void readLiteral(int nameIndex, boolean indexed) throws ProtocolException {
        Field field;
        boolean isStatus;
        int nameLength;
        if (nameIndex == 0) {
            readString(true);
            field = Field.find(string, stringStart, stringEnd);
            isStatus = Arrays.equals(string, stringStart, stringEnd, STATUS_NAME, 0, STATUS_NAME.length);
            nameLength = stringEnd - stringStart;
        } else {
            Entry name = getEntry(nameIndex);
            field = name.field();
            isStatus = name.isStatus();
            nameLength = name.nameLength();
        }
        readString(indexed || isStatus || field != null);
        String value = field == null ? "" : buffers.toValue(field, string, stringStart, stringEnd);
        int status = isStatus ? ResponseHead.parseStatus(string, stringStart, stringEnd) : NO_STATUS;
        int valueLength = stringEnd - stringStart;
        emitField(field, value, status, nameLength + valueLength + ENTRY_OVERHEAD_BYTES);
        if (indexed) {
            Entry entry = new Entry(field, isStatus, nameLength, valueLength, value, status);
            dynamicTable.add(entry);
            tableBytes += entry.getSize();
            evictEntries();
        }
    }

    private void emitField(@Nullable Field field, String value, int status, int size) throws ProtocolException {
        listBytes += size;
        if (listBytes > ResponseParser.MAX_HEAD_BYTES) {
            throw new ProtocolException("the head exceeds " + ResponseParser.MAX_HEAD_BYTES + " bytes");
        }
        if (head == null) {
            head = new ResponseHead(status);
        } else if (field != null) {
            head.addField(field, value);
        }
    }

    private Entry getEntry(int tableIndex) throws ProtocolException {
        if (tableIndex == 0 || tableIndex > STATIC_TABLE.length + dynamicTable.size()) {
            throw new ProtocolException("HPACK index " + tableIndex + " is not in the table");
        }
        return tableIndex <= STATIC_TABLE.length
                ? STATIC_TABLE[tableIndex - 1]
                : dynamicTable.get(dynamicTable.size() - (tableIndex - STATIC_TABLE.length));
    }

    private void resizeTable(int newCapacityBytes) throws ProtocolException {
        if (newCapacityBytes > MAX_TABLE_BYTES || head != null) {
            throw new ProtocolException("an HPACK table size update is too large or follows a field");
        }
        capacityBytes = newCapacityBytes;
        evictEntries();
    }

    private void evictEntries() {
        while (tableBytes > capacityBytes) {
            tableBytes -= dynamicTable.remove(0).getSize();
        }
    }

    private void readString(boolean needsContent) throws ProtocolException {
        boolean huffmanCoded = index < blockEnd && block[index] < 0;
        int length = readInteger(7);
        if (length > blockEnd - index) {
            throw new ProtocolException("an HPACK string exceeds its block");
        }
        if (huffmanCoded && needsContent) {
            string = buffers.decodedString;
            stringStart = 0;
            stringEnd = HuffmanDecoder.decodeBytes(block, index, index + length, string);
        } else {
            string = block;
            stringStart = index;
            stringEnd = index + length;
        }
        index += length;
    }

    private int readInteger(int prefixBits) throws ProtocolException {
        int maxPrefix = (1 << prefixBits) - 1;
        int value = readByte() & maxPrefix;
        boolean continued = value == maxPrefix;
        for (int shift = 0; continued; shift += 7) {
            if (shift > 21) {
                throw new ProtocolException("an HPACK integer is too large");
            }
            int octet = readByte();
            value += (octet & 0x7f) << shift;
            continued = octet < 0;
        }
        return value;
    }

    private int readByte() throws ProtocolException {
        if (index == blockEnd) {
            throw new ProtocolException("an HPACK integer exceeds its block");
        }
        return block[index++];
    }

    private static Entry createStaticEntry(String text) {
        String[] parts = text.split("=", 2);
        String value = parts.length == 2 ? parts[1] : "";
        boolean isStatus = parts[0].equals(":status");
        int status = isStatus ? Integer.parseInt(value) : NO_STATUS;
        return new Entry(Field.find(parts[0]), isStatus, parts[0].length(), value.length(), value, status);
    }
}
