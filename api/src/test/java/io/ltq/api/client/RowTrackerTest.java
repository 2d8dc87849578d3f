package io.ltq.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.ManifestEntry;
import io.ltq.api.RdfTerm;
import io.ltq.api.client.RowTracker.Changes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowTrackerTest {
    private static final String POD = "https://pod.example/";
    private static final Map<String, RdfTerm> A = Map.of("post", RdfTerm.ofIri(POD + "a#it"));
    private static final Map<String, RdfTerm> B = Map.of("post", RdfTerm.ofIri(POD + "b#it"));
    private static final List<ManifestEntry> DOCUMENTS = List.of(
            createEntry("profile", "outcome=read"),
            createEntry("posts/", "outcome=read discoveredFrom=" + POD + "profile"),
            createEntry("a", "outcome=read discoveredFrom=" + POD + "posts/"),
            createEntry("b", "outcome=redirected discoveredFrom=" + POD + "posts/ location=" + POD + "c"));

    @ParameterizedTest
    @CsvSource({
        "b, outcome=absent, false",
        "posts/, outcome=denied, false",
        "a, outcome=failed, false",
        "b, outcome=skipped speculative=true, false",
        "b, outcome=failed, true",
        "c, outcome=read reason=anonymous_copy, true",
        "profile, outcome=skipped, true"
    })
    void callsAVanishedRowUnconfirmedOnlyIfADocumentBehindItIsUnread(
            String path, String fields, boolean isUnconfirmed) {
        Changes changes =
                new RowTracker(List.of(A, B), DOCUMENTS).applyAnswer(List.of(A), List.of(createEntry(path, fields)));

        assertThat(changes)
                .isEqualTo(
                        isUnconfirmed
                                ? new Changes(List.of(), List.of(), List.of(B))
                                : new Changes(List.of(), List.of(B), List.of()));
    }

    @Test
    void keepsARowUnconfirmedUntilItReturnsOrIsRemoved() {
        RowTracker tracker = new RowTracker(List.of(A, B), null);
        List<ManifestEntry> outage = List.of(createEntry("posts/", "outcome=failed"));

        assertThat(tracker.applyAnswer(List.of(), outage).unconfirmedRows()).containsExactly(A, B);
        assertThat(tracker.needsManifest(List.of())).isTrue();
        assertThat(tracker.applyAnswer(List.of(), outage)).isNull();
        assertThat(tracker.applyAnswer(List.of(A), DOCUMENTS))
                .isEqualTo(new Changes(List.of(A), List.of(B), List.of()));
    }

    @Test
    void comparesRowsAsAMultiset() {
        RowTracker tracker = new RowTracker(List.of(A, A, B), DOCUMENTS);

        assertThat(tracker.needsManifest(List.of(B, A, A))).isFalse();
        assertThat(tracker.applyAnswer(List.of(A, B, B), DOCUMENTS))
                .isEqualTo(new Changes(List.of(B), List.of(A), List.of()));
    }

    /** {@code fields} has pairs {@code name=value}, separated by spaces. */
    private static ManifestEntry createEntry(String path, String fields) {
        Map<String, Object> values = new HashMap<>(Map.of("url", POD + path));
        Stream.of(fields.split(" "))
                .map(field -> field.split("=", 2))
                .forEach(pair -> values.put(pair[0], pair[1].equals("true") ? true : pair[1]));
        return Json.MAPPER.convertValue(values, ManifestEntry.class);
    }
}
