package io.ltq.fetch;

import io.ltq.fetch.pod.OriginSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The authority of a process that shares its pods with no other, and so may set their limits. Immutable. */
public final class ExclusiveAuthority implements SendAuthority {
    /** Over HTTP/1.1, each request of a burst takes a connection. */
    private static final int MAX_REQUEST_RATE = 1000;

    private static final String OPTION_NAME = "--request-rate";

    private final Map<OriginSet, Integer> ratesByOrigins = new HashMap<>();

    /**
     * @param requestRates the requests per second for each pod of an origin, whose host may contain wildcards. Of several
     *     that match, the lowest applies
     * @throws IllegalArgumentException if an origin is malformed or a rate is not in [1, 1000]
     */
    public ExclusiveAuthority(Map<String, Integer> requestRates) {
        requestRates.forEach((origin, rate) -> {
            if (rate < 1 || rate > MAX_REQUEST_RATE) {
                throw new IllegalArgumentException("Invalid " + OPTION_NAME + " '" + origin + "=" + rate
                        + "': the rate must be in [1, " + MAX_REQUEST_RATE + "]");
            }
            ratesByOrigins.put(new OriginSet(List.of(origin), OPTION_NAME), rate);
        });
    }

    @Override
    public PermitGrant getPermitGrant(int shard, long nowNanos) {
        return PermitGrant.ALL;
    }

    @Override
    public int getRequestRate(String origin) {
        return ratesByOrigins.entrySet().stream()
                .filter(entry -> entry.getKey().contains(origin))
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(POD_PERMIT_COUNT);
    }
}
