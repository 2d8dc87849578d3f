package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class Http1FallbackTest extends LoopbackFixture {
    @Test
    void repeatsOnlyTheResetRequestOverHttp1() {
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (isHttp2(call) && call.path().endsWith("legacy")) {
                requireHttp1(call);
            } else {
                call.sendTurtle();
            }
        });
        server.alsoAcceptsHttp1 = true;

        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/a/legacy"))).isEqualTo(TestServer.TURTLE);
        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/a/doc"))).isEqualTo(TestServer.TURTLE);
        assertThat(server.calls).extracting(Http1FallbackTest::isHttp2).containsExactly(true, false, true);
    }

    @Test
    void returnsToHttp2IfServerHasNoHttp1() {
        AtomicBoolean wasReset = new AtomicBoolean();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (wasReset.getAndSet(true)) {
                call.sendTurtle();
            } else {
                requireHttp1(call);
            }
        });

        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/a/doc"))).isEqualTo(TestServer.TURTLE);
    }

    @Test
    void failsIfNeitherProtocolServesTheDocument() {
        TestServer server = startServer(Protocol.HTTP_2, Http1FallbackTest::requireHttp1);

        assertMissed(fetchDocument(server.getOrigin() + "/a/doc"), Reason.UNREACHABLE, "HTTP/1.1");
    }

    private static void requireHttp1(Call call) {
        call.context().writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.HTTP_1_1_REQUIRED));
    }

    private static boolean isHttp2(Call call) {
        return call.context().channel() instanceof Http2StreamChannel;
    }
}
