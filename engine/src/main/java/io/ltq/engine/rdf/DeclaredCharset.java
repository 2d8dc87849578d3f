package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The {@code charset} parameter of a Content-Type, and the rules for when it decides a body's encoding.
 *
 * @param name empty if there is no such parameter
 */
record DeclaredCharset(String name) {
    /** Two bytes as a character, two in a string and up to three in UTF-8. */
    private static final long TRANSCODING_BYTES_PER_BYTE = 7;

    /** Jena's {@code ContentType} finds a charset only if it is the sole parameter. */
    private static final Pattern PARAMETER =
            Pattern.compile(";\\s*charset=[\"']?([^\\s;,\"']+)", Pattern.CASE_INSENSITIVE);

    static DeclaredCharset ofContentType(String contentType) {
        Matcher parameter = PARAMETER.matcher(contentType);
        return new DeclaredCharset(parameter.find() ? parameter.group(1) : "");
    }

    boolean isUtf8OrAbsent() {
        return name.isEmpty() || name.equalsIgnoreCase(UTF_8.name());
    }

    /** Returns in UTF-8 a body of a syntax that prescribes it. Servers add default charsets, so valid UTF-8 is taken as it is. */
    byte[] decodeUtf8Syntax(byte[] body, TripleCollector collector) {
        if (isUtf8OrAbsent()) {
            return body;
        }
        collector.chargeWork(body.length);
        return isUtf8Text(body) ? body : transcodeBody(body, collector);
    }

    /** A byte order mark overrides the charset, which overrides the XML declaration (RFC 7303, section 3.2). */
    boolean appliesToXml(byte[] body) {
        String start = new String(body, 0, Math.min(body.length, 3), ISO_8859_1);
        return !name.isEmpty()
                && Stream.of("\u00EF\u00BB\u00BF", "\u00FE\u00FF", "\u00FF\u00FE")
                        .noneMatch(start::startsWith);
    }

    /** Converts {@code body} from this charset to UTF-8. */
    byte[] transcodeBody(byte[] body, TripleCollector collector) {
        Charset charset = getCharset();
        if (charset.equals(UTF_8)) {
            return body;
        }
        collector.reserveMemory(TRANSCODING_BYTES_PER_BYTE * body.length);
        ByteBuffer input = ByteBuffer.wrap(body);
        try {
            return charset.newDecoder().decode(input).toString().getBytes(UTF_8);
        } catch (CharacterCodingException e) {
            TextInput validText = new TextInput();
            validText.resetTo(new String(body, 0, input.position(), charset).getBytes(UTF_8));
            validText.setPosition(validText.getArray().length);
            throw validText.createError("invalid " + charset.name() + ", which Content-Type declares");
        }
    }

    private Charset getCharset() {
        try {
            return Charset.forName(name);
        } catch (IllegalArgumentException e) {
            throw ParseAbortedException.ofSyntaxError("unsupported charset in the Content-Type: " + name);
        }
    }

    /** ASCII in UTF-16 is valid UTF-8 too, but starts with a zero byte or has one in second position. */
    private static boolean isUtf8Text(byte[] body) {
        TextInput input = new TextInput();
        input.resetTo(body);
        if (input.peekByte() == 0 || input.peekByte(1) == 0) {
            return false;
        }
        try {
            while (input.peekByte() != TextInput.END) {
                input.skipCodePoint();
            }
            return true;
        } catch (ParseAbortedException invalidSequence) {
            return false;
        }
    }
}
