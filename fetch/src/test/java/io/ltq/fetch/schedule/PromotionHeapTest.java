package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PromotionHeapTest {
    private final PodLocator locator = SimulatedPods.createLocator(List.of(SimulatedPods.ORIGIN + "/*/"), List.of());
    private final Waiter waiter = new Waiter(
            new Requester(new FetchContext("user", null, 0, 1, 1, 0), null, (requestId, result) -> {}, null),
            0,
            DocumentUrl.parse(SimulatedPods.ORIGIN + "/pod/document"),
            locator,
            FetchPriority.BACKGROUND);
    private final Pod pod = new Pod(0, 10, null, waiter.getLocation());

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 1_000_000})
    void agreesWithPriorityQueue(int distinctKeyCount) {
        Random random = new Random(distinctKeyCount);
        Queue<Long> expected = new PriorityQueue<>();
        PodRequest heap = null;

        for (int step = 0; step < 20_000; step++) {
            if (heap == null || random.nextInt(100) < (step < 10_000 ? 60 : 40)) {
                PodRequest request = new PodRequest(new RequestIndex(), pod, waiter, null, null);
                request.promotionNanos = random.nextInt(distinctKeyCount);
                expected.add(request.promotionNanos);
                heap = PromotionHeap.mergeHeaps(heap, request);
            } else {
                assertThat(heap.promotionNanos).isEqualTo(expected.remove());
                heap = PromotionHeap.removeRoot(heap);
            }
            if (step % 1000 == 0) {
                assertThat(PromotionHeap.listRequests(heap))
                        .doesNotHaveDuplicates()
                        .hasSameSizeAs(expected);
            }
        }
    }
}
