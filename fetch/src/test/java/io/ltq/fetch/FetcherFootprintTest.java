package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ltq.engine.spi.TimeSource;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FetcherFootprintTest {
    @Test
    void needsLittleMoreHeapOnManyCoresThanOnFew() {
        long fewCoresBytes = measureAllocatedBytes(4);

        assertThat(measureAllocatedBytes(32)).isLessThan(2 * fewCoresBytes);
    }

    private static long measureAllocatedBytes(int loopCount) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        FetchPolicy policy = new FetchPolicy(List.of(), List.of(), List.of(), List.of(), true);
        EventLoopGroup loops = Transports.createEventLoopGroup(loopCount, "footprint");
        try {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            new PodFetcher(FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, loops, TimeSource.SYSTEM)
                    .close();
            return threads.getCurrentThreadAllocatedBytes() - startBytes;
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }
}
