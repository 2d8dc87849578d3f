package io.ltq.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchResult.Fetched;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotDocumentCacheTest {
    private static final Fetched DOCUMENT =
            new Fetched(new byte[1], "text/turtle", new byte[32], Access.ANONYMOUS, 0, 0, Long.MAX_VALUE);

    @Test
    void admitsNoDocumentAtItsFirstArrival() {
        HotDocumentCache cache = new HotDocumentCache(HotDocumentCache.createMemoryAccount(Long.MAX_VALUE));
        List<String> urls = IntStream.range(0, 2000)
                .mapToObj(index -> PeerTestCluster.ORIGIN + "/pod/" + index)
                .toList();

        urls.forEach(url -> offerDocument(cache, url, null, DOCUMENT));

        assertThat(urls)
                .filteredOn(url -> cache.findDocument(url, null) != null)
                .isEmpty();
    }

    @Test
    void admitsNoDocumentThatExceedsMaxBytes() {
        HotDocumentCache cache = new HotDocumentCache(HotDocumentCache.createMemoryAccount(1000));
        String url = PeerTestCluster.ORIGIN + "/pod/profile";
        Fetched large =
                new Fetched(new byte[1001], "text/turtle", new byte[32], Access.ANONYMOUS, 0, 0, Long.MAX_VALUE);

        offerDocument(cache, url, null, large);
        offerDocument(cache, url, null, large);
        assertThat(cache.findDocument(url, null)).isNull();

        offerDocument(cache, url, null, DOCUMENT);
        assertThat(cache.findDocument(url, null)).isSameAs(DOCUMENT);
    }

    @Test
    void evictsFreshDocumentForWorkingMemory() {
        MemoryAccount cacheMemory = HotDocumentCache.createMemoryAccount(1000);
        MemoryAccount queries = MemoryAccount.ofWorkingMemory("queries", 0, 1000);
        new MemoryPool(1000).addAccounts(List.of(cacheMemory, queries));
        HotDocumentCache cache = new HotDocumentCache(cacheMemory);
        String url = PeerTestCluster.ORIGIN + "/pod/profile";
        offerDocument(cache, url, null, DOCUMENT);
        offerDocument(cache, url, null, DOCUMENT);
        IntStream.range(0, 64).forEach(index -> cache.evictExpiredDocuments(0));
        assertThat(cache.findDocument(url, null)).isSameAs(DOCUMENT);

        queries.addUsage(1000);
        IntStream.range(0, 64).forEach(index -> cache.evictExpiredDocuments(0));

        assertThat(cache.findDocument(url, null)).isNull();
    }

    private static void offerDocument(HotDocumentCache cache, String url, PredicateSet predicates, Fetched document) {
        if (cache.recordArrival(url.hashCode(), predicates, document)) {
            cache.storeDocument(url, predicates, document);
        }
    }
}
