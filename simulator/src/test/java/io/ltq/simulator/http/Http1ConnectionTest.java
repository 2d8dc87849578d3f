package io.ltq.simulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class Http1ConnectionTest {
    /** Keeps the written bytes in the channel's buffer, as a full socket does. */
    private static final class FlushBlocker extends ChannelOutboundHandlerAdapter {
        @Override
        public void flush(ChannelHandlerContext context) {}
    }

    @Test
    void closesIdleConnectionOnlyAfterLastResponseIsSent() throws IOException {
        EmbeddedChannel channel = new EmbeddedChannel(new FlushBlocker());
        PodEventLoop loop = new PodEventLoop(channel.eventLoop(), null, null, Map.of(), ServerSettings.DEFAULT);
        Http1Connection connection = new Http1Connection(channel, loop, 0);
        channel.pipeline().addLast(connection);
        byte[] body = "last response".getBytes(UTF_8);
        connection.writeBody(0, body, 0, body.length, true);
        connection.flushOutput();

        channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);

        assertThat(channel.isOpen()).isTrue();
        channel.pipeline().remove(FlushBlocker.class);
        channel.flush();
        ByteBuf sent = channel.readOutbound();
        assertThat(sent.toString(UTF_8)).isEqualTo("last response");
        sent.release();
        assertThat(channel.isOpen()).isFalse();
    }
}
