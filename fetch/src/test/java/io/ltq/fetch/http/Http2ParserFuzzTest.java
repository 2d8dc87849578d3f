package io.ltq.fetch.http;

import static io.ltq.fetch.Fuzzing.checkSeeds;
import static io.ltq.fetch.Fuzzing.mutateBytes;
import static io.ltq.fetch.Fuzzing.pickElement;
import static io.ltq.fetch.http.ParserFuzzing.describeHead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Netty's frame writer and HPACK encoder are the reference. */
class Http2ParserFuzzTest {
    private record Sample(byte[] bytes, List<Object> events) {}

    private static final class Recorder implements Http2Parser.Listener {
        final List<Object> events = new ArrayList<>();

        @Override
        public void prefetchStreams(IntArrayList streamIds) {}

        @Override
        public void onHead(int streamId, ResponseHead head, boolean endOfStream) {
            events.add(List.of("head", streamId, describeHead(head), endOfStream));
        }

        @Override
        public void onData(int streamId, byte[] bytes, int start, int count, int paddingBytes, boolean endOfStream) {
            events.add(List.of(
                    "data",
                    streamId,
                    Arrays.hashCode(Arrays.copyOfRange(bytes, start, start + count)),
                    paddingBytes,
                    endOfStream));
        }

        @Override
        public void onReset(int streamId, long errorCode) {
            events.add(List.of("reset", streamId, errorCode));
        }

        @Override
        public void onSetting(int identifier, long value) {
            events.add(List.of("setting", identifier, value));
        }

        @Override
        public void onSettingsEnd() {
            events.add("settings end");
        }

        @Override
        public void onPing(long data, boolean isAcknowledgement) {
            events.add(List.of("ping", data, isAcknowledgement));
        }

        @Override
        public void onGoAway(int lastStreamId, long errorCode) {
            events.add(List.of("goaway", lastStreamId, errorCode));
        }
    }

    @Test
    void readsWhatNettyWrites() {
        checkSeeds(1500, random -> {
            Sample sample = createSample(random);

            assertThat(parseFrames(random, sample.bytes(), pickElement(random, List.of(10, 2000, 200_000))))
                    .isEqualTo(sample.events());
        });
    }

    @Test
    void readsCorruptFramesAlikeInAnyPieces() {
        checkSeeds(3000, random -> {
            byte[] bytes = mutateBytes(random, createSample(random).bytes());

            assertThat(parseFrames(random, bytes, 50)).isEqualTo(parseFrames(random, bytes, 1_000_000));
        });
    }

    @Test
    void decodesEverySymbolAndStaticEntry() throws Exception {
        String value = new String(IntStream.range(0, 256).toArray(), 0, 256) + "a".repeat(2000);
        for (ResponseHead.Field field : ResponseHead.Field.values()) {
            String name = field.name().toLowerCase(Locale.ROOT).replace('_', '-');
            ByteBuf block = Unpooled.buffer();
            new DefaultHttp2HeadersEncoder()
                    .encodeHeaders(
                            1, new DefaultHttp2Headers(false).status("404").add(name, value), block);
            assertThat(block.readableBytes()).as("the Huffman-coded length").isLessThan(value.length());

            ResponseHead head = new HpackDecoder(ParserFuzzing.BUFFERS)
                    .decodeBlock(ByteBufUtil.getBytes(block), 0, block.readableBytes());

            assertThat(head.getStatus()).isEqualTo(404);
            assertThat(head.getField(field)).isEqualTo(value);
        }
    }

    @Test
    void refusesBlockThatExpandsBeyondLimit() {
        ByteBuf block = Unpooled.buffer().writeByte(0x40 | 45).writeByte(100).writeZero(100);
        for (int count = 0; count < 1000; count++) {
            block.writeByte(0x80 | 62);
        }

        assertThatThrownBy(() -> new HpackDecoder(ParserFuzzing.BUFFERS)
                        .decodeBlock(ByteBufUtil.getBytes(block), 0, block.readableBytes()))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("exceeds");
    }

    private static List<Object> parseFrames(Random random, byte[] bytes, int maxPieceLength) {
        Recorder recorder = new Recorder();
        if (!ParserFuzzing.parseInPieces(
                random, new Http2Parser(ParserFuzzing.BUFFERS, recorder), bytes, maxPieceLength)) {
            recorder.events.add("invalid");
        }
        return recorder.events;
    }

    private static Sample createSample(Random random) throws Http2Exception {
        EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter());
        ChannelHandlerContext context = channel.pipeline().firstContext();
        DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder(
                (name, value) -> random.nextInt(4) == 0, true, 16, random.nextBoolean() ? 0 : 512);
        DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter(encoder);
        Recorder expected = new Recorder();
        for (int count = random.nextInt(20); count > 0; count--) {
            int streamId = 1 + random.nextInt(Integer.MAX_VALUE);
            int padding = pickElement(random, List.of(0, 0, 1, 7, 256));
            long number = Integer.toUnsignedLong(random.nextInt());
            boolean flag = random.nextBoolean();
            switch (random.nextInt(14)) {
                case 0 -> {
                    writer.writeRstStream(context, streamId, number, context.newPromise());
                    expected.onReset(streamId, number);
                }
                case 1 -> {
                    long data = random.nextLong();
                    writer.writePing(context, flag, data, context.newPromise());
                    expected.onPing(data, flag);
                }
                case 2 -> {
                    writer.writeGoAway(
                            context, streamId, number, Unpooled.buffer().writeZero(padding), context.newPromise());
                    expected.onGoAway(streamId, number);
                }
                case 3 -> {
                    writer.writeSettings(
                            context, new Http2Settings().maxConcurrentStreams(number), context.newPromise());
                    writer.writeSettingsAck(context, context.newPromise());
                    expected.onSetting(3, number);
                    expected.onSettingsEnd();
                }
                case 4 -> {
                    writer.writeWindowUpdate(context, streamId, 1, context.newPromise());
                    encoder.maxHeaderTableSize(random.nextInt(4097));
                }
                case 5, 6 -> {
                    byte[] data = new byte[1 + random.nextInt(random.nextInt(10) == 0 ? 16_000 : 20)];
                    random.nextBytes(data);
                    writer.writeData(
                            context, streamId, Unpooled.wrappedBuffer(data), padding, flag, context.newPromise());
                    expected.onData(streamId, data, 0, data.length, padding, flag);
                }
                default -> {
                    int status = pickElement(random, List.of(200, 200, 204, 304, 403, 404, 500, 103));
                    Map<String, String> fields = ParserFuzzing.createFields(random);
                    if (random.nextInt(30) == 0) {
                        fields.put("link", "~".repeat(20_000));
                    }
                    Http2Headers headers = new DefaultHttp2Headers(false).status(Integer.toString(status));
                    fields.forEach(headers::add);
                    if (random.nextBoolean()) {
                        writer.writeHeaders(context, streamId, headers, padding, flag, context.newPromise());
                    } else {
                        writer.writeHeaders(
                                context, streamId, headers, 0, (short) 16, false, padding, flag, context.newPromise());
                    }
                    expected.events.add(List.of("head", streamId, describeHead(status, fields), flag));
                }
            }
        }
        context.flush();
        ByteBuf frames = Unpooled.buffer();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            frames.writeBytes(part);
            part.release();
        }
        writer.close();
        return new Sample(ByteBufUtil.getBytes(frames), expected.events);
    }
}
