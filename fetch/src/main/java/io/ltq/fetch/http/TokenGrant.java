package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ltq.engine.spi.Representation;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The one request that is no GET: the POST for a {@link Representation#TOKEN_GRANT}, whose body is constant. */
public final class TokenGrant {
    public static final String FORM = "grant_type=client_credentials&scope=webid";
    public static final String CONTENT_TYPE = "application/x-www-form-urlencoded";

    static final List<HeaderField> FIELDS = List.of(
            new HeaderField(HeaderField.Name.CONTENT_TYPE, CONTENT_TYPE),
            new HeaderField(HeaderField.Name.CONTENT_LENGTH, String.valueOf(FORM.length())));

    private TokenGrant() {}

    public static boolean isRequestedBy(DocumentUrl url) {
        return url.representation() == Representation.TOKEN_GRANT;
    }

    static ByteBuf writeForm(ByteBuf output) {
        output.writeCharSequence(FORM, US_ASCII);
        return output;
    }
}
