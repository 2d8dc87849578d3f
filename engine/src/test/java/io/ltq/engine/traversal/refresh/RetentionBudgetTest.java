package io.ltq.engine.traversal.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Outcome;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionBudgetTest {
    private static final RetainedDocument DOCUMENT = new RetainedDocument(new FetchResult.Absent(404), 0, 0);
    private static final long DOCUMENT_BYTES = RetainedDocument.measureResult("0", DOCUMENT.result());

    /** Has room for four documents per user. */
    private final RetentionBudget budget = new RetentionBudget(16 * DOCUMENT_BYTES);

    @Test
    void evictsOnlyOwnOldestQueryAtUserLimit() {
        List<RetainedDocuments> stores = List.of(
                retainDocuments("bob", 2),
                retainDocuments("alice", 2),
                retainDocuments("alice", 2),
                retainDocuments("alice", 2));
        assertThat(stores)
                .extracting(store -> store.findDocument("0") != null)
                .containsExactly(true, false, true, true);
    }

    @Test
    void evictsOldestQueryAtTotalLimit() {
        List<RetainedDocuments> stores = IntStream.range(0, 5)
                .mapToObj(index -> retainDocuments("user-" + index, 4))
                .toList();
        assertThat(stores)
                .extracting(store -> store.findDocument("0") != null)
                .containsExactly(false, true, true, true, true);
        assertThat(budget.getUsedBytes()).isEqualTo(16 * DOCUMENT_BYTES);
    }

    @Test
    void retainsFirstDocumentsOfQueryAboveUserLimit() {
        RetainedDocuments store = retainDocuments("alice", 9);
        assertThat(store.findDocument("3")).isEqualTo(DOCUMENT);
        assertThat(store.findDocument("4")).isNull();
    }

    @Test
    void hidesAndFreesDocumentWithoutManifestEntry() {
        RetainedDocuments store = budget.createStore("alice");
        store.stageDocument("0", DOCUMENT);
        assertThat(store.findDocument("0")).isNull();
        store.finishStaging();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private RetainedDocuments retainDocuments(String user, int documentCount) {
        RetainedDocuments store = budget.createStore(user);
        for (int index = 0; index < documentCount; index++) {
            store.stageDocument(String.valueOf(index), DOCUMENT);
            store.settleDocument(String.valueOf(index), new DocumentOutcome.Unread(Outcome.ABSENT, null, 404, null));
        }
        return store;
    }
}
