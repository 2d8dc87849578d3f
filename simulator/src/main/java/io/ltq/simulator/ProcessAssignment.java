package io.ltq.simulator;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.http.BindAddress;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a layout that one process serves. In a layout with one process, port 0 stands for an ephemeral port.
 *
 * @param bindHost the address to listen on; null for the process's host name in the layout
 */
public record ProcessAssignment(
        OriginLayout layout, int processIndex, @Nullable String bindHost) {
    public ProcessAssignment {
        int processCount = layout.controlUrls().size();
        if (processIndex < 0 || processIndex >= processCount) {
            throw new IllegalArgumentException(
                    "processIndex must be in [0, " + processCount + "), got " + processIndex);
        }
    }

    /** Returns the assignment of a single process on ephemeral loopback ports. */
    public static ProcessAssignment ofEphemeralPorts(boolean usesTls, int originCount) {
        List<String> origins = Collections.nCopies(originCount, (usesTls ? "https" : "http") + "://127.0.0.1:0");
        return new ProcessAssignment(new OriginLayout(origins, List.of("http://127.0.0.1:0")), 0, null);
    }

    List<Integer> getOriginIndexes() {
        return IntStream.range(0, layout.origins().size())
                .filter(index -> index % layout.controlUrls().size() == processIndex)
                .boxed()
                .toList();
    }

    URI getControlUri() {
        return URI.create(layout.controlUrls().get(processIndex));
    }

    BindAddress resolveBindAddress(boolean hasOriginPerPod) throws UnknownHostException {
        InetAddress address =
                InetAddress.getByName(bindHost == null ? getControlUri().getHost() : bindHost);
        return new BindAddress(address, hasOriginPerPod && address.isLoopbackAddress());
    }
}
