package io.ltq.fetch.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.ResponseHead.Field;
import io.ltq.fetch.pod.OriginRules;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a response's header fields permit.
 *
 * @param fields the fields from which the other components are derived
 * @param lifetimeSeconds for how long after its request was sent the response is fresh; its Age is subtracted
 * @param storable whether it may be kept after the requests that wait for it are served
 * @param sharing where, as an anonymous 200, it may stand in for a request with a credential
 * @param declaredPublic whether the server says that anyone may read the document
 */
public record CacheDirectives(
        Fields fields, int lifetimeSeconds, boolean storable, Sharing sharing, boolean declaredPublic) {

    /** That anyone may read a document does not imply that everyone gets the same triples. */
    public enum Sharing {
        NEVER,
        AT_UNIFORM_ORIGIN,
        /** HTTP allows it. */
        ALWAYS
    }

    private static final Pattern PUBLIC_READ = Pattern.compile(
            "(?:^|,)\\s*+public\\s*+=\\s*+\"[\\w\\s]{0,64}?\\bread\\b[\\w\\s]*+\"", Pattern.CASE_INSENSITIVE);

    /** A quoted comma separates nothing. */
    private static final Pattern LIST_ELEMENT = Pattern.compile("(?:\"(?:[^\"\\\\]|\\\\.)*+\"?|[^,])++");

    /** The fields that determine the directives. Servers send few distinct combinations, so it serves as a memo key. */
    record Fields(
            @Nullable CharSequence cacheControl,
            @Nullable CharSequence vary,
            @Nullable CharSequence wacAllow,
            int ageSeconds) {
        /** The age is that of Age or, for a response that may have a lifetime, by which Date precedes {@code sentAtMillis}. */
        static Fields of(ResponseHead head, long sentAtMillis) {
            Instant date = head.getField(Field.CACHE_CONTROL) == null ? null : head.getTime(Field.DATE);
            long apparentAgeSeconds = date == null ? 0 : MILLISECONDS.toSeconds(sentAtMillis) - date.getEpochSecond();
            return new Fields(
                    head.getField(Field.CACHE_CONTROL), head.getField(Field.VARY), head.getField(Field.WAC_ALLOW), (int)
                            Math.max(
                                    parseAge(head.getField(Field.AGE)),
                                    Math.min(apparentAgeSeconds, Integer.MAX_VALUE)));
        }

        /** Of several values, as a chain of caches may send, the first counts (RFC 9111, section 5.1). */
        private static int parseAge(@Nullable String value) {
            return value == null ? 0 : Math.max(0, ResponseHead.parseNumber(value.split(",", 2)[0].strip()));
        }

        /** Returns these stored fields as updated by those of a 304 response (RFC 9111, section 3.2). */
        Fields mergeWith(Fields update) {
            return new Fields(
                    update.cacheControl == null ? cacheControl : update.cacheControl,
                    update.vary == null ? vary : update.vary,
                    update.wacAllow == null ? wacAllow : update.wacAllow,
                    update.ageSeconds);
        }

        int getValueBytes() {
            return getLength(cacheControl) + getLength(vary) + getLength(wacAllow);
        }

        private static int getLength(@Nullable CharSequence value) {
            return value == null ? 0 : value.length();
        }
    }

    /** Returns whether an anonymous 200 from an origin with {@code rules} may stand in for a request with a credential. */
    public boolean isShareable(OriginRules rules) {
        return sharing == Sharing.ALWAYS || (sharing == Sharing.AT_UNIFORM_ORIGIN && rules.uniform());
    }

    /** Returns these directives for a document that is the same for every reader unless its fields say otherwise. */
    CacheDirectives assumeUniform() {
        return sharing == Sharing.AT_UNIFORM_ORIGIN
                ? new CacheDirectives(fields, lifetimeSeconds, storable, Sharing.ALWAYS, declaredPublic)
                : this;
    }

    static CacheDirectives parse(Fields fields) {
        Map<String, Integer> control = parseList(fields.cacheControl());
        Map<String, Integer> vary = parseList(fields.vary());
        boolean publicRead = fields.wacAllow() != null
                && PUBLIC_READ.matcher(fields.wacAllow()).find();
        boolean storable = !control.containsKey("no-store") && !vary.containsKey("*");
        boolean reusable = storable && !control.containsKey("no-cache");
        if (control.containsKey("private")) {
            // It applies only to shared caches, which may not store this response.
            control.remove("s-maxage");
        }
        int maxAge = control.getOrDefault("max-age", control.getOrDefault("s-maxage", 0));
        int lifetime = Math.max(0, Math.min(maxAge, control.getOrDefault("s-maxage", maxAge))) - fields.ageSeconds();
        boolean variesByCredential = vary.containsKey("authorization") || vary.containsKey("dpop");
        Sharing sharing;
        if (!storable || control.containsKey("private") || (variesByCredential && !publicRead)) {
            sharing = Sharing.NEVER;
        } else if (reusable && !variesByCredential && (lifetime > 0 || control.containsKey("public"))) {
            sharing = Sharing.ALWAYS;
        } else {
            sharing = Sharing.AT_UNIFORM_ORIGIN;
        }
        return new CacheDirectives(
                fields,
                reusable ? Math.max(0, lifetime) : 0,
                storable,
                sharing,
                publicRead || control.containsKey("public"));
    }

    /** Maps each name in a comma-separated list to its least numeric argument, or to -1. */
    private static Map<String, Integer> parseList(@Nullable CharSequence value) {
        Map<String, Integer> arguments = new HashMap<>();
        Matcher elements = LIST_ELEMENT.matcher(Objects.toString(value, "").toLowerCase(Locale.ROOT));
        while (elements.find()) {
            String[] parts = elements.group().split("=", 2);
            int argument = parts.length == 2
                    ? ResponseHead.parseNumber(parts[1].replace("\"", "").strip())
                    : -1;
            arguments.merge(parts[0].strip(), argument, Math::min);
        }
        return arguments;
    }
}
