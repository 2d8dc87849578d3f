package io.ltq.fetch.pod;

import org.jspecify.annotations.Nullable;

/**
 * What the fetch policy says about one origin.
 *
 * @param origin a value of {@link DocumentUrl#getOrigin}
 * @param blocked whether the origin is refused whatever its address
 * @param allowed whether the origin is exempt from the address guard
 * @param acceptsBearer whether a bearer token may be sent to it
 * @param uniform whether its public documents are the same for every reader
 * @param http2PriorKnowledge whether a plain connection to it starts with the HTTP/2 preface
 * @param named whether a pod pattern names it without a wildcard
 * @param provider the origin of the pod pattern, such as {@code https://*.pods.example}, whose only wildcard matches the first
 *     label of this origin's host; null if there is none or the origin is {@code named}
 */
public record OriginRules(
        String origin,
        boolean blocked,
        boolean allowed,
        boolean acceptsBearer,
        boolean uniform,
        boolean http2PriorKnowledge,
        boolean named,
        @Nullable String provider) {
    /** Returns a substring that the keys of all pods of this origin, or of its provider, have. */
    public String getCommonKeyPart() {
        return provider == null ? origin : DomainEquivalence.getDomain(provider);
    }

    OriginRules withOrigin(String otherOrigin) {
        return new OriginRules(
                otherOrigin, blocked, allowed, acceptsBearer, uniform, http2PriorKnowledge, named, provider);
    }

    /** Returns the message for a request that the policy or the address guard forbids. */
    public String describeBlock() {
        return "Origin " + origin + " is blocked; list it with --allow-origin";
    }
}
