package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.RouteMonitor.Scope;
import io.ltq.fetch.pod.OriginRules;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;

class ConnectionHistoryTest {
    private final ConnectionHistory history = new ConnectionHistory();

    /** The last origin to fail may be down for the other members too, which then could not confirm the lost route. */
    @Test
    void keepsSeveralSuspectsUntilAnOriginResponds() {
        for (int index = 0; index < 10; index++) {
            String origin = "https://" + index + ".test";
            history.recordFailure(
                    new OriginRules(origin, false, false, false, false, false, false, null), new ConnectException());
        }

        assertThat(history.listSuspectOrigins(Scope.ALL_ORIGINS))
                .containsExactly("https://0.test", "https://1.test", "https://2.test", "https://3.test");
        assertThat(history.listSuspectOrigins(Scope.NAMED_ORIGIN)).isEmpty();
        history.recordResponse("https://other.test");
        assertThat(history.listSuspectOrigins(Scope.ALL_ORIGINS)).isEmpty();
    }
}
