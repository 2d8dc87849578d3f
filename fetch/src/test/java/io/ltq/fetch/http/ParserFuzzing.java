package io.ltq.fetch.http;

import static io.ltq.fetch.Fuzzing.pickElement;

import io.ltq.fetch.http.ResponseHead.Field;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** What the fuzz tests of both protocols share. */
final class ParserFuzzing {
    static final ParserBuffers BUFFERS = new ParserBuffers();

    private static final List<String> NAMES =
            List.of("content-type", "etag", "link", "vary", "wac-allow", "cache-control", "date", "x-etag", "etags");

    private ParserFuzzing() {}

    /** Returns fields whose values often repeat and have no surrounding whitespace. */
    static Map<String, String> createFields(Random random) {
        Map<String, String> fields = new LinkedHashMap<>();
        for (int count = random.nextInt(7); count > 0; count--) {
            int length = pickElement(random, List.of(0, 1, 2, 2, 3, 9, 9, 130, random.nextInt(50) == 0 ? 6000 : 700));
            int bound = pickElement(random, List.of(2, 90, 223));
            fields.put(
                    pickElement(random, NAMES),
                    new String(random.ints(length, '!', '!' + bound).toArray(), 0, length));
        }
        return fields;
    }

    static String describeHead(int status, Map<String, String> fields) {
        ResponseHead head = new ResponseHead(status);
        fields.forEach(head::addField);
        return describeHead(head);
    }

    static String describeHead(ResponseHead head) {
        return head.getStatus()
                + Arrays.toString(Arrays.stream(Field.values())
                        .filter(field -> field != Field.CONTENT_LENGTH && field != Field.TRANSFER_ENCODING)
                        .map(head::getField)
                        .toArray());
    }

    /** Parses {@code bytes} in pieces of random lengths up to {@code maxPieceLength}, and returns whether they were valid. */
    static boolean parseInPieces(Random random, ResponseParser parser, byte[] bytes, int maxPieceLength) {
        try {
            for (int start = 0; start < bytes.length; ) {
                int length = Math.min(bytes.length - start, 1 + random.nextInt(maxPieceLength));
                parser.parseInput(Unpooled.wrappedBuffer(bytes, start, length));
                // Another connection uses the shared buffer between two reads.
                Arrays.fill(BUFFERS.input, 0, Math.min(length + 64, BUFFERS.input.length), (byte) '\n');
                start += length;
            }
            return true;
        } catch (ProtocolException e) {
            return false;
        }
    }
}
