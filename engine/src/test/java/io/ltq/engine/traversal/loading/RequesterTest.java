package io.ltq.engine.traversal.loading;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequesterTest {
    private static final int BLOCK_BYTES = 100_000;
    private static final int DOCUMENT_COUNT = 100;

    @Test
    void boundsQueuedBlocksAndRequestsOthersAgain() {
        BodyBudget budget = new BodyBudget(20 * BLOCK_BYTES, TimeSource.SYSTEM);
        TermDictionary dictionary = new TermDictionary();
        Requester requester = new Requester(
                new LoaderResources(
                        RequesterTest::openSession,
                        budget,
                        null,
                        null,
                        PreloadedContexts.DEFAULT,
                        null,
                        TimeSource.SYSTEM),
                new FetchContext("user", null, 0, 0, 0, 0),
                dictionary,
                () -> {});

        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            requester.requestDocument(index, dictionary.internIri("urn:document:" + index), FetchPriority.NORMAL);
        }

        ResultQueue results = requester.getForegroundResults();
        assertThat(results.acquireResults()).isEqualTo(20);
        List<Integer> acceptedIds = new ArrayList<>();
        while (results.hasResults() || requester.getCompletions().hasTask()) {
            if (requester.getCompletions().hasTask()) {
                requester.getCompletions().runTask();
            } else {
                results.acquireResults();
                int requestId = results.peekRequestId(0);
                assertThat(requester.acceptResult(requestId, results.removeResult()))
                        .isTrue();
                acceptedIds.add(requestId);
            }
        }
        assertThat(acceptedIds).hasSize(DOCUMENT_COUNT).doesNotHaveDuplicates();
        assertThat(budget.getUsedBytes()).isZero();
    }

    /** Returns a session that answers each request at once, with a new block. */
    private static FetchSession openSession(FetchContext context, FetchListener listener) {
        FetchResult.Fetched document =
                new FetchResult.Fetched(new byte[0], "text/turtle", new byte[32], Access.ANONYMOUS, 0, 0, 0);
        return (FetchSession) Proxy.newProxyInstance(
                FetchSession.class.getClassLoader(),
                new Class<?>[] {FetchSession.class},
                (proxy, method, arguments) -> {
                    if (method.getName().equals("requestDocument")) {
                        listener.onResult(
                                (int) arguments[0],
                                document.withBody(new byte[BLOCK_BYTES], PredicateSet.of(List.of())));
                    }
                    return null;
                });
    }
}
