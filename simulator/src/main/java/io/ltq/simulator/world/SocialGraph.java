package io.ltq.simulator.world;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.SeededHash;
import java.util.function.IntConsumer;

/**
 * Who follows whom, and who reacted to which post. Immutable.
 *
 * <p>Consecutive pods form communities whose members react to each other's recent posts. A reaction is stored in its
 * writer's pod and is read as often as the post, so a community is public or private as a whole. Follows of public pods
 * obey a power law; follows of private pods are uniform, which keeps every private pod far below the request limit.
 * journal/reference-world.md derives the constants.
 */
final class SocialGraph {
    static final int COMMUNITY_SIZE = 21;
    static final int RECENT_POST_COUNT = 5;
    static final int REACTION_COUNT = (COMMUNITY_SIZE - 1) * RECENT_POST_COUNT;
    static final int TIMELINE_POST_COUNT = 40;
    static final int CITY_COUNT = 20;
    static final int CELEBRITY_POD = 0;
    static final int HUB_POD = COMMUNITY_SIZE;
    static final int HUB_LINK_COUNT = 200_000;

    private static final int MIN_FOLLOW_COUNT = 54;
    private static final int MAX_FOLLOW_COUNT = 232;
    private static final int FOLLOWS_PER_LIST = 26;
    private static final int MIN_POST_COUNT = 115;
    private static final int MAX_POST_COUNT = 290;
    private static final double PUBLIC_POD_SHARE = 0.125;
    private static final double PUBLIC_FOLLOW_SHARE = 0.44;
    private static final double CELEBRITY_FOLLOWER_SHARE = 0.30;
    private static final double HUB_FOLLOWER_SHARE = 0.02;
    private static final double NO_REACTION_SHARE = 0.05;
    private static final double REACTION_PROBABILITY = 0.84;
    private static final double LOW_REACTION_PROBABILITY = 0.01;
    private static final double COMMENT_SHARE = 0.35;

    /** The share of reactions and city mentions that are drawn again in each revision. */
    private static final double VOLATILE_SHARE = 0.1;

    /** The celebrity and the hub have the first two popularity ranks and their own follower shares. */
    private static final int RESERVED_RANK_COUNT = 2;

    private final WorldSettings settings;
    private final int publicCommunityCount;
    private final double reactionProbability;
    private final boolean hasTimelines;
    private final PowerLaw popularity;
    private final SeededHash followCountHash;
    private final SeededHash followeeHash;
    private final SeededHash followerHash;
    private final SeededHash postCountHash;
    private final SeededHash reactionHash;
    private final SeededHash commentHash;
    private final SeededHash cityHash;
    private final SeededHash volatileHash;

    SocialGraph(WorldSettings settings) {
        this.settings = settings;
        publicCommunityCount = settings.hasVariant(Variant.ALL_PRIVATE)
                ? 0
                : (int) (settings.podCount() * PUBLIC_POD_SHARE / COMMUNITY_SIZE);
        reactionProbability =
                settings.hasVariant(Variant.FEW_REACTIONS) ? LOW_REACTION_PROBABILITY : REACTION_PROBABILITY;
        hasTimelines = settings.hasVariant(Variant.DATED_CONTAINERS);
        popularity = new PowerLaw(getPublicPodCount() - RESERVED_RANK_COUNT, 100, 1.25);
        followCountHash = new SeededHash(settings.seed(), "followCount");
        followeeHash = new SeededHash(settings.seed(), "followee");
        followerHash = new SeededHash(settings.seed(), "follower");
        postCountHash = new SeededHash(settings.seed(), "postCount");
        reactionHash = new SeededHash(settings.seed(), "reaction");
        commentHash = new SeededHash(settings.seed(), "comment");
        cityHash = new SeededHash(settings.seed(), "city");
        volatileHash = new SeededHash(settings.seed(), "volatile");
    }

    boolean isPublicPod(int pod) {
        return pod < getPublicPodCount();
    }

    boolean hasTimelines() {
        return hasTimelines;
    }

    boolean followsCelebrity(int user) {
        return publicCommunityCount > 0 && followerHash.getFraction(user, CELEBRITY_POD) < CELEBRITY_FOLLOWER_SHARE;
    }

    boolean followsHub(int user) {
        return publicCommunityCount > 0 && followerHash.getFraction(user, HUB_POD) < HUB_FOLLOWER_SHARE;
    }

    /** Returns at most 9, so that a viewer's profile and follow lists fit into one second of the request limit. */
    int getFollowListCount(int user) {
        return (getFollowCount(user) + FOLLOWS_PER_LIST - 1) / FOLLOWS_PER_LIST;
    }

    /** Each follow is drawn from its own stratum of the distribution, which makes duplicates rare. */
    void forEachFollowee(int user, int listIndex, IntConsumer consumer) {
        if (listIndex == 0 && followsCelebrity(user)) {
            consumer.accept(CELEBRITY_POD);
        }
        if (listIndex == 0 && followsHub(user)) {
            consumer.accept(HUB_POD);
        }
        int followCount = getFollowCount(user);
        int listCount = getFollowListCount(user);
        int publicCount = publicCommunityCount == 0 ? 0 : (int) (followCount * PUBLIC_FOLLOW_SHARE);
        for (int index = listIndex; index < followCount; index += listCount) {
            double position = index + followeeHash.getFraction(user, index);
            consumer.accept(
                    index < publicCount
                            ? selectPublicPod(position / publicCount)
                            : selectPrivatePod((position - publicCount) / (followCount - publicCount)));
        }
    }

    /** Returns the number of posts, of which only the first {@link #RECENT_POST_COUNT} are listed in the profile. */
    int getPostCount(int pod) {
        return MIN_POST_COUNT + postCountHash.getInt(pod, MAX_POST_COUNT - MIN_POST_COUNT + 1);
    }

    /**
     * Returns the reaction to {@code post} by the community member at {@code distance} from its author, in [1,
     * COMMUNITY_SIZE), or {@link PodContent#NO_DOCUMENT} if the post lists none.
     */
    long findReaction(long post, int distance, int revision) {
        int postIndex = DocumentKind.getIndex(post);
        int member = getCommunityMember(PodContent.getPod(post), distance);
        if (postIndex >= RECENT_POST_COUNT
                || member >= settings.podCount()
                || reactionHash.getFraction(post) < NO_REACTION_SHARE) {
            return PodContent.NO_DOCUMENT;
        }
        long reaction = DocumentKind.REACTION.createKey(member, (distance - 1) * RECENT_POST_COUNT + postIndex);
        return reactionHash.getFraction(reaction, getEffectiveRevision(reaction, revision)) < reactionProbability
                ? reaction
                : PodContent.NO_DOCUMENT;
    }

    /** The inverse of {@link #findReaction}. */
    static long getTargetPost(long reaction) {
        int index = DocumentKind.getIndex(reaction);
        int author = getCommunityMember(PodContent.getPod(reaction), -(index / RECENT_POST_COUNT + 1));
        return DocumentKind.POST.createKey(author, index % RECENT_POST_COUNT);
    }

    boolean isComment(long reaction) {
        return commentHash.getFraction(reaction) < COMMENT_SHARE;
    }

    /** The hub links to distinct posts, in public pods as far as the world has enough of them. */
    long getHubLink(int index) {
        int targetPodCount = Math.max(getPublicPodCount(), HUB_LINK_COUNT / MIN_POST_COUNT + 1);
        return DocumentKind.POST.createKey(targetPodCount - 1 - index % targetPodCount, index / targetPodCount);
    }

    int getHomeCity(int user) {
        return cityHash.getInt(DocumentKind.PROFILE.createKey(user, 0), CITY_COUNT);
    }

    int getMentionedCity(long post, int revision) {
        return cityHash.getInt(post, getEffectiveRevision(post, revision), CITY_COUNT);
    }

    private int getEffectiveRevision(long document, int revision) {
        return revision != 0 && volatileHash.getFraction(document) < VOLATILE_SHARE ? revision : 0;
    }

    private int getPublicPodCount() {
        return publicCommunityCount * COMMUNITY_SIZE;
    }

    /** Log-uniform. */
    private int getFollowCount(int user) {
        double ratio = (double) MAX_FOLLOW_COUNT / MIN_FOLLOW_COUNT;
        int count = (int) (MIN_FOLLOW_COUNT * StrictMath.pow(ratio, followCountHash.getFraction(user)));
        return settings.followLimit() == 0 ? count : Math.min(count, settings.followLimit());
    }

    /** Consecutive ranks are in different communities, so that no pod stores reactions to two very popular authors. */
    private int selectPublicPod(double quantile) {
        int rank = RESERVED_RANK_COUNT + popularity.getRank(quantile);
        return rank % publicCommunityCount * COMMUNITY_SIZE + rank / publicCommunityCount;
    }

    private int selectPrivatePod(double quantile) {
        return getPublicPodCount() + (int) (quantile * (settings.podCount() - getPublicPodCount()));
    }

    private static int getCommunityMember(int pod, int distance) {
        return pod - pod % COMMUNITY_SIZE + Math.floorMod(pod + distance, COMMUNITY_SIZE);
    }
}
