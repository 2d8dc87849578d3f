package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslClosedEngineException;
import org.junit.jupiter.api.Test;

class NetworkErrorsTest {
    @Test
    void describesWriteAfterCloseNotifyAsCloseByServer() {
        assertThat(NetworkErrors.describeError(new SslClosedEngineException("SSLEngine closed already")))
                .isEqualTo(Connection.CLOSED_BY_SERVER);
    }
}
