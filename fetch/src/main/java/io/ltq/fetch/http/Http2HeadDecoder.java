package io.ltq.fetch.http;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** Makes Netty's HPACK decoder fill a {@link ResponseHead} instead of a hash table. Confined to one connection. */
final class Http2HeadDecoder extends DefaultHttp2HeadersDecoder {
    private static final int NO_STATUS = -1;

    private final Http2Headers collector = new FieldCollector();
    private @Nullable ResponseHead responseHead;

    Http2HeadDecoder() {
        super(false, PodHttpClient.MAX_HEAD_BYTES);
    }

    /** Returns the last decoded block. Its status is -1 unless it began with one, as RFC 9113, section 8.3, requires. */
    ResponseHead getHead() {
        return responseHead == null ? new ResponseHead(NO_STATUS) : responseHead;
    }

    @Override
    protected Http2Headers newHeaders() {
        responseHead = null;
        return collector;
    }

    private final class FieldCollector extends DefaultHttp2Headers {
        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
            if (responseHead == null) {
                boolean isStatus = PseudoHeaderName.STATUS.value().contentEquals(name);
                responseHead = new ResponseHead(isStatus ? ResponseHead.parseNumber(value) : NO_STATUS);
            } else {
                responseHead.addField(name, value);
            }
            return this;
        }
    }
}
