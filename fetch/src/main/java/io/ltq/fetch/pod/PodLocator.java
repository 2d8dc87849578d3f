package io.ltq.fetch.pod;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import io.netty.util.AsciiString;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled {@link FetchPolicy}: maps every spelling of a URL to the same pod, shard and rules. Immutable. */
public final class PodLocator {
    /** The lower half of the shards is divided among the named origins and providers, and all other pods share the upper half. */
    private static final int HALF_SHARD_COUNT = SendAuthority.SHARD_COUNT / 2;

    /** Of two patterns that match, the one with more path segments applies, whatever their order in the policy. */
    private static final Comparator<UrlPattern> DEEPEST_FIRST = Comparator.comparingInt(pattern -> -pattern.getDepth());

    private record NamedOrigin(int index, long hash, OriginRules rules, List<UrlPattern> patterns) {}

    /**
     * The hosts of a pod pattern such as {@code https://*.pods.example/}.
     *
     * @param rules and {@code patterns} are those of the pattern's origin itself
     * @param homogeneous whether they apply to all hosts, so that no URL is matched against the policy's lists
     */
    private record Provider(int index, OriginRules rules, List<UrlPattern> patterns, boolean homogeneous) {}

    private final FetchPolicy policy;
    private final OriginSet allowedOrigins;
    private final OriginSet bearerOrigins;
    private final OriginSet uniformOrigins;
    private final OriginSet http2Origins;

    /** The key is any URL of the origin. */
    private final Map<DocumentUrl, NamedOrigin> namedOrigins =
            new Object2ObjectOpenCustomHashMap<>(new OriginEquivalence());

    /** The key is a pattern's origin or any URL that it matches. */
    private final Map<String, Provider> providers = new Object2ObjectOpenCustomHashMap<>(new DomainEquivalence());

    private final WildcardIndex wildcardHostPatterns;
    private final int maxPatternDepth;

    private PodLocator(FetchPolicy policy) {
        this.policy = policy;
        allowedOrigins = new OriginSet(policy.allowedOrigins(), "--allow-origin");
        bearerOrigins = new OriginSet(policy.bearerOrigins(), "--bearer-origin");
        uniformOrigins = new OriginSet(policy.uniformOrigins(), "--uniform-origin");
        http2Origins = new OriginSet(policy.http2Origins(), "--http2-origin");
        List<UrlPattern> patterns = policy.podPatterns().stream()
                .map(text -> UrlPattern.parse(text, "--pod-pattern"))
                .sorted(DEEPEST_FIRST)
                .toList();
        maxPatternDepth = patterns.isEmpty() ? 0 : patterns.get(0).getDepth();
        wildcardHostPatterns = new WildcardIndex(
                patterns.stream().filter(UrlPattern::hasHostWildcard).toList());
        // Only the paths of a named origin's patterns are matched. Sharing equal ones saves cache misses.
        Map<List<String>, List<UrlPattern>> patternsByPaths = new HashMap<>();
        Map<String, List<UrlPattern>> patternsByOrigin =
                patterns.stream().collect(Collectors.groupingBy(UrlPattern::getOrigin));
        for (UrlPattern pattern : patterns) {
            String origin = pattern.getOrigin();
            DocumentUrl key = OriginEquivalence.toKey(origin);
            if (!pattern.hasHostWildcard() && !namedOrigins.containsKey(key)) {
                List<UrlPattern> applicable = Stream.concat(
                                requireNonNull(patternsByOrigin.get(origin)).stream(),
                                wildcardHostPatterns.findMatches(origin).stream())
                        .sorted(DEEPEST_FIRST)
                        .toList();
                List<UrlPattern> shared = patternsByPaths.computeIfAbsent(
                        applicable.stream().map(UrlPattern::getPath).toList(), unused -> applicable);
                namedOrigins.put(
                        key,
                        new NamedOrigin(
                                namedOrigins.size(),
                                KeyedHash.hashOrigin(key.bytes(), key.pathStart()),
                                createRules(origin, true, null),
                                shared));
            }
        }
        addProviders(patterns);
    }

    private void addProviders(List<UrlPattern> patterns) {
        List<String> wildcardOrigins = patterns.stream()
                .filter(UrlPattern::hasHostWildcard)
                .map(UrlPattern::getOrigin)
                .toList();
        // These entries match only some hosts of a domain. One with a wildcard in its domain may concern any provider.
        Set<String> partialEntries = Stream.concat(
                        wildcardOrigins.stream(),
                        Stream.of(allowedOrigins, bearerOrigins, uniformOrigins, http2Origins)
                                .flatMap(OriginSet::streamOrigins))
                .filter(origin -> !DomainEquivalence.hasWildcardLabel(origin)
                        && !namedOrigins.containsKey(OriginEquivalence.toKey(origin)))
                .collect(Collectors.toCollection(() -> new ObjectOpenCustomHashSet<>(new DomainEquivalence())));
        boolean hasLiteralDomains = partialEntries.stream().allMatch(PodLocator::hasLiteralDomain);
        for (String origin : wildcardOrigins) {
            if (DomainEquivalence.hasWildcardLabel(origin)
                    && hasLiteralDomain(origin)
                    && !providers.containsKey(origin)) {
                providers.put(
                        origin,
                        new Provider(
                                getNamedOriginCount(),
                                createRules(origin, false, origin),
                                findWildcardPatterns(origin),
                                hasLiteralDomains && !partialEntries.contains(origin)));
            }
        }
    }

    private static boolean hasLiteralDomain(String origin) {
        return !DomainEquivalence.getDomain(origin).contains("*");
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

    /** Returns the number of origins that pod patterns name without a wildcard, plus that of the providers. */
    public int getNamedOriginCount() {
        return namedOrigins.size() + providers.size();
    }

    /** Returns the shard of {@code iri}; 0 if it is malformed, which any owner reports without a request. */
    public int getShard(String iri) {
        return getShard(iri.getBytes(UTF_8));
    }

    /** As {@link #getShard(String)} for an IRI in UTF-8. */
    public int getShard(byte[] iri) {
        DocumentUrl url = DocumentUrl.parse(iri);
        if (url == null) {
            return 0;
        }
        // Executors call this for every URL, so the usual case creates no pod key.
        NamedOrigin named = namedOrigins.get(url);
        int keyEnd =
                named != null && hasPlainPod(url) ? findKeyEnd(url.bytes(), url.pathStart(), named.patterns()) : -1;
        if (named == null || keyEnd < 0) {
            return locatePod(url).shard();
        }
        return computeShard(named.rules().origin(), url.bytes(), keyEnd, named.index());
    }

    public PodLocation locatePod(DocumentUrl url) {
        NamedOrigin named = namedOrigins.get(url);
        String origin = named == null ? url.getOrigin() : named.rules().origin();
        Provider provider = named == null ? providers.get(origin) : null;
        OriginRules rules = named == null ? getUnnamedRules(origin, provider) : named.rules();
        int originIndex = named != null ? named.index() : provider != null ? provider.index() : -1;
        // The identity form may have letters beyond ASCII.
        byte[] text = hasPlainPod(url)
                ? url.bytes()
                : toIdentityForm(url).toLowerCase(Locale.ROOT).getBytes(UTF_8);
        int keyEnd = findKeyEnd(
                text, url.pathStart(), named == null ? getUnnamedPatterns(origin, provider) : named.patterns());
        long originHash = named == null ? KeyedHash.hashOrigin(text, url.pathStart()) : named.hash();
        boolean matchedPattern = keyEnd >= 0;
        keyEnd = matchedPattern ? keyEnd : origin.length();

        return new PodLocation(
                text,
                keyEnd,
                PodLocation.hashKey(originHash, text, origin.length(), keyEnd),
                computeShard(origin, text, keyEnd, matchedPattern ? originIndex : -1),
                rules,
                matchedPattern,
                originIndex);
    }

    /** Only the part of the path that a pattern matches must be in identity form, and nearly always is. */
    private boolean hasPlainPod(DocumentUrl url) {
        return PathIdentity.isPlain(url, maxPatternDepth);
    }

    /** Returns the end index in {@code text} of the first pattern that matches, or -1. */
    private static int findKeyEnd(byte[] text, int pathStart, List<UrlPattern> patterns) {
        for (int index = 0; index < patterns.size(); index++) {
            int end = patterns.get(index).matchPath(text, pathStart);
            if (end >= 0) {
                return end;
            }
        }
        return -1;
    }

    private List<UrlPattern> getUnnamedPatterns(String origin, @Nullable Provider provider) {
        return provider != null && provider.homogeneous() ? provider.patterns() : findWildcardPatterns(origin);
    }

    private List<UrlPattern> findWildcardPatterns(String origin) {
        List<UrlPattern> patterns = wildcardHostPatterns.findMatches(origin);
        patterns.sort(DEEPEST_FIRST);
        return patterns;
    }

    /** An origin's shards are adjacent, so that a range of shards has few origins. All nodes must compute the same. */
    private int computeShard(String origin, byte[] text, int keyLength, int originIndex) {
        int podKeyHash = origin.hashCode();
        for (int index = origin.length(); index < keyLength; index++) {
            podKeyHash = 31 * podKeyHash + AsciiString.toLowerCase((char) text[index]);
        }
        int hash = HashCommon.murmurHash3(podKeyHash) & (HALF_SHARD_COUNT - 1);
        return originIndex < 0
                ? HALF_SHARD_COUNT + hash
                : (int) (((long) originIndex * HALF_SHARD_COUNT + hash) / getNamedOriginCount());
    }

    /** Returns the rules for {@code origin}, a value of {@link DocumentUrl#getOrigin}. */
    public OriginRules getRules(String origin) {
        NamedOrigin named = namedOrigins.get(OriginEquivalence.toKey(origin));
        return named == null ? getUnnamedRules(origin, providers.get(origin)) : named.rules();
    }

    private OriginRules getUnnamedRules(String origin, @Nullable Provider provider) {
        return provider != null && provider.homogeneous()
                ? provider.rules().withOrigin(origin)
                : createRules(
                        origin,
                        false,
                        provider == null ? null : provider.rules().origin());
    }

    private OriginRules createRules(String origin, boolean named, @Nullable String provider) {
        boolean allowed = allowedOrigins.contains(origin);
        boolean blocked = !allowed && (policy.allowedOriginsOnly() || !origin.startsWith("https:"));
        return new OriginRules(
                origin,
                blocked,
                allowed,
                bearerOrigins.contains(origin),
                uniformOrigins.contains(origin),
                http2Origins.contains(origin),
                named,
                provider);
    }

    /** Returns {@code url} without its query and with the path that {@link PathIdentity} gives it. */
    public static String toIdentityForm(DocumentUrl url) {
        String text = url.getTextWithoutQuery();
        return PathIdentity.isPlain(new DocumentUrl(text, url.pathStart()), Integer.MAX_VALUE)
                ? text
                : url.getOrigin() + PathIdentity.toIdentityPath(text.substring(url.pathStart()));
    }
}
