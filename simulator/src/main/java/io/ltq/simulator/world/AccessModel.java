package io.ltq.simulator.world;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.SeededHash;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which documents exist, who may read them, and how long they may be cached. Immutable.
 *
 * <p>Denied, dangling and redirected links all lead into private pods. Only a 200 response may be shared between users,
 * so one such link in a popular post would exceed the request limit of its target under any engine.
 */
final class AccessModel {
    /** The share of a homepage's links that lead to posts and reactions in private pods. */
    private static final double PRIVATE_LINK_SHARE = 0.525;

    private static final double ALL_PRIVATE_LINK_SHARE = 0.98;
    private static final double VIEWER_DEPENDENT_SHARE = 0.1;
    private static final String[] MAX_AGE_DIRECTIVES =
            IntStream.rangeClosed(5, 60).mapToObj(age -> "max-age=" + age).toArray(String[]::new);

    private final SocialGraph graph;
    private final boolean isAllPrivate;
    private final boolean isCelebrityPrivate;
    private final boolean isCelebrityUncached;

    /** The probability, among links into private pods, that amounts to 1% of all links. */
    private final double onePercent;

    private final SeededHash linkStateHash;
    private final SeededHash denialHash;
    private final SeededHash revocationHash;
    private final SeededHash viewerDependenceHash;
    private final SeededHash cacheHash;

    AccessModel(WorldSettings settings, SocialGraph graph) {
        this.graph = graph;
        isAllPrivate = settings.hasVariant(Variant.ALL_PRIVATE);
        isCelebrityPrivate = settings.hasVariant(Variant.PRIVATE_CELEBRITY);
        isCelebrityUncached = settings.hasVariant(Variant.UNCACHED_CELEBRITY);
        onePercent = 0.01 / (isAllPrivate ? ALL_PRIVATE_LINK_SHARE : PRIVATE_LINK_SHARE);
        linkStateHash = new SeededHash(settings.seed(), "linkState");
        denialHash = new SeededHash(settings.seed(), "denial");
        revocationHash = new SeededHash(settings.seed(), "revocation");
        viewerDependenceHash = new SeededHash(settings.seed(), "viewerDependence");
        cacheHash = new SeededHash(settings.seed(), "cache");
    }

    int getStatus(long document, boolean exists, int viewer, int revision) {
        if (DocumentKind.isAlias(document) || DocumentKind.of(document) == DocumentKind.REDIRECT_LOOP) {
            return 301;
        }
        boolean isPublic = isPublic(document);
        if (!isPublic && viewer == PodContent.ANONYMOUS) {
            return 401;
        }
        if (!exists) {
            return 404;
        }
        return isPublic || isReadable(document, viewer, revision) ? 200 : 403;
    }

    boolean isPublic(long document) {
        return switch (DocumentKind.of(document)) {
            case STORAGE_DESCRIPTION, ENDLESS_PAGE, REDIRECT_LOOP -> true;
            case PROFILE -> !isAllPrivate;
            default -> graph.isPublicPod(PodContent.getPod(document)) && !isForFollowersOnly(document);
        };
    }

    /** Returns whether {@code document} is among the generated ones. */
    boolean exists(long document) {
        int pod = PodContent.getPod(document);
        int index = DocumentKind.getIndex(document);
        return switch (DocumentKind.of(document)) {
            case REACTION -> index < SocialGraph.REACTION_COUNT && !isDeleted(document);
            case POST -> index < graph.getPostCount(pod) && !isDeleted(document);
            case FOLLOW_LIST -> index < graph.getFollowListCount(pod);
            case TIMELINE -> graph.hasTimelines();
            case TIMELINE_POST ->
                graph.hasTimelines() && index < SocialGraph.TIMELINE_POST_COUNT && !isDeleted(document);
            case UNKNOWN -> false;
            default -> true;
        };
    }

    /** Returns the key under which other documents refer to {@code document}: its alias if it has moved. */
    long getLinkTarget(long document) {
        boolean hasMoved = isPrivateActivity(document) && linkStateHash.getFraction(document) >= 1 - onePercent;
        return hasMoved ? document | DocumentKind.ALIAS_FLAG : document;
    }

    boolean isViewerDependent(long document) {
        return !isPublic(document) && viewerDependenceHash.getFraction(document) < VIEWER_DEPENDENT_SHARE;
    }

    /** Every third public document of a kind is uncacheable, so that the share also holds for the most popular pods. */
    @Nullable
    String getCacheControl(long document) {
        int pod = PodContent.getPod(document);
        if (isAllPrivate || !isPublic(document) || (isCelebrityUncached && pod == SocialGraph.CELEBRITY_POD)) {
            return null;
        }
        int phase = cacheHash.getInt(DocumentKind.of(document).createKey(pod, 0), 3);
        if ((phase + DocumentKind.getIndex(document)) % 3 == 0 && document != World.HUB_PROFILE) {
            return cacheHash.getInt(document, 1, 2) == 0 ? "no-cache" : null;
        }
        return MAX_AGE_DIRECTIVES[cacheHash.getInt(document, 2, MAX_AGE_DIRECTIVES.length)];
    }

    private boolean isReadable(long document, int viewer, int revision) {
        DocumentKind kind = DocumentKind.of(document);
        if (viewer == PodContent.getPod(document) || kind == DocumentKind.PROFILE || kind == DocumentKind.TIMELINE) {
            return true;
        }
        if (isForFollowersOnly(document)) {
            return graph.followsCelebrity(viewer);
        }
        return isPrivateActivity(document) && !isDenied(document, viewer, revision);
    }

    /** With live edits, twice as many pairs of document and viewer are affected, each in half of the revisions. */
    private boolean isDenied(long document, int viewer, int revision) {
        double fraction = denialHash.getFraction(document, viewer) * (1 - onePercent);
        return revision == 0
                ? fraction < 3 * onePercent
                : fraction < 6 * onePercent && revocationHash.getInt(document, revision, 2) == 0;
    }

    private boolean isDeleted(long document) {
        return isPrivateActivity(document) && linkStateHash.getFraction(document) < onePercent;
    }

    private boolean isPrivateActivity(long document) {
        DocumentKind kind = DocumentKind.of(document);
        return (kind == DocumentKind.REACTION || kind == DocumentKind.POST || kind == DocumentKind.TIMELINE_POST)
                && !graph.isPublicPod(PodContent.getPod(document));
    }

    private boolean isForFollowersOnly(long document) {
        return isCelebrityPrivate
                && PodContent.getPod(document) == SocialGraph.CELEBRITY_POD
                && DocumentKind.of(document) == DocumentKind.POST;
    }
}
