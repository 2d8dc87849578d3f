package io.ltq.fetch.cache;

import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.ResponseHead.Field;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a response's header fields permit.
 *
 * @param fields the fields from which the other components are derived
 * @param lifetimeSeconds for how long after its request was sent the response is fresh
 * @param storable whether it may be kept after the requests that wait for it are served
 * @param shareable whether, as an anonymous 200, it may stand in for a request with a credential
 * @param declaredPublic whether the server says that anyone may read the document
 */
public record CacheDirectives(
        Fields fields, int lifetimeSeconds, boolean storable, boolean shareable, boolean declaredPublic) {
    private static final Pattern PUBLIC_READ = Pattern.compile(
            "(?:^|,)\\s*+public\\s*+=\\s*+\"[\\w\\s]{0,64}?\\bread\\b[\\w\\s]*+\"", Pattern.CASE_INSENSITIVE);

    /** The fields that determine the directives. Servers send few distinct combinations, so it serves as a memo key. */
    record Fields(
            @Nullable CharSequence cacheControl,
            @Nullable CharSequence vary,
            @Nullable CharSequence wacAllow,
            int ageSeconds) {
        static Fields of(ResponseHead head) {
            return new Fields(
                    head.getRawField(Field.CACHE_CONTROL),
                    head.getRawField(Field.VARY),
                    head.getRawField(Field.WAC_ALLOW),
                    Math.max(0, head.getNumber(Field.AGE)));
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

    static CacheDirectives parse(Fields fields) {
        Map<String, Integer> control = parseList(fields.cacheControl());
        Map<String, Integer> vary = parseList(fields.vary());
        boolean publicRead = fields.wacAllow() != null
                && PUBLIC_READ.matcher(fields.wacAllow()).find();
        boolean storable = !control.containsKey("no-store") && !vary.containsKey("*");
        boolean shareable =
                storable && !control.containsKey("private") && (publicRead || !vary.containsKey("authorization"));
        int maxAge = control.getOrDefault("max-age", control.getOrDefault("s-maxage", 0));
        int lifetime = Math.max(0, Math.min(maxAge, control.getOrDefault("s-maxage", maxAge))) - fields.ageSeconds();
        return new CacheDirectives(
                fields,
                storable && !control.containsKey("no-cache") ? Math.max(0, lifetime) : 0,
                storable,
                shareable,
                publicRead || control.containsKey("public"));
    }

    /** Maps each name in a comma-separated list to its least numeric argument, or to -1. */
    private static Map<String, Integer> parseList(@Nullable CharSequence value) {
        Map<String, Integer> arguments = new HashMap<>();
        for (String element :
                Objects.toString(value, "").toLowerCase(Locale.ROOT).split(",", -1)) {
            String[] parts = element.split("=", 2);
            int argument = parts.length == 2
                    ? ResponseHead.parseNumber(parts[1].replace("\"", "").strip())
                    : -1;
            arguments.merge(parts[0].strip(), argument, Math::min);
        }
        return arguments;
    }
}
