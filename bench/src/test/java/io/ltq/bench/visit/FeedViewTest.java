package io.ltq.bench.visit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.bench.score.RunScore.Bound;
import io.ltq.simulator.world.QueryShape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedViewTest {
    @Test
    void comparesFinalRowsWithLastPreviewBeforeSettled() {
        FeedView view = new FeedView(System.currentTimeMillis(), null);
        view.accept(new QueryEvent.Preview(List.of(createRow(3))));
        view.accept(new QueryEvent.Preview(List.of(createRow(2))));
        assertThat(view.getShownMillis()).isNull();

        view.accept(new QueryEvent.Settled(1));
        view.accept(new QueryEvent.Row(0, 0, createRow(2)));
        view.accept(new QueryEvent.Row(1, 0, createRow(3)));

        assertThat(view.getShownMillis()).isNotNull();
        assertThat(view.countRowsMissingAtSettled()).isEqualTo(1);
        assertThat(view.findLastDate()).isEqualTo(QueryShape.formatDate(2));
    }

    @Test
    void showsOwnPostOnlyOnceAnEventHasIt() {
        FeedView view = new FeedView(System.currentTimeMillis(), "http://pods.test/7");
        view.accept(new QueryEvent.Preview(List.of(createRow(2))));
        view.accept(new QueryEvent.Settled(1));
        assertThat(view.getShownMillis()).isNull();

        view.accept(new QueryEvent.Preview(List.of(createRow(7))));

        assertThat(view.getShownMillis()).isNotNull();
    }

    @Test
    void reportCountsPostThatNeverAppearedAsLate() {
        VisitStep.PodRequests requests = new VisitStep.PodRequests(2, 1, 200);
        VisitReport report = new VisitReport(List.of(
                new VisitStep(VisitStep.Kind.OWN_POST, 0, 500, 400, 600, 0, 198, requests),
                new VisitStep(VisitStep.Kind.OWN_POST, 0, null, 400, 600, 0, 198, requests)));

        assertThat(report.listBounds().stream().filter(Bound::isMet).map(Bound::name))
                .containsExactly("own_post, p50 s", "its requests");
    }

    private static Map<String, RdfTerm> createRow(int second) {
        return Map.of("post", RdfTerm.ofIri("http://pods.test/" + second), "modified", QueryShape.formatDate(second));
    }
}
