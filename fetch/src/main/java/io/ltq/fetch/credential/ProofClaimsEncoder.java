package io.ltq.fetch.credential;

import com.fasterxml.jackson.core.JsonGenerator;
import io.ltq.api.Json;
import io.ltq.fetch.pod.DocumentUrl;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Encodes the claims of DPoP proofs. It draws random bytes for many proof ids at once. Confined to one thread. */
final class ProofClaimsEncoder {
    private static final int ID_BYTES = 16;
    private static final int IDS_PER_DRAW = 128;

    private final SecureRandom random = new SecureRandom();
    private final byte[] randomBytes = new byte[IDS_PER_DRAW * ID_BYTES];
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private int randomIndex = randomBytes.length;

    byte[] encodeClaims(String method, DocumentUrl url, @Nullable String tokenHash, @Nullable String nonce)
            throws IOException {
        output.reset();
        try (JsonGenerator json = Json.MAPPER.getFactory().createGenerator(output)) {
            json.writeStartObject();
            json.writeStringField("jti", createId());
            json.writeStringField("htm", method);
            json.writeStringField("htu", url.getTextWithoutQuery());
            json.writeNumberField("iat", Instant.now().getEpochSecond());
            if (tokenHash != null) {
                json.writeStringField("ath", tokenHash);
            }
            if (nonce != null) {
                json.writeStringField("nonce", nonce);
            }
            json.writeEndObject();
        }
        return output.toByteArray();
    }

    private String createId() {
        if (randomIndex == randomBytes.length) {
            random.nextBytes(randomBytes);
            randomIndex = 0;
        }
        randomIndex += ID_BYTES;
        return HexFormat.of().formatHex(randomBytes, randomIndex - ID_BYTES, randomIndex);
    }
}
