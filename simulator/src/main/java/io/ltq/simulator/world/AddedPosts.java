package io.ltq.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The only state of a world that its seed does not determine. Each post has a time, so that a world with the same posts
 * still computes what any earlier request received. Thread-safe.
 */
public final class AddedPosts {
    /** Keeps a timeline below 1 MB, and the dates of its posts in the world's year. */
    static final int MAX_COUNT_PER_POD = 10_000;

    private final WorldSettings settings;
    private final Map<Integer, List<AddedPost>> postsByPod = new ConcurrentHashMap<>();

    AddedPosts(WorldSettings settings) {
        this.settings = settings;
    }

    /** Appends a post to the timeline of {@code pod}. It is newer than every generated post. */
    public synchronized AddedPost addPost(int pod, long epochMillis) {
        if (!settings.hasVariant(Variant.DATED_CONTAINERS)) {
            throw new IllegalArgumentException("adding a post requires the variant " + Variant.DATED_CONTAINERS);
        }
        if (pod < 0 || pod >= settings.podCount()) {
            throw new IllegalArgumentException("pod must be in [0, " + settings.podCount() + "), got " + pod);
        }
        List<AddedPost> posts = postsByPod.computeIfAbsent(pod, key -> new CopyOnWriteArrayList<>());
        if (posts.size() == MAX_COUNT_PER_POD) {
            throw new IllegalArgumentException("pod " + pod + " already has " + MAX_COUNT_PER_POD + " added posts");
        }
        AddedPost post = new AddedPost(pod, SocialGraph.TIMELINE_POST_COUNT + posts.size(), epochMillis);
        posts.add(post);
        return post;
    }

    /** Returns the posts of each pod in the order in which they were added. */
    public List<AddedPost> listPosts() {
        List<AddedPost> posts = new ArrayList<>();
        postsByPod.values().forEach(posts::addAll);
        return posts;
    }

    List<AddedPost> listPosts(int pod) {
        return postsByPod.getOrDefault(pod, List.of());
    }

    /** Returns the number of generated and added posts in the timeline of {@code pod} at {@code epochMillis}. */
    int countTimelinePosts(int pod, long epochMillis) {
        int postCount = SocialGraph.TIMELINE_POST_COUNT;
        for (AddedPost post : listPosts(pod)) {
            postCount += post.epochMillis() <= epochMillis ? 1 : 0;
        }
        return postCount;
    }

    /** Returns whether {@code document} is in a timeline and has an index beyond the generated posts. */
    static boolean isAddedPost(long document) {
        return DocumentKind.of(document) == DocumentKind.TIMELINE_POST
                && DocumentKind.getIndex(document) >= SocialGraph.TIMELINE_POST_COUNT;
    }
}
