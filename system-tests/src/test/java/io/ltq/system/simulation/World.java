package io.ltq.system.simulation;

import com.google.common.base.Splitter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of all pods. A pod has a profile, which links to its posts and to the profiles that it follows. Everyone follows
 * one of the hot pods, whose demand exceeds the pod limit. Links and texts change every few seconds.
 */
final class World {
    static final int PORT = 80;
    static final int POD_COUNT = 2000;
    static final int MAX_AGE_SECONDS = 5;

    private static final int FOLLOWED_COUNT = 3;
    private static final int POST_COUNT = 4;
    private static final int HOT_POST_COUNT = 24;
    private static final int STALLED_POD_STRIDE = 37;
    private static final int LARGE_POST_STRIDE = 101;
    private static final int LARGE_POST_BYTES = 80_000;
    private static final Duration VERSION_LIFETIME = Duration.ofSeconds(3);

    enum Visibility {
        /** The same for everyone, and cacheable. */
        PUBLIC,
        /** Each user has a variant, and so do anonymous readers. */
        PERSONALIZED,
        /** Each user has a variant, and anonymous readers get 401. */
        PRIVATE,
        ABSENT
    }

    /** A document's position in the world; {@code postIndex} is -1 for a profile. */
    record Location(int pod, int postIndex) {
        static Location parseUrl(String url) {
            List<String> segments = Splitter.on('/').splitToList(URI.create(url).getPath());
            return new Location(
                    Integer.parseInt(segments.get(1)),
                    segments.get(2).equals("profile") ? -1 : Integer.parseInt(segments.get(2)));
        }
    }

    private final List<String> origins;
    private final int hotPodCount;

    World(List<String> origins, int hotPodCount) {
        this.origins = origins;
        this.hotPodCount = hotPodCount;
    }

    String getProfileUrl(int pod) {
        return getPodUrl(pod) + "profile";
    }

    boolean isHot(int pod) {
        return pod < hotPodCount;
    }

    /** Returns whether the pod never answers. */
    boolean isStalled(int pod) {
        return !isHot(pod) && pod % STALLED_POD_STRIDE == 0;
    }

    int getServerIndex(int pod) {
        return pod % origins.size();
    }

    Visibility getVisibility(Location location) {
        if (location.postIndex() < 0) {
            return Visibility.PUBLIC;
        }
        return isHot(location.pod()) ? Visibility.PERSONALIZED : Visibility.values()[location.postIndex()];
    }

    Document createDocument(Location location, @Nullable String user, long nowNanos) {
        int pod = location.pod();
        long version = nowNanos / VERSION_LIFETIME.toNanos();
        String reader = getVisibility(location) == Visibility.PUBLIC ? null : user;
        String text = location + " version " + version + " for " + reader;
        if (location.postIndex() >= 0) {
            String padding = pod % LARGE_POST_STRIDE == LARGE_POST_STRIDE - 1 ? ".".repeat(LARGE_POST_BYTES) : "";
            return new Document(getPodUrl(pod) + location.postIndex(), List.of(), List.of(), text + padding, reader);
        }
        SplittableRandom random = new SplittableRandom(version * POD_COUNT + pod);
        List<String> followedUrls = IntStream.concat(
                        random.ints(1, 0, hotPodCount), random.ints(FOLLOWED_COUNT, hotPodCount, POD_COUNT))
                .distinct()
                .mapToObj(this::getProfileUrl)
                .toList();
        List<String> postUrls = IntStream.range(0, isHot(pod) ? HOT_POST_COUNT : POST_COUNT)
                .mapToObj(index -> getPodUrl(pod) + index)
                .toList();
        return new Document(getProfileUrl(pod), followedUrls, postUrls, text, null);
    }

    private String getPodUrl(int pod) {
        return origins.get(getServerIndex(pod)) + "/" + pod + "/";
    }
}
