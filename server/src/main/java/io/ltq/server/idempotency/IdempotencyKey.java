package io.ltq.server.idempotency;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One owner's key. Only its digest is kept, since an anonymous key gives access to its query. */
public record IdempotencyKey(UUID digest) {
    public static final String HEADER = "Idempotency-Key";

    /** With {@code true}, the client has not sent the key before. A wrong value costs requests to pods, and nothing else. */
    public static final String FIRST_ATTEMPT_HEADER = "Ltq-First-Attempt";

    /** The IETF draft makes the value a quoted string, and most clients send it bare. */
    private static final Pattern SYNTAX = Pattern.compile("(\"?)([ !#-~]{1,255})\\1");

    /** 128 bits in base64. */
    private static final int MIN_ANONYMOUS_LENGTH = 22;

    /**
     * Parses the values of {@link #HEADER}, or throws {@code invalid_request}.
     *
     * @param owner null if anyone who knows the query's id may read it
     */
    public static IdempotencyKey parseKey(List<String> values, @Nullable String owner) {
        Matcher matcher = SYNTAX.matcher(values.size() == 1 ? values.get(0) : "");
        if (!matcher.matches()) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    HEADER + " must occur once, with 1 to 255 printable ASCII characters other than quotes");
        }
        String key = matcher.group(2);
        if (owner == null && key.length() < MIN_ANONYMOUS_LENGTH) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "whoever guesses the " + HEADER
                            + " of an anonymous query can read it; send 128 random bits in at least "
                            + MIN_ANONYMOUS_LENGTH + " characters");
        }
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256()
                .hashString(key + "\n" + Objects.requireNonNullElse(owner, ""), UTF_8)
                .asBytes());
        return new IdempotencyKey(new UUID(hash.getLong(), hash.getLong()));
    }
}
