package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.FetchConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyBufferTest {
    @Test
    void distinguishesSizeLimitFromExhaustedMemoryBudget() {
        ClientResources resources =
                new ClientResources(new FetchConfig(0, 100_000, 1, Duration.ZERO, Duration.ZERO, List.of()));
        ByteBuf source = Unpooled.wrappedBuffer(new byte[100_000]);
        BodyBuffer buffer = new BodyBuffer(resources, -1);
        boolean reserved = true;
        while (reserved) {
            reserved = resources.tryReserveBodyBytes(100_000);
        }

        assertThat(buffer.appendBytes(source, 100_000)).isEqualTo(Failure.NO_BUFFER_SPACE);
        resources.releaseBodyBytes(100_000);
        assertThat(buffer.appendBytes(source, 100_000)).isNull();
        assertThat(buffer.appendBytes(source, 1)).isEqualTo(Failure.TOO_LARGE);
    }
}
