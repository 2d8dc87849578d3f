package io.ltq.fetch.http;

import io.ltq.fetch.pod.OriginRules;
import org.jspecify.annotations.Nullable;

/** Where connections lead: to {@code server}, or if that is null to the host of {@code rules}. */
record Endpoint(OriginRules rules, @Nullable SharedServer server) {
    static Endpoint of(Exchange exchange, @Nullable SharedServer server) {
        return new Endpoint(server == null ? exchange.getRules() : server.rules, server);
    }
}
