package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.nimbusds.jose.util.Base64URL;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.Sha256;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A token and, if it is bound to a key, the signer of its proofs. Immutable. */
public final class AccessToken {
    private final HeaderField authorization;
    private final List<HeaderField> bearerFields;
    private final @Nullable ProofSigner signer;
    private final @Nullable String tokenHash;

    AccessToken(String token, @Nullable ProofSigner signer) {
        this.signer = signer;
        authorization = new HeaderField(HeaderField.Name.AUTHORIZATION, (signer == null ? "Bearer " : "DPoP ") + token);
        bearerFields = List.of(authorization);
        tokenHash = signer == null
                ? null
                : Base64URL.encode(Sha256.computeHash(token.getBytes(US_ASCII))).toString();
    }

    /** Returns the fields that authorize one GET of {@code url}. */
    public List<HeaderField> createHeaderFields(DocumentUrl url) {
        return signer == null ? bearerFields : List.of(authorization, signer.createProof("GET", url, tokenHash));
    }

    public void prefetchValue(Prefetcher prefetcher) {
        authorization.prefetchValue(prefetcher);
    }

    /** Remembers the response's DPoP nonce and returns whether the server asks to repeat the request with it. */
    public boolean acceptNonce(DocumentUrl url, ResponseHead head) {
        if (signer == null || !signer.storeNonce(url, head.getField(ResponseHead.Field.DPOP_NONCE))) {
            return false;
        }
        String challenge = head.getField(ResponseHead.Field.WWW_AUTHENTICATE);
        return challenge != null && challenge.contains(ProofSigner.NONCE_ERROR);
    }
}
