package io.ltq.system.simulation;

import io.ltq.cluster.membership.Simulation;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers one server's requests from the {@link World}, and records them. */
final class WorldHandler implements BiConsumer<HttpRequest, PodServer.Call> {
    private final Simulation simulation;
    private final World world;
    private final PodRecord record;
    private final int maxResponseMillis;

    WorldHandler(Simulation simulation, World world, PodRecord record) {
        this.simulation = simulation;
        this.world = world;
        this.record = record;
        maxResponseMillis = simulation.getRandom().nextBoolean() ? 20 : 400;
    }

    @Override
    public void accept(HttpRequest request, PodServer.Call call) {
        World.Location location = World.Location.parseUrl(request.uri());
        record.recordArrival(
                location.pod(),
                new PodRecord.Arrival(
                        Duration.ofNanos(simulation.getNanos()), call.getSenderAddress(), call.buffered()));
        if (!world.isStalled(location.pod())) {
            call.sendResponse(
                    createResponse(location, call.user(), request.headers()),
                    simulation.drawDuration(maxResponseMillis));
        }
    }

    private FullHttpResponse createResponse(
            World.Location location, @Nullable String user, HttpHeaders requestHeaders) {
        World.Visibility visibility = world.getVisibility(location);
        if (visibility == World.Visibility.ABSENT) {
            return PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]);
        }
        if (visibility == World.Visibility.PRIVATE && user == null) {
            return PodServer.createResponse(HttpResponseStatus.UNAUTHORIZED, new byte[0]);
        }
        Document document = world.createDocument(location, user, simulation.getNanos());
        byte[] body = document.encodeTurtle();
        record.recordBody(body, new PodRecord.Served(document, simulation.getNanos()));
        String entityTag = "\"" + Arrays.hashCode(body) + "\"";
        FullHttpResponse response = entityTag.equals(requestHeaders.get("if-none-match"))
                ? PodServer.createResponse(HttpResponseStatus.NOT_MODIFIED, new byte[0])
                : PodServer.createResponse(HttpResponseStatus.OK, body);
        response.headers().set("content-type", "text/turtle").set("etag", entityTag);
        if (visibility == World.Visibility.PUBLIC) {
            response.headers().set("cache-control", "public, max-age=" + World.MAX_AGE_SECONDS);
        } else {
            response.headers()
                    .set("cache-control", "max-age=" + World.MAX_AGE_SECONDS)
                    .set("vary", "Authorization");
        }
        return response;
    }
}
