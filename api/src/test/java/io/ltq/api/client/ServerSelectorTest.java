package io.ltq.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerSelectorTest {
    private final List<URI> servers = IntStream.range(0, 10)
            .mapToObj(index -> URI.create("http://node-" + index))
            .toList();
    private final ServerSelector selector = new ServerSelector(servers);

    @Test
    void avoidsAtMostOneFifthOfTheServersAsUnready() {
        servers.forEach(selector::recordUnready);

        assertThat(Stream.generate(selector::selectServer).limit(20)).hasSameElementsAs(servers.subList(2, 10));
    }
}
