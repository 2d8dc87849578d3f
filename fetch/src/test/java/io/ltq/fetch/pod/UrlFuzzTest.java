package io.ltq.fetch.pod;

import static io.ltq.fetch.Fuzzing.checkSeeds;
import static io.ltq.fetch.Fuzzing.pickElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.FetchPolicy;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class UrlFuzzTest {
    private static final List<String> SCHEMES = List.of("http://", "https://", "https://", "HTTPS://", "http:/", "");
    private static final List<String> AUTHORITY_PARTS = List.of(
            "a",
            "pods",
            "test",
            "A",
            ".",
            ".",
            ":",
            "@",
            "0",
            "1",
            "01",
            "127",
            "127.0.0.1",
            "256",
            ":80",
            ":443",
            ":8080",
            ":65536",
            "[::1]",
            "[",
            "]",
            "ü",
            "。",
            "-",
            "_",
            "*",
            "%41",
            "\\",
            " ",
            "xn--",
            "a".repeat(62),
            "ab.".repeat(50));
    private static final FetchPolicy POLICY = new FetchPolicy(
            List.of(
                    "https://pods.test/*/",
                    "https://pods.test/teams/*/",
                    "https://flat.test/*/",
                    "https://*.sub.test/"),
            List.of(),
            List.of(),
            List.of(),
            false);

    @Test
    void normalFormIsStableValidAndIndependentOfFastPath() {
        checkSeeds(30_000, random -> {
            StringBuilder iri = new StringBuilder(pickElement(random, SCHEMES));
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                iri.append(pickElement(random, AUTHORITY_PARTS));
            }
            iri.append(RandomPaths.createPath(random));
            DocumentUrl url = DocumentUrl.parse(iri.toString());
            if (url == null) {
                assertThat(DocumentUrl.describeRejection(iri.toString())).isNotBlank();
                return;
            }
            assertThat(url.text()).as("%s", iri).isEqualTo(UrlNormalizer.normalizeUrl(iri.toString()));
            assertThat(DocumentUrl.parse(url.text())).as("%s", iri).isEqualTo(url);
            assertThat(url.text()).matches("[!-~&&[^#\\\\]]+");
            URI reference = new URI(url.text());
            assertThat(reference.getScheme() + "://" + reference.getRawAuthority())
                    .isEqualTo(url.getOrigin());
            assertThat(Origin.parse(url.getOrigin()).port()).isBetween(1, 65_535);
        });
    }

    @Test
    void locationIsIndependentOfFastPath() {
        PodLocator locator = PodLocator.of(POLICY);
        checkSeeds(10_000, random -> {
            String origin =
                    pickElement(random, List.of("https://pods.test", "https://flat.test", "https://a.sub.test"));
            DocumentUrl url = DocumentUrl.parse(origin + RandomPaths.createPath(random));
            if (url != null) {
                DocumentUrl withEmptySegment =
                        DocumentUrl.parse(origin + "/" + url.text().substring(url.pathStart()));
                assertThat(locator.locatePod(url)).as(url.text()).isEqualTo(locator.locatePod(withEmptySegment));
            }
        });
    }

    /** Whatever leniencies a server has, a request that it gives to a pod counts against that pod. */
    @Test
    void countsRequestAgainstPodOfEveryServerModel() {
        PodLocator locator = PodLocator.of(POLICY);
        checkSeeds(30_000, random -> {
            DocumentUrl url = DocumentUrl.parse("https://flat.test" + RandomPaths.createPath(random));
            if (url != null) {
                String served =
                        resolveAsRandomServer(random, url.getTextWithoutQuery().substring(url.pathStart()));
                if (served.startsWith("/alice/")) {
                    assertThat(locator.locatePod(url).podKey())
                            .as("%s as %s", url, served)
                            .isEqualTo("https://flat.test/alice");
                }
            }
        });
    }

    private static String resolveAsRandomServer(Random random, String requestPath) {
        String path = requestPath;
        for (int count = random.nextInt(6); count > 0; count--) {
            path = switch (random.nextInt(7)) {
                case 0, 1 -> decodeAscii(path);
                case 2 -> path.replace('\\', '/');
                case 3 -> path.replaceAll(";[^/]*", "");
                case 4 -> path.replaceAll("//+", "/");
                case 5 -> path.toLowerCase(Locale.ROOT);
                default -> path.replaceAll("([^/. ])[. ]+/", "$1/");
            };
        }
        while (path.contains("/./") || path.contains("/../")) {
            path = path.replace("/./", "/").replaceFirst("(/[^/]*)?/\\.\\./", "/");
        }
        return path;
    }

    private static String decodeAscii(String path) {
        return Pattern.compile("%([0-7]\\p{XDigit})")
                .matcher(path)
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
    }
}
