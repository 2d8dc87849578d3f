package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.ltq.api.Json;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Serializes and signs DPoP proofs. It draws random bytes for many proof ids at once. Confined to one thread. */
final class ProofEncoder {
    /** 96 bits, as RFC 9449, section 4.2, recommends. */
    private static final int ID_BYTES = 12;

    private static final int ID_CHARACTERS = ID_BYTES / 3 * 4;
    private static final int IDS_PER_DRAW = 256;
    private static final Base64.Encoder BASE64_URL = Base64.getUrlEncoder().withoutPadding();

    private final SecureRandom random = new SecureRandom();
    private final StringBuilder claims = new StringBuilder();
    private String unusedIds = "";
    private int idIndex;

    /** Returns the {@code htu} claim of a proof that this class has encoded. */
    static String decodeUrl(String proof) {
        record Claims(String htu) {}
        return Json.decodeValue(Base64.getUrlDecoder().decode(proof.split("\\.", 3)[1]), Claims.class)
                .htu();
    }

    /** All arguments consist of ASCII characters. */
    String encodeProof(ProofKey key, String method, String url, @Nullable String tokenHash, @Nullable String nonce) {
        claims.setLength(0);
        appendId(claims.append("{\"jti\":\""));
        claims.append("\",\"iat\":").append(System.currentTimeMillis() / 1000);
        claims.append(",\"htm\":\"").append(method);
        JsonStringEncoder.getInstance().quoteAsString(url, claims.append("\",\"htu\":\""));
        if (tokenHash != null) {
            claims.append("\",\"ath\":\"").append(tokenHash);
        }
        if (nonce != null) {
            JsonStringEncoder.getInstance().quoteAsString(nonce, claims.append("\",\"nonce\":\""));
        }
        byte[] signingInput = appendPart(
                key.getEncodedHeader(), claims.append("\"}").toString().getBytes(ISO_8859_1));
        return new String(appendPart(signingInput, key.signBytes(signingInput)), ISO_8859_1);
    }

    private static byte[] appendPart(byte[] prefix, byte[] part) {
        byte[] encoded = BASE64_URL.encode(part);
        byte[] joined = Arrays.copyOf(prefix, prefix.length + 1 + encoded.length);
        joined[prefix.length] = '.';
        System.arraycopy(encoded, 0, joined, prefix.length + 1, encoded.length);
        return joined;
    }

    private void appendId(StringBuilder output) {
        if (idIndex == unusedIds.length()) {
            byte[] randomBytes = new byte[IDS_PER_DRAW * ID_BYTES];
            random.nextBytes(randomBytes);
            unusedIds = BASE64_URL.encodeToString(randomBytes);
            idIndex = 0;
        }
        idIndex += ID_CHARACTERS;
        output.append(unusedIds, idIndex - ID_CHARACTERS, idIndex);
    }
}
