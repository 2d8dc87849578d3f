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
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ApiCallTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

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
