package io.ltq.engine.traversal.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldLinksTest {
    private static final int URL_COUNT = 3_000;

    private final HeldLinks links = new HeldLinks();

    @Test
    void removesEachLinkOnceAcrossPagesAndResizes() {
        for (int url = 0; url < URL_COUNT; url++) {
            links.addLink(url << 4, -url, 0, 1, 0);
        }
        for (int url = 0; url < URL_COUNT; url++) {
            links.addLink(url << 4, Long.MAX_VALUE - url, 0, 1, 0);
            assertThat(removeEdges(url << 4)).containsExactly(Long.MAX_VALUE - url, (long) -url);
        }
        for (int url = 0; url < URL_COUNT; url++) {
            assertThat(removeEdges(url << 4)).isEmpty();
        }
    }

    @Test
    void keepsLinksThatAreAddedAgainAfterHashCollision() {
        for (long edge = 1; edge <= 4; edge++) {
            links.addLink(7, edge, 0, 1, 0);
        }

        links.removeLinks(
                7, (edge, state, visit, supplierIndex) -> links.addLink(7, edge, state, visit, supplierIndex));

        assertThat(removeEdges(7)).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    }

    private List<Long> removeEdges(int urlHash) {
        List<Long> edges = new ArrayList<>();
        links.removeLinks(urlHash, (edge, state, visit, supplierIndex) -> edges.add(edge));
        return edges;
    }
}
