package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.Origin;
import io.ltq.fetch.pod.PodLocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the rare calls to a token issuer, each on its own connection and through the address guard. Thread-safe. */
public final class IssuerHttpClient {
    private static final int MAX_RESPONSE_BYTES = 256 * 1024;
    /** How long an issuer may take to answer. */
    public static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    public record Response(int status, HttpHeaders headers, byte[] body) {}

    private final Connector connector;
    private final Supplier<PodLocator> locatorSupplier;

    public IssuerHttpClient(Connector connector, Supplier<PodLocator> locatorSupplier) {
        this.connector = connector;
        this.locatorSupplier = locatorSupplier;
    }

    /** Sends a GET, or a POST if there is a {@code form}. Redirects are not followed. */
    public CompletableFuture<Response> sendRequest(DocumentUrl url, List<HeaderField> fields, @Nullable String form) {
        return CompletableFuture.completedFuture(locatorSupplier.get().getRules(url.getOrigin()))
                .thenComposeAsync(
                        rules -> connector
                                .applyTimeout(
                                        connector.openChannel(rules, TlsContexts.HTTP_1_ONLY, () -> {}), SILENCE_NANOS)
                                .thenCompose(channel -> exchangeMessages(channel, createRequest(url, fields, form))),
                        connector.eventLoop);
    }

    private static FullHttpRequest createRequest(DocumentUrl url, List<HeaderField> fields, @Nullable String form) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                form == null ? HttpMethod.GET : HttpMethod.POST,
                url.text().substring(url.pathStart()));
        HttpHeaders headers = request.headers()
                .set(HttpHeaderNames.HOST, Origin.parse(url.getOrigin()).authority())
                .set(HttpHeaderNames.USER_AGENT, HeaderField.USER_AGENT.getValue())
                .set(HttpHeaderNames.ACCEPT, HttpHeaderValues.APPLICATION_JSON);
        fields.forEach(field -> headers.set(field.name.text, field.getValue()));
        if (form != null) {
            headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().writeCharSequence(form, UTF_8));
        }
        return request;
    }

    private CompletableFuture<Response> exchangeMessages(Channel channel, FullHttpRequest request) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
        channel.pipeline().addLast(new SimpleChannelInboundHandler<FullHttpResponse>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
                result.complete(new Response(
                        response.status().code(), response.headers(), ByteBufUtil.getBytes(response.content())));
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                result.completeExceptionally(new ClosedChannelException());
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                result.completeExceptionally(cause);
            }
        });
        channel.writeAndFlush(request);
        return connector
                .applyTimeout(result, RESPONSE_TIMEOUT.toNanos())
                .whenComplete((response, error) -> channel.close());
    }
}
