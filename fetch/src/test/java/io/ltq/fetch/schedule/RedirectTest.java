package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedirectTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @ParameterizedTest
    @CsvSource({
        "https://pods.test/a/../pod/./b,/pod/b",
        "b?fields[]=name#it,/pod/b?fields[]=name",
        "../a b|{c},/a%20b%7C%7Bc%7D",
        "/caf\u00E9,/caf%E9",
        "/a%2Cb,/a%2Cb"
    })
    void resolvesLocationToValidIri(String location, String expectedPath) {
        pods.responder = arrival -> Reply.of(302, 10, "location", location);

        assertThat(pods.fetchDocument("alice", "/pod/a").result)
                .isEqualTo(new FetchResult.Redirected(SimulatedPods.ORIGIN + expectedPath));
    }

    @Test
    void followsRepeatedLocationOnlyIfItsValuesAgree() {
        pods.responder =
                arrival -> Reply.of(302, 10, "location", "/pod/a/target", "location", arrival.path() + "/target");

        assertThat(pods.fetchDocument("alice", "/pod/a").result)
                .isEqualTo(new FetchResult.Redirected(SimulatedPods.ORIGIN + "/pod/a/target"));
        assertThat(pods.fetchDocument("alice", "/pod/b").result)
                .isEqualTo(new FetchResult.Missed(Reason.HTTP_ERROR, 302, "The redirect has several Location fields"));
    }
}
