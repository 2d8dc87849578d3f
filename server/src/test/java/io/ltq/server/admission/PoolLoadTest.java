package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.QueryRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PoolLoadTest {
    private final RunningQueries running = new RunningQueries(2);

    @Test
    void ignoresOverdueQueriesThatWaitForOneProvider() throws IOException {
        QueryRequest request = Json.MAPPER.readValue("{\"query\":\"ASK {}\"}", QueryRequest.class);
        for (int index = 0; index < 20; index++) {
            Ticket ticket = new Ticket(
                    Submission.of("user-" + index, request), Priority.NORMAL, new QueryTemplate(1, 1), false);
            ticket.usage = new QueryUsage(100, 1, 0, 0, false);
            running.addTicket(ticket);
        }
        running.advanceClock(20, false);

        running.setPoolLoad(new PoolLoad(false, 5));
        assertThat(running.isAccumulating(Priority.NORMAL)).isTrue();
        running.setPoolLoad(new PoolLoad(false, 20));
        assertThat(running.isAccumulating(Priority.NORMAL)).isFalse();
    }

    @Test
    void reactsToWidespreadBacklogBeforeQueriesAreOverdue() {
        running.setPoolLoad(new PoolLoad(true, 0));

        assertThat(running.isAccumulating(Priority.NORMAL)).isTrue();
    }
}
