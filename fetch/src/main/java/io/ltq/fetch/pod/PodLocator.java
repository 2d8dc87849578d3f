package io.ltq.fetch.pod;

import static java.util.Objects.requireNonNull;

import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A compiled {@link FetchPolicy}: maps every spelling of a URL to the same pod, shard and rules. Immutable. */
public final class PodLocator {
    /** The lower half of the shards is divided among the named origins, and all other pods share the upper half. */
    private static final int HALF_SHARD_COUNT = SendAuthority.SHARD_COUNT / 2;

    private record NamedOrigin(int index, OriginRules rules, List<UrlPattern> patterns) {}

    /** The pod that a thread located last. Links come in runs of one pod, which then share one lookup and one location. */
    private static final class RecentPod {
        @Nullable
        PodLocator locator;
        /** In normal form, with a trailing slash. */
        String root = "";

        @Nullable
        PodLocation location;

        boolean contains(PodLocator currentLocator, String url) {
            return currentLocator.equals(locator) && url.startsWith(root);
        }
    }

    private static final ThreadLocal<RecentPod> RECENT_POD = ThreadLocal.withInitial(RecentPod::new);

    private final FetchPolicy policy;
    private final OriginSet allowedOrigins;
    private final OriginSet bearerOrigins;
    private final OriginSet uniformOrigins;
    private final OriginSet http2Origins;
    private final Map<String, NamedOrigin> namedOrigins = new HashMap<>();
    private final List<UrlPattern> wildcardHostPatterns;

    private PodLocator(FetchPolicy policy) {
        this.policy = policy;
        allowedOrigins = new OriginSet(policy.allowedOrigins(), "--allow-origin");
        bearerOrigins = new OriginSet(policy.bearerOrigins(), "--bearer-origin");
        uniformOrigins = new OriginSet(policy.uniformOrigins(), "--uniform-origin");
        http2Origins = new OriginSet(policy.http2Origins(), "--http2-origin");
        // Of two patterns that match, the one with more path segments applies, whatever their order in the policy.
        List<UrlPattern> patterns = policy.podPatterns().stream()
                .map(text -> UrlPattern.parse(text, "--pod-pattern"))
                .sorted(Comparator.comparingInt(pattern -> -pattern.getDepth()))
                .toList();
        wildcardHostPatterns =
                patterns.stream().filter(UrlPattern::hasHostWildcard).toList();
        // Only the paths of a named origin's patterns are matched. Sharing equal ones saves cache misses.
        Map<List<String>, List<UrlPattern>> patternsByPaths = new HashMap<>();
        for (UrlPattern pattern : patterns) {
            String origin = pattern.getOrigin();
            if (!pattern.hasHostWildcard() && !namedOrigins.containsKey(origin)) {
                List<UrlPattern> applicable = patterns.stream()
                        .filter(other -> other.matchesOrigin(origin))
                        .toList();
                List<UrlPattern> shared = patternsByPaths.computeIfAbsent(
                        applicable.stream().map(UrlPattern::getPath).toList(), unused -> applicable);
                namedOrigins.put(origin, new NamedOrigin(namedOrigins.size(), createRules(origin, true), shared));
            }
        }
    }

    /**
     * Compiles {@code policy}.
     *
     * @throws IllegalArgumentException with the option and the value, if a pattern or origin is invalid
     */
    public static PodLocator of(FetchPolicy policy) {
        return new PodLocator(policy);
    }

    public FetchPolicy getPolicy() {
        return policy;
    }

    /** Returns the number of origins that pod patterns name without a wildcard. */
    public int getNamedOriginCount() {
        return namedOrigins.size();
    }

    /** Returns the shard of {@code iri}; 0 if it is malformed, which any owner reports without a request. */
    public int getShard(String iri) {
        RecentPod recent = RECENT_POD.get();
        if (recent.contains(this, iri) && UrlNormalizer.isNormalPath(iri, recent.root.length() - 1)) {
            return requireNonNull(recent.location).shard();
        }
        DocumentUrl url = DocumentUrl.parse(iri);
        return url == null ? 0 : locatePod(url).shard();
    }

    public PodLocation locatePod(DocumentUrl url) {
        RecentPod recent = RECENT_POD.get();
        if (recent.contains(this, url.text())) {
            return requireNonNull(recent.location);
        }
        String origin = url.getOrigin();
        NamedOrigin named = namedOrigins.get(origin);
        OriginRules rules = named == null ? createRules(origin, false) : named.rules();
        int originIndex = named == null ? -1 : named.index();
        String identityForm = toIdentityForm(url);
        List<UrlPattern> patterns = named == null ? wildcardHostPatterns : named.patterns();
        for (UrlPattern pattern : patterns) {
            int end = pattern.matchPath(identityForm, url.pathStart());
            if (end >= 0 && (named != null || pattern.matchesOrigin(origin))) {
                String podKey = identityForm.substring(0, end).toLowerCase(Locale.ROOT);
                PodLocation location =
                        new PodLocation(podKey, computeShard(podKey, originIndex), rules, true, originIndex);
                // No pattern may take a part of the pod for another, and the root must be spelled as its identity.
                if (pattern.getDepth() == patterns.get(0).getDepth()
                        && end < identityForm.length()
                        && url.text().regionMatches(0, identityForm, 0, end + 1)) {
                    recent.locator = this;
                    recent.root = url.text().substring(0, end + 1);
                    recent.location = location;
                }
                return location;
            }
        }
        return new PodLocation(origin, computeShard(origin, -1), rules, false, originIndex);
    }

    /** An origin's shards are adjacent, so that a range of shards has few origins. All nodes must compute the same. */
    private int computeShard(String podKey, int originIndex) {
        int hash = HashCommon.murmurHash3(podKey.hashCode()) & (HALF_SHARD_COUNT - 1);
        return originIndex < 0
                ? HALF_SHARD_COUNT + hash
                : (int) (((long) originIndex * HALF_SHARD_COUNT + hash) / namedOrigins.size());
    }

    /** Returns the rules for {@code origin}, a value of {@link DocumentUrl#getOrigin}. */
    public OriginRules getRules(String origin) {
        return createRules(origin, namedOrigins.containsKey(origin));
    }

    private OriginRules createRules(String origin, boolean named) {
        boolean allowed = allowedOrigins.contains(origin);
        boolean blocked = !allowed && (policy.allowedOriginsOnly() || !origin.startsWith("https:"));
        return new OriginRules(
                origin,
                blocked,
                allowed,
                bearerOrigins.contains(origin),
                uniformOrigins.contains(origin),
                http2Origins.contains(origin),
                named);
    }

    /** Returns {@code url} without its query and with the path that {@link PathIdentity} gives it. */
    public static String toIdentityForm(DocumentUrl url) {
        String text = url.getTextWithoutQuery();
        return PathIdentity.isPlain(text, url.pathStart())
                ? text
                : url.getOrigin() + PathIdentity.toIdentityPath(text.substring(url.pathStart()));
    }
}
