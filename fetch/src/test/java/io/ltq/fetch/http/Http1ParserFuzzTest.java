package io.ltq.fetch.http;

import static io.ltq.fetch.Fuzzing.checkSeeds;
import static io.ltq.fetch.Fuzzing.mutateBytes;
import static io.ltq.fetch.Fuzzing.pickElement;
import static io.ltq.fetch.http.ParserFuzzing.describeHead;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Http1ParserFuzzTest {
    private record Sample(byte[] bytes, String head, String body) {}

    private static final class Recorder implements Http1Parser.Listener {
        final StringBuilder body = new StringBuilder();
        String head = "";
        String end = "open";

        List<String> listResults() {
            return List.of(head, body.toString(), end);
        }

        @Override
        public void onHead(ResponseHead responseHead) {
            head = describeHead(responseHead);
        }

        @Override
        public void onContent(byte[] bytes, int start, int count, boolean isLast) {
            body.append(new String(bytes, start, count, ISO_8859_1));
        }

        @Override
        public void onEnd(boolean reusable) {
            end = reusable ? "reusable" : "closing";
        }
    }

    @Test
    void readsWholeResponseAndNoPrefixOfIt() {
        checkSeeds(3000, random -> {
            Sample sample = createSample(random);
            Recorder whole = parseResponse(random, sample.bytes(), 1 + random.nextInt(300));
            assertThat(whole.listResults()).containsExactly(sample.head(), sample.body(), "reusable");

            byte[] prefix = Arrays.copyOf(sample.bytes(), random.nextInt(sample.bytes().length));
            assertThat(parseResponse(random, prefix, 100).end).isEqualTo("open");
        });
    }

    @Test
    void readsCorruptResponseAlikeInAnyPiecesAndAsNettyDoes() {
        checkSeeds(5000, random -> {
            byte[] bytes = mutateBytes(random, createSample(random).bytes());
            Recorder whole = parseResponse(random, bytes, 1_000_000);
            assertThat(parseResponse(random, bytes, 20).listResults()).isEqualTo(whole.listResults());

            EmbeddedChannel reference =
                    new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(100_000));
            reference.writeInbound(Unpooled.wrappedBuffer(bytes));
            FullHttpResponse expected = reference.readInbound();
            if (whole.end.equals("reusable")
                    && expected != null
                    && expected.decoderResult().isSuccess()) {
                assertThat(whole.body).hasToString(expected.content().toString(ISO_8859_1));
            }
            ReferenceCountUtil.release(expected);
            reference.pipeline().close();
            reference.releaseInbound();
        });
    }

    /** {@code |} stands for CRLF. */
    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            value = {
                "HTTP/1.1 200 OK|Connection: TE, Close|Content-Length: 0|| => closing",
                "HTTP/1.0 200 OK|Content-Length: 0|| => closing",
                "HTTP/1.0 200 OK|Connection: Keep-Alive|Content-Length: 0|| => reusable",
                "HTTP/1.1 304 Not Modified|Content-Length: 9|| => reusable",
                "HTTP/1.1 200 OK|Content-Length: 1|Transfer-Encoding: chunked||0|| => closing",
                "HTTP/1.1 200 OK|Content-Length:| 1||a| => reusable",
                "HTTP/1.1 200 OK|Content-Length: 1||aHTTP/1.1 200 => invalid",
                "HTTP/1.1 200 OK|Content-Length: -1|| => invalid",
                "HTTP/1.1 200 OK|Transfer-Encoding: gzip, chunked|| => invalid",
                "HTTP/1.1 200 OK|Transfer-Encoding: chunked||100000000| => invalid",
                "HTTP/1.1 101 Switching Protocols|| => invalid"
            })
    void decidesWhetherConnectionIsReusable(String rawResponse, String expectedEnd) {
        byte[] bytes = rawResponse.replace("|", "\r\n").getBytes(ISO_8859_1);

        assertThat(parseResponse(new Random(0), bytes, 5).end).isEqualTo(expectedEnd);
    }

    @ParameterizedTest
    @CsvSource({"a", "'a: b\r\n'", "'\r\nHTTP/1.1 103\r\n'"})
    void refusesEndlessHead(String part) {
        byte[] bytes = ("HTTP/1.1 103\r\n" + part.repeat(70_000)).getBytes(ISO_8859_1);

        assertThat(parseResponse(new Random(0), bytes, 3).end).isEqualTo("invalid");
    }

    private static Recorder parseResponse(Random random, byte[] bytes, int maxPieceLength) {
        Recorder recorder = new Recorder();
        Http1Parser parser = new Http1Parser(ParserFuzzing.BUFFERS, recorder);
        parser.expectResponse();
        if (!ParserFuzzing.parseInPieces(random, parser, bytes, maxPieceLength)) {
            recorder.end = "invalid";
        }
        return recorder;
    }

    private static Sample createSample(Random random) {
        Map<String, String> fields = ParserFuzzing.createFields(random);
        StringBuilder text = new StringBuilder(pickElement(random, List.of("HTTP/1.1 200 OK\r\n", "HTTP/1.1 200\n")));
        fields.forEach((name, value) -> text.append(random.nextBoolean() ? name : name.toUpperCase(Locale.ROOT))
                .append(pickElement(random, List.of(":", ": ", ":\t ")))
                .append(value)
                .append(pickElement(random, List.of("\r\n", "\r\n", " \r\n", "\n"))));
        StringBuilder body = new StringBuilder();
        StringBuilder chunks = new StringBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            String chunk = pickElement(random, List.of("a", "\r\n", "0\r\n\r\n", "\u00ff"))
                    .repeat(1 + random.nextInt(20));
            body.append(chunk);
            chunks.append(Integer.toHexString(chunk.length()))
                    .append(pickElement(random, List.of("\r\n", ";a=b\r\n")))
                    .append(chunk)
                    .append("\r\n");
        }
        text.append(
                random.nextBoolean()
                        ? "Content-Length: " + body.length() + "\r\n\r\n" + body
                        : "Transfer-Encoding: chunked\r\n\r\n" + chunks
                                + pickElement(random, List.of("0\r\n\r\n", "0\r\nEtag: t\r\n\r\n")));
        return new Sample(text.toString().getBytes(ISO_8859_1), describeHead(200, fields), body.toString());
    }
}
