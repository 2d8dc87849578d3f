package io.ltq.fetch.pod;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PodLocatorTest {
    private final PodLocator locator = PodLocator.of(new FetchPolicy(
            List.of(
                    "https://pods.test/*/",
                    "HTTPS://pods.test:443/teams/*",
                    "https://*.sub.test/",
                    "https://bücher.test/~*/"),
            List.of("http://127.*.*.*:9001", "http://[::1]:9001/"),
            List.of("https://*.sub.test"),
            List.of(),
            false));

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void compilesOneHundredThousandNamedOrigins() {
        List<String> patterns = IntStream.range(0, 100_000)
                .mapToObj(index -> "https://pods-" + index + ".example.test/*/")
                .toList();

        PodLocator large = PodLocator.of(new FetchPolicy(patterns, List.of(), List.of(), List.of(), false));

        assertThat(large.getNamedOriginCount()).isEqualTo(100_000);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void compilesOneHundredThousandNamedAndWildcardOrigins() {
        List<String> wildcards = IntStream.range(0, 100_000)
                .mapToObj(index -> "https://*.provider-" + index + ".test")
                .toList();
        List<String> patterns = new ArrayList<>(wildcards);
        IntStream.range(0, 100_000).forEach(index -> patterns.add("https://pods.provider-" + index + ".test/users/*/"));

        PodLocator large = PodLocator.of(new FetchPolicy(patterns, wildcards, List.of(), List.of(), true));

        assertThat(large.locatePod(DocumentUrl.parse("https://pods.provider-7.test/users/a/b"))
                        .podKey())
                .isEqualTo("https://pods.provider-7.test/users/a");
        assertThat(large.getRules("https://a.provider-99999.test").blocked()).isFalse();
        assertThat(large.getRules("https://a.provider-100000.test").blocked()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "HTTP://User@Pods.Test.:80,http://pods.test/",
        "https://pods.test:0443/a/./b/../%7e%2f%zz?q=é#x,https://pods.test/a/~%2F%25zz?q=%C3%A9",
        "https://pods.test:80/a/b/..,https://pods.test:80/a/",
        "http://127.000.0.01:9001?x,http://127.0.0.1:9001/?x",
        "http://[0:0::1]/.acl,http://[::1]/.acl",
        "http://[::ffff:127.0.0.1]/,http://127.0.0.1/",
        "http://a/b,http://a/b"
    })
    void normalizesUrl(String iri, String expected) {
        assertThat(DocumentUrl.parse(iri).text()).isEqualTo(expected);
        assertThat(DocumentUrl.parse(iri)).isEqualTo(DocumentUrl.parse(expected));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "http://",
                "http:///a",
                "ftp://a.test/",
                "http://a.test:65536/",
                "http://a.test:0/",
                "http://a b/",
                "http://*.test/",
                "http://a..test/",
                "http://[x]/",
                "http://a.test/x1/..%2Falice/card.ttl",
                "http://a.test/x1%2F%2e%2E/alice/",
                "http://a.test/x1/..\\alice/",
                "http://a.test/x1/..;a=b/alice/",
                "http://a.test/x1/%252E%252E/alice/",
                "http://a.test/.%2Falice/"
            })
    void rejectsMalformedUrl(String iri) {
        assertThat(DocumentUrl.parse(iri)).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "https://pods.test/alice/posts/1,https://pods.test/alice",
        "https://PODS.test.:443/Alice,https://pods.test/alice",
        "https://pods.test/alice?/bob/,https://pods.test/alice",
        "https://pods.test/bob/%2E%2e/%61lice/,https://pods.test/alice",
        "https://pods.test//alice%2Fposts/1,https://pods.test/alice",
        "https://pods.test/alice;x=1/posts,https://pods.test/alice",
        "https://pods.test/;x/alice%5Cposts,https://pods.test/alice",
        "https://pods.test/%2561lice.%20/1,https://pods.test/alice",
        "https://pods.test/alice/a..%2F...?/..%2F,https://pods.test/alice",
        "https://pods.test/zoë/1,https://pods.test/zoë",
        "https://pods.test/zoe%CC%88/1,https://pods.test/zoë",
        "https://pods.test/teams/red/1,https://pods.test/teams/red",
        "https://pods.test/,https://pods.test",
        "https://alice.sub.test/posts/1,https://alice.sub.test",
        "https://BÜCHER.test/~alice/1,https://xn--bcher-kva.test/~alice",
        "https://weiß.test/1,https://xn--wei-7ka.test",
        "https://λόγος.my_pods-.test/1,https://xn--oxapnm1c.my_pods-.test",
        "https://other.test/alice/1,https://other.test"
    })
    void mapsEverySpellingToItsPod(String iri, String expectedKey) {
        assertThat(locator.locatePod(DocumentUrl.parse(iri)).podKey()).isEqualTo(expectedKey);
        assertThat(locator.getShard(iri))
                .isEqualTo(locator.getShard(expectedKey))
                .isEqualTo(locator.locatePod(DocumentUrl.parse(iri)).shard());
    }

    @Test
    void matchesWildcardToOneLabel() {
        assertThat(Stream.of("http://127.1.2.3:9001", "http://[::1]:9001"))
                .allMatch(origin -> locator.getRules(origin).allowed());
        assertThat(Stream.of("http://127.1.2.3:90012", "http://127.a.evil.test:9001"))
                .allMatch(origin -> locator.getRules(origin).blocked());
        assertThat(Stream.of(
                        "https://a.sub.test",
                        "https://sub.test",
                        "https://a.b.sub.test",
                        "https://a.sub.test.evil.test",
                        "https://a.sub.test:8443"))
                .filteredOn(origin -> locator.getRules(origin).acceptsBearer())
                .containsExactly("https://a.sub.test");
    }

    @Test
    void identifiesPodByEachByteOfItsNameInEitherCase() {
        Set<Long> hashes = new HashSet<>();
        int nameCount = 0;
        for (int length = 1; length <= 26; length++) {
            for (int index = 0; index < length; index++) {
                for (char character : "@az0_".toCharArray()) {
                    String name = "m".repeat(index) + character + "m".repeat(length - index - 1);
                    long hash = locator.locatePod(DocumentUrl.parse("https://pods.test/" + name + "/a"))
                            .keyHash();
                    assertThat(locator.locatePod(
                                            DocumentUrl.parse("https://pods.test/" + name.toUpperCase(Locale.ROOT)))
                                    .keyHash())
                            .isEqualTo(hash);
                    hashes.add(hash);
                    nameCount++;
                }
            }
        }
        assertThat(hashes).hasSize(nameCount);
    }

    @Test
    void givesSubdomainsOfOnePatternAdjacentShards() {
        List<PodLocation> locations = IntStream.range(0, 1000)
                .mapToObj(index -> locator.locatePod(DocumentUrl.parse("https://u" + index + ".sub.test/a")))
                .toList();

        assertThat(locations)
                .allMatch(
                        location -> "https://*.sub.test".equals(location.rules().provider()));
        assertThat(locations).allMatch(location -> location.originIndex() == 2);
        IntSummaryStatistics shards =
                locations.stream().mapToInt(PodLocation::shard).summaryStatistics();
        assertThat(shards.getMax() - shards.getMin())
                .isBetween(SendAuthority.SHARD_COUNT / 8, SendAuthority.SHARD_COUNT / 6 + 1);
        assertThat(Stream.of(
                        "https://sub.test", "https://a.b.sub.test", "https://a.sub.test:8443", "http://a.sub.test"))
                .allMatch(origin -> locator.getRules(origin).provider() == null);
    }

    @ParameterizedTest
    @CsvSource({
        "https://alice.sub.test,true,false",
        "https://a*.sub.test,true,false",
        "https://alice.*.test,true,false",
        "https://*.*.test,true,true",
        "https://*.other.test,false,false"
    })
    void appliesEntriesThatMatchOnlySomeHostsOfProvider(String entry, boolean matchesAlice, boolean matchesBob) {
        PodLocator mixed = PodLocator.of(new FetchPolicy(
                List.of("https://*.sub.test/", entry + "/*/"), List.of(), List.of(entry), List.of(), false));

        Map.of("https://alice.sub.test", matchesAlice, "https://bob.sub.test", matchesBob)
                .forEach((origin, expectedMatch) -> {
                    PodLocation location = mixed.locatePod(DocumentUrl.parse(origin + "/a/b"));
                    assertThat(location.rules()).isEqualTo(mixed.getRules(origin));
                    assertThat(location.rules().acceptsBearer()).isEqualTo(expectedMatch);
                    assertThat(location.podKey()).isEqualTo(expectedMatch ? origin + "/a" : origin);
                });
    }

    /** Pods with one hash share a limit. Short keys that differ in length and in a digit are the likeliest to collide. */
    @ParameterizedTest
    @ValueSource(strings = {"", "u", "us", "usr"})
    void givesSimilarPodsDistinctHashesThatTheirKeysHaveToo(String namePrefix) {
        PodLocator similar =
                PodLocator.of(new FetchPolicy(List.of("https://pods.test/*/"), List.of(), List.of(), List.of(), false));
        List<PodLocation> locations = IntStream.range(0, 100_000)
                .mapToObj(
                        index -> similar.locatePod(DocumentUrl.parse("https://pods.test/" + namePrefix + index + "/a")))
                .toList();

        assertThat(locations.stream().mapToLong(PodLocation::keyHash).distinct().count())
                .isEqualTo(locations.size());
        assertThat(locations).allMatch(location -> location.keyHash() == PodLocation.hashKey(location.podKey()));
    }
}
