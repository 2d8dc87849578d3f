package io.ltq.fetch.http;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslClosedEngineException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Describes the errors of a connection to a query's user, who must not learn the addresses that their messages contain. */
final class NetworkErrors {
    private static final Pattern SOCKET_ERROR =
            Pattern.compile("Connection (refused|reset|timed out)|No route to host|Network is unreachable|Broken pipe");

    private NetworkErrors() {}

    static String describeError(Throwable error) {
        if (error instanceof DecoderException && error.getCause() != null) {
            return describeError(error.getCause());
        }
        if (error instanceof UnknownHostException) {
            return "The host name does not resolve";
        }
        if (error instanceof ClosedChannelException || error instanceof SslClosedEngineException) {
            return Connection.CLOSED_BY_SERVER;
        }
        if (error instanceof SSLException) {
            return error.getCause() instanceof CertificateException rejection
                    ? "The server's certificate is not accepted: " + rejection.getMessage()
                    : "TLS failed: " + String.valueOf(error.getMessage()).split(": ", 2)[0];
        }
        Matcher socketError = SOCKET_ERROR.matcher(String.valueOf(error.getMessage()));
        return socketError.find()
                ? socketError.group()
                : "The connection failed with " + error.getClass().getSimpleName();
    }
}
