package io.ltq.simulator.record;

import io.ltq.api.Json;
import io.ltq.simulator.world.AddedPost;
import io.ltq.simulator.world.WorldDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of the control endpoints of all processes that serve one world. A failed call throws
 * {@link UncheckedIOException}. Thread-safe.
 */
public final class ControlClient {
    private static final int TIMEOUT_MILLIS = 30_000;

    private final List<String> controlUrls;

    public ControlClient(List<String> controlUrls) {
        this.controlUrls = List.copyOf(controlUrls);
    }

    public WorldDescriptor fetchWorldDescriptor() {
        return sendRequest("GET", controlUrls.get(0), "/world", null, WorldDescriptor.class);
    }

    /** Returns the merged report of all processes. */
    public SimulatorReport fetchReport() {
        return controlUrls.stream()
                .map(controlUrl -> sendRequest("GET", controlUrl, "/report", null, SimulatorReport.class))
                .reduce(SimulatorReport::mergeWith)
                .orElseThrow();
    }

    /** Sets the figures of all processes to zero. The sliding windows and the request log are kept. */
    public void resetRecords() {
        controlUrls.forEach(controlUrl -> sendRequest("DELETE", controlUrl, "/report", null, SimulatorReport.class));
    }

    /** Returns the selected arrivals at one process in the last 20 s; those of each pod are in time order. */
    public List<Arrival> fetchArrivals(int processIndex, Arrival.Selection selection) {
        return List.of(sendRequest("POST", controlUrls.get(processIndex), "/arrivals", selection, Arrival[].class));
    }

    /** Adds a post to the timeline of {@code pod}, which the process with {@code processIndex} must serve. */
    public AddedPost addPost(int processIndex, int pod) {
        return sendRequest("POST", controlUrls.get(processIndex), "/posts", Map.of("pod", pod), AddedPost.class);
    }

    /** Returns the posts that were added since the processes started; those of each pod are in order. */
    public List<AddedPost> fetchAddedPosts() {
        return controlUrls.stream()
                .flatMap(controlUrl -> Stream.of(sendRequest("GET", controlUrl, "/posts", null, AddedPost[].class)))
                .toList();
    }

    private static <T> T sendRequest(
            String method, String controlUrl, String path, @Nullable Object requestBody, Class<T> responseType) {
        URI uri = URI.create(controlUrl).resolve(path);
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setRequestMethod(method);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            if (requestBody != null) {
                connection.setDoOutput(true);
                Json.MAPPER.writeValue(connection.getOutputStream(), requestBody);
            }
            try (InputStream body = connection.getInputStream()) {
                return Json.MAPPER.readValue(body, responseType);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("simulator request " + method + " " + uri + " failed: " + e, e);
        }
    }
}
