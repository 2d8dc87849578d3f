package io.ltq.simulator.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;

/**
 * A recent request as its pod saw it. The JSON form is an array, because one homepage's pods have about 50,000.
 *
 * @param epochMillis by the wall clock of the pod's process
 * @param user -1 without a valid credential
 * @param senderHost the client's IP address
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"epochMillis", "document", "user", "senderHost"})
public record Arrival(long epochMillis, long document, int user, String senderHost) {
    /** The body of {@code POST /arrivals}. */
    public record Selection(List<Integer> pods, long startEpochMillis) {
        public Selection {
            if (pods == null || pods.stream().anyMatch(pod -> pod == null)) {
                throw new IllegalArgumentException("pods must be an array of numbers, got " + pods);
            }
        }
    }
}
