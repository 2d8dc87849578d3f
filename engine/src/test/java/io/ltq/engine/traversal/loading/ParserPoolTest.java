package io.ltq.engine.traversal.loading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.traversal.loading.DocumentIndexCache.SharedIndex;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ParserPoolTest {
    private static final int MAX_DOCUMENT_BYTES = 16 << 20;
    private static final String SMALL_TEXT = "<a> <b> <c> .";

    private final SimulatedScheduler clock = new SimulatedScheduler();
    private final Queue<Runnable> startedTasks = new ArrayDeque<>();
    private ParserPool pool = createPool(4, 1 << 20);

    @Test
    void buildsIndexOnceAndDividesItsSizeAmongHolders() {
        ParserPool.Client first = pool.openClient();
        ParserPool.Client second = pool.openClient();
        CompletableFuture<SharedIndex> firstIndex = first.submitJob(createJob(0, SMALL_TEXT, null));
        CompletableFuture<SharedIndex> secondIndex = second.submitJob(createJob(0, SMALL_TEXT, null));
        assertThat(startedTasks).hasSize(1);
        runTasks();

        assertThat(firstIndex.join()).isSameAs(secondIndex.join());
        long indexBytes = firstIndex.join().getDocument().getRetainedBytes();
        assertThat(second.getRetainedBytes()).isEqualTo(indexBytes / 2);
        first.close();
        assertThat(second.getRetainedBytes()).isEqualTo(indexBytes);
    }

    @Test
    void chargesTasksToMemoryPoolAndRunsOneWhileThatIsFull() {
        MemoryPool memoryPool = new MemoryPool(MAX_DOCUMENT_BYTES);
        MemoryAccount queries = MemoryAccount.ofWorkingMemory("queries", 0, MAX_DOCUMENT_BYTES);
        memoryPool.addAccounts(List.of(queries));
        pool.joinMemoryPool(memoryPool);
        queries.addUsage(MAX_DOCUMENT_BYTES);

        IntStream.range(0, 3).forEach(index -> pool.openClient().submitJob(createJob(index, SMALL_TEXT, null)));

        assertThat(startedTasks).hasSize(1);
        assertThat(memoryPool.getWorkingBytes()).isGreaterThan(MAX_DOCUMENT_BYTES);
        assertThat(runTasks()).isEqualTo(3);
        assertThat(memoryPool.getWorkingBytes()).isEqualTo(MAX_DOCUMENT_BYTES);
    }

    @Test
    void givesQueriesTurnsAndReportsTheirWait() {
        pool = createPool(1, 1 << 20);
        ParserPool.Client busy = pool.openClient();
        ParserPool.Client other = pool.openClient();
        List<CompletableFuture<SharedIndex>> busyIndexes = IntStream.range(0, 10)
                .mapToObj(index -> busy.submitJob(createJob(index, SMALL_TEXT, null)))
                .toList();
        CompletableFuture<SharedIndex> otherIndex = other.submitJob(createJob(10, SMALL_TEXT, null));
        clock.advanceMillis(7);
        assertThat(other.getWaitNanos()).isEqualTo(7_000_000);

        while (!otherIndex.isDone()) {
            startedTasks.remove().run();
        }

        assertThat(busyIndexes).filteredOn(CompletableFuture::isDone).hasSize(2);
        assertThat(other.getWaitNanos()).isEqualTo(7_000_000);
        assertThat(busy.getWaitNanos()).isZero();
    }

    @Test
    void reportsTheShareOfItsThreadsThatAQueryLosesToOthers() {
        ParserPool.Client first = pool.openClient();
        ParserPool.Client second = pool.openClient();
        for (int index = 0; index < 20; index++) {
            assertThat((index < 10 ? first : second).submitJob(createJob(index, SMALL_TEXT, null)))
                    .isNotDone();
        }
        clock.advanceMillis(9);

        assertThat(first.getWaitNanos()).as("3 of 3 threads").isZero();
        assertThat(second.getWaitNanos()).as("1 of 3 threads").isEqualTo(6_000_000);
    }

    @Test
    void reportsTheTimeInWhichARunningTaskHadNoCore() {
        ParserPool.Client client = pool.openClient();
        assertThat(client.submitJob(createJob(0, SMALL_TEXT, null))).isNotDone();
        clock.schedulePause(1, 60_000);
        runTasks();

        assertThat(client.getWaitNanos() + client.takeCpuNanos())
                .isEqualTo(Duration.ofMinutes(1).toNanos());
    }

    @Test
    void startsSmallTaskWhileLargeOnesWaitForMemory() {
        String largeText = " ".repeat(MAX_DOCUMENT_BYTES / 4);
        for (int index = 0; index < 3; index++) {
            assertThat(pool.openClient().submitJob(createJob(index, largeText, null)))
                    .isNotDone();
        }
        assertThat(startedTasks).hasSize(1);
        assertThat(pool.openClient().submitJob(createJob(3, SMALL_TEXT, null))).isNotDone();
        assertThat(startedTasks).hasSize(2);
    }

    @Test
    void repeatsTaskWithMoreMemoryAndPausesUntilItsIndexIsRead() {
        ParserPool.Client client = pool.openClient();
        CompletableFuture<SharedIndex> dense =
                client.submitJob(createJob(0, "<a> <b> " + "[],".repeat(70_000) + "1.", null));
        assertThat(runTasks()).isEqualTo(2);
        assertThat(dense.join().getDocument().getParseResult()).isEqualTo(ParseResult.PARSED);

        CompletableFuture<SharedIndex> next = client.submitJob(createJob(1, SMALL_TEXT, null));
        assertThat(runTasks()).isZero();
        client.releaseIndex(dense.join());
        runTasks();
        assertThat(next).isCompleted();
    }

    @Test
    void pausesQueriesWithUnreadIndexesWhileThoseOfAllExceedTheLimit() {
        String text = "<a> <b> '" + "x".repeat(MAX_DOCUMENT_BYTES / 16) + "' .";
        List<ParserPool.Client> clients =
                IntStream.range(0, 17).mapToObj(index -> pool.openClient()).toList();
        List<CompletableFuture<SharedIndex>> indexes = IntStream.range(0, clients.size())
                .mapToObj(index -> clients.get(index).submitJob(createJob(index, text, null)))
                .toList();
        assertThat(runTasks()).isEqualTo(clients.size());

        CompletableFuture<SharedIndex> next = clients.get(0).submitJob(createJob(100, SMALL_TEXT, null));
        assertThat(runTasks()).isZero();

        IntStream.range(1, 9)
                .forEach(index ->
                        clients.get(index).releaseIndex(indexes.get(index).join()));
        runTasks();
        assertThat(next).isCompleted();
    }

    @Test
    void cancelsOnlyTheClosedQuerysTasks() {
        String text = SMALL_TEXT.repeat(10_000);
        ParserPool.Client closed = pool.openClient();
        CompletableFuture<SharedIndex> cancelled = closed.submitJob(createJob(0, text, null));
        CompletableFuture<SharedIndex> waiting = pool.openClient().submitJob(createJob(0, text, null));
        closed.close();
        runTasks();

        assertThat(cancelled).isNotDone();
        assertThat(waiting.join().getDocument().getParseResult()).isEqualTo(ParseResult.PARSED);
    }

    @Test
    void sharesIndexOnlyWithinOneScope() {
        assertThat(getIndex(null)).isSameAs(getIndex(null)).isNotSameAs(getIndex("alice"));
        assertThat(getIndex("alice")).isNotSameAs(getIndex("bob"));
    }

    @Test
    void expiresAnIndexFiveMinutesAfterItsLastUse() {
        IndexedDocument first = getIndex("alice");
        for (int useCount = 0; useCount < 2; useCount++) {
            clock.advanceMillis(Duration.ofMinutes(4).toMillis());
            assertThat(getIndex("alice")).isSameAs(first);
        }

        clock.advanceMillis(Duration.ofMinutes(5).toMillis());
        assertThat(getIndex("alice")).isNotSameAs(first);
    }

    @Test
    void keepsNoIndexWithACacheLimitOfZero() {
        pool = createPool(4, EngineConfig.DEFAULT.limitIndexCache(0).documentIndexCacheBytes());
        assertThat(getIndex(null)).isNotSameAs(getIndex(null));
    }

    private ParserPool createPool(int threadCount, long cacheBytes) {
        return new ParserPool(startedTasks::add, threadCount, MAX_DOCUMENT_BYTES, cacheBytes, clock);
    }

    /** Returns the number of tasks that ran. */
    private int runTasks() {
        int taskCount = 0;
        for (; !startedTasks.isEmpty(); taskCount++) {
            startedTasks.remove().run();
        }
        return taskCount;
    }

    private IndexedDocument getIndex(@Nullable String user) {
        ParserPool.Client client = pool.openClient();
        CompletableFuture<SharedIndex> index = client.submitJob(createJob(0, SMALL_TEXT, user));
        runTasks();
        client.close();
        return index.join().getDocument();
    }

    private static ParserPool.Job createJob(int documentNumber, String text, @Nullable String user) {
        SourceDocument source =
                new SourceDocument("https://pod.test/" + documentNumber, "text/turtle", text.getBytes(UTF_8));
        return new ParserPool.Job(
                source,
                JsonLdContexts.createWithoutRemoteContexts(),
                null,
                new DocumentIndexCache.IndexKey(source.url(), source.contentType(), "hash", null, user));
    }
}
