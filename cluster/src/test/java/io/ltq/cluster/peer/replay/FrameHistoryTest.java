package io.ltq.cluster.peer.replay;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.peer.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameHistoryTest {
    private static final long MAX_AGE_NANOS = QUERY_LIFETIME_NANOS;
    private static final int MAX_BYTES = 256 * 1024;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final FrameHistory history = new FrameHistory(allocator, 0);

    @AfterEach
    void assertMemoryIsReleased() {
        history.clearFrames();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void dropsOnlyExpiredFramesOfQuietConnection() {
        addFrame(1);
        history.trimFrames(MAX_AGE_NANOS / 2, MAX_BYTES);
        addFrame(2);
        assertThat(readValues()).containsExactly(1L, 2L);

        history.trimFrames(MAX_AGE_NANOS + 1, MAX_BYTES);

        assertThat(readValues()).containsExactly(2L);
    }

    @Test
    void keepsNewestFramesWithinMaxBytes() {
        int frameCount = 100_000;
        LongStream.range(0, frameCount).forEach(this::addFrame);

        history.trimFrames(0, MAX_BYTES);

        List<Long> values = readValues();
        assertThat(allocator.metric().usedDirectMemory()).isEqualTo(MAX_BYTES);
        assertThat(values)
                .isNotEmpty()
                .isEqualTo(LongStream.range(frameCount - values.size(), frameCount)
                        .boxed()
                        .toList());
    }

    private void addFrame(long value) {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(frame, Frames.RESULT, value);
        history.addFrame(frame, 0);
    }

    private List<Long> readValues() {
        List<Long> values = new ArrayList<>();
        history.forEachFrame((buffer, startIndex) -> values.add(buffer.getLong(startIndex + Frames.HEADER_BYTES)));
        return values;
    }
}
