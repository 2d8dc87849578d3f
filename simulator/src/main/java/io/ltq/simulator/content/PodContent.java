package io.ltq.simulator.content;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of pods as a pure function of document, viewer and time, so that the server and a checker agree without
 * exchanging any body. Thread-safe.
 *
 * <p>Pods are numbered from 0, and user {@code n} owns pod {@code n}. A document is a {@code long} key, with its pod in
 * the upper half and a number that the implementation chooses in the lower half.
 */
public interface PodContent {
    /** The key of a URL outside every pod. */
    long NO_DOCUMENT = -1;

    /** The viewer of a request without a valid credential. */
    int ANONYMOUS = -1;

    /** The path of a pod's Solid storage description, relative to the pod's root. */
    String STORAGE_DESCRIPTION_PATH = ".well-known/solid";

    static long createKey(int pod, int number) {
        return ((long) pod << 32) | Integer.toUnsignedLong(number);
    }

    static int getPod(long document) {
        return (int) (document >> 32);
    }

    /** Returns the seed from which delays and signing keys are derived. */
    long getSeed();

    OriginLayout getLayout();

    int getPodCount();

    /** Returns the origins of all pods, in which a host label may be the wildcard {@code *}. */
    default List<String> getOriginPatterns() {
        return getLayout().origins();
    }

    /** Returns the path of a pod's root, with a wildcard for each segment that identifies the pod. */
    default String getPodPathPattern() {
        return "/*/";
    }

    /** Appends the URL of the pod's root container, with its trailing slash. */
    AsciiBuffer appendPodUrl(int pod, AsciiBuffer output);

    String getUrl(long document);

    String getWebId(int user);

    /** Returns the key of a request target. An unknown path inside a pod has a key too, since it counts as a request. */
    long resolvePath(CharSequence path);

    /** Returns whether a request with {@code authority} may address {@code pod}. */
    default boolean acceptsAuthority(int pod, CharSequence authority) {
        return true;
    }

    PodHealth getHealth(int pod, long epochMillis);

    int getDelayMillis(long document);

    /** Returns the times at which {@code document} may have changed, other than on a full second. */
    default LongStream streamIrregularEditTimes(long document) {
        return LongStream.empty();
    }

    /** Returns the status with which a working pod answers an unconditional GET. */
    int getStatus(long document, int viewer, long epochMillis);

    /** Overwrites {@code response} with a working pod's answer to a request that arrived at {@code epochMillis}. */
    void renderResponse(long document, int viewer, long epochMillis, Response response);

    default Response getResponse(long document, int viewer, long epochMillis) {
        Response response = new Response();
        renderResponse(document, viewer, epochMillis, response);
        return response;
    }

    /** Appends the Turtle body of the pod's storage description. */
    default void appendStorageDescription(int pod, AsciiBuffer output) {
        appendPodUrl(pod, output.append("<")).append("> a <http://www.w3.org/ns/pim/space#Storage>.\n");
    }

    /** Returns the key of an absolute URL, ignoring its fragment, or {@link #NO_DOCUMENT}. */
    default long resolveUrl(String url) {
        int pathStart = url.indexOf('/', "https://".length());
        int fragmentStart = url.indexOf('#');
        int pathEnd = fragmentStart < 0 ? url.length() : fragmentStart;
        long document =
                pathStart < 0 || pathEnd < pathStart ? NO_DOCUMENT : resolvePath(url.substring(pathStart, pathEnd));
        boolean isInPod = document != NO_DOCUMENT
                && url.startsWith(
                        appendPodUrl(getPod(document), new AsciiBuffer(64)).toString());
        return isInPod ? document : NO_DOCUMENT;
    }

    /**
     * Returns the body behind a manifest entry, or null if {@code viewer} could not have received a body with that
     * hash for a request sent at {@code fetchedAtMillis}. Allows 1 s of clock skew and 4 s until the request's arrival.
     */
    default byte @Nullable [] findBody(String url, String sha256Hex, int viewer, long fetchedAtMillis) {
        long document = resolveUrl(url);
        if (document == NO_DOCUMENT) {
            return null;
        }
        for (long offsetSeconds : new long[] {0, 1, -1, 2, 3, 4}) {
            Response response = getResponse(document, viewer, fetchedAtMillis + offsetSeconds * 1_000);
            byte[] body = response.copyBody();
            if (response.getStatus() == 200
                    && HexFormat.of().formatHex(Digests.computeSha256(body)).equals(sha256Hex)) {
                return body;
            }
        }
        return null;
    }
}
