package io.ltq.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.LtqException;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ApiCallTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @Test
    void yieldsEventLoopWhileSourceAddsNoBytes() {
        Router router = Router.router(vertx);
        router.route().handler(ApiCall.createHandler(call -> {
            AtomicBoolean hasYielded = new AtomicBoolean();
            AtomicInteger partCount = new AtomicInteger();
            call.getContext().runOnContext(unused -> hasYielded.set(true));
            return new ResponsePump(call, chunk -> {
                        if (partCount.incrementAndGet() < 10_000) {
                            return ResponsePump.Availability.MORE_AVAILABLE;
                        }
                        chunk.appendString(hasYielded.toString());
                        return ResponsePump.Availability.ENDED;
                    })
                    .sendBody("text/plain");
        }));
        int port = vertx.createHttpServer()
                .requestHandler(router)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();

        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port))
                .version(HttpClient.Version.HTTP_1_1)
                .build();

        assertThat(HttpClient.newHttpClient()
                        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .thenApply(HttpResponse::body))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo("true");
    }

    @Test
    void treatsDisconnectDuringAuthenticationAsClientError() throws IOException {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Router router = Router.router(vertx);
        router.route().handler(ApiCall.createHandler(call -> {
            Promise<Void> authentication = Promise.promise();
            call.getRequest().end().onComplete(unused -> vertx.runOnContext(authentication::complete));
            return authentication.future().compose(unused -> call.receiveBody()).onFailure(failure::complete);
        }));
        int port = vertx.createHttpServer()
                .requestHandler(router)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();

        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n{}".getBytes(US_ASCII));
        }

        assertThat(failure).succeedsWithin(Duration.ofSeconds(30)).isInstanceOf(LtqException.class);
    }
}
