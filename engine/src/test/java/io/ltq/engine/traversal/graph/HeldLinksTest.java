package io.ltq.engine.traversal.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldLinksTest {
    private static final int URL_COUNT = 3_000;

    /** Each URL term is even, and followed by a term with a fragment. */
    private final HeldLinks links = new HeldLinks(target -> target & ~1);

    @Test
    void removesEachLinkOnceAcrossPagesAndLists() {
        for (int url = 0; url < URL_COUNT; url++) {
            links.addLink(EdgeIndex.packEdge(1, 2, 2 * url), 0, 1, 0);
        }
        for (int step = 0; step < URL_COUNT; step++) {
            int url = 7 * step % URL_COUNT;
            links.addLink(EdgeIndex.packEdge(3, 4, 2 * url + 1), 0, 1, 0);
            assertThat(removeEdges(2 * url))
                    .containsExactly(EdgeIndex.packEdge(3, 4, 2 * url + 1), EdgeIndex.packEdge(1, 2, 2 * url));
        }
        for (int url = 0; url < 2 * URL_COUNT; url++) {
            assertThat(removeEdges(2 * url)).isEmpty();
        }
    }

    @Test
    void keepsLinksThatConsumerAddsAgain() {
        links.addLink(6, 0, 1, 0);
        links.addLink(7, 0, 1, 0);
        links.removeLinks(6, links::addLink);
        assertThat(removeEdges(6)).containsExactlyInAnyOrder(6L, 7L);
    }

    private List<Long> removeEdges(int urlTerm) {
        List<Long> edges = new ArrayList<>();
        links.removeLinks(urlTerm, (edge, state, visit, supplierIndex) -> edges.add(edge));
        return edges;
    }
}
