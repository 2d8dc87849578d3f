package io.ltq.server.operator;

import io.ltq.server.directory.Readiness;
import io.ltq.server.http.ApiCall;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Router;

/** Serves liveness, readiness and metrics, none of which needs a token. */
public final class HealthEndpoints {
    private final Readiness readiness;
    private final PrometheusMeterRegistry registry;

    public HealthEndpoints(Readiness readiness, PrometheusMeterRegistry registry) {
        this.readiness = readiness;
        this.registry = registry;
    }

    public void addRoutes(Router router) {
        router.get("/healthz").handler(ApiCall.createHandler(call -> {
            call.getResponse().putHeader("Ltq-Time", Long.toString(System.currentTimeMillis()));
            return sendOk(call);
        }));
        router.get("/readyz").handler(ApiCall.createHandler(call -> {
            readiness.requireReady();
            return sendOk(call);
        }));
        router.get("/metrics").handler(ApiCall.createHandler(this::sendMetrics));
    }

    private static Future<Void> sendOk(ApiCall call) {
        return call.getResponse()
                .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain")
                .end("ok\n");
    }

    private Future<Void> sendMetrics(ApiCall call) {
        return call.getContext()
                .executeBlocking(registry::scrape, false)
                .compose(text -> call.getResponse()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
                        .end(text));
    }
}
