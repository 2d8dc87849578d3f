package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PacedEventLoopTest {
    private static final int TIMEOUT_SECONDS = 30;

    private final EventLoopGroup group = Transports.createEventLoopGroup(1, "paced");
    private final EventLoop loop = group.next();
    private final Semaphore completions = new Semaphore(0);

    @AfterEach
    void stopLoop() {
        assertThat(group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(TIMEOUT_SECONDS, SECONDS))
                .isTrue();
    }

    @Test
    void runsUrgentTasksAndTimersBeforeTheNextPoll() throws InterruptedException {
        PacedEventLoop.setPollInterval(loop, DAYS.toNanos(1));

        for (int index = 0; index < 20; index++) {
            PacedEventLoop.postTask(loop, () -> loop.schedule(() -> completions.release(), 1, MILLISECONDS), true);

            assertThat(completions.tryAcquire(TIMEOUT_SECONDS, SECONDS))
                    .as("task %d", index)
                    .isTrue();
        }
    }

    /** The gaps make the loop start and end its pacing all the time, and it has no timer that would hide a lost wake-up. */
    @Test
    void losesNoTaskThatIsPostedAsThePacingEnds() throws InterruptedException {
        PacedEventLoop.setPollInterval(loop, MICROSECONDS.toNanos(200));
        Random random = new Random(1);

        for (int index = 0; index < 3000; index++) {
            LockSupport.parkNanos(MICROSECONDS.toNanos(random.nextInt(500)));
            PacedEventLoop.postTask(loop, completions::release, false);

            assertThat(completions.tryAcquire(TIMEOUT_SECONDS, SECONDS))
                    .as("task %d", index)
                    .isTrue();
        }
    }
}
