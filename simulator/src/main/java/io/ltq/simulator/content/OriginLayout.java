package io.ltq.simulator.content;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The network addresses of a simulation. Pod {@code p} is on origin {@code p % origins.size()}, and origin {@code i} is
 * served by process {@code i % controlUrls.size()}.
 *
 * @param origins the provider origins, each with an explicit port and no trailing slash
 * @param controlUrls the control endpoint of each process; the first is also the token issuer
 */
public record OriginLayout(List<String> origins, List<String> controlUrls) {
    public OriginLayout {
        origins = List.copyOf(origins);
        controlUrls = List.copyOf(controlUrls);
        if (controlUrls.isEmpty() || origins.size() < controlUrls.size()) {
            throw new IllegalArgumentException("expected at least one process and one origin per process, got "
                    + origins.size() + " origins and " + controlUrls.size() + " processes");
        }
    }

    /** Assigns one process to each of {@code hosts}, and ports from {@code basePort}: control endpoints, then origins. */
    public static OriginLayout ofPortRange(boolean usesTls, List<String> hosts, int basePort, int originCount) {
        int firstOriginPort = basePort + hosts.size();
        if (basePort < 1 || (long) firstOriginPort + originCount > 65_536) {
            throw new IllegalArgumentException(
                    "basePort " + basePort + " and originCount " + originCount + " need ports outside [1, 65535]");
        }
        String scheme = usesTls ? "https://" : "http://";
        return new OriginLayout(
                IntStream.range(0, originCount)
                        .mapToObj(index -> scheme + hosts.get(index % hosts.size()) + ":" + (firstOriginPort + index))
                        .toList(),
                IntStream.range(0, hosts.size())
                        .mapToObj(index -> "http://" + hosts.get(index) + ":" + (basePort + index))
                        .toList());
    }

    @JsonIgnore
    public String getIssuer() {
        return controlUrls.get(0);
    }

    public int getOriginIndex(int pod) {
        return pod % origins.size();
    }

    public int getProcessIndex(int pod) {
        return getOriginIndex(pod) % controlUrls.size();
    }

    public boolean usesTls() {
        return origins.get(0).startsWith("https:");
    }
}
