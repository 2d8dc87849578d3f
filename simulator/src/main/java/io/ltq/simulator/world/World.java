package io.ltq.simulator.world;

import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.DelayModel;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The reference social network. Besides the responses, it exposes its links directly, so that a load generator can
 * compute a query's critical path and coverage without parsing any document. Thread-safe.
 */
public final class World implements PodContent {
    public static final String VOCABULARY = "https://social.example/ns#";
    public static final int CELEBRITY_POD = SocialGraph.CELEBRITY_POD;
    public static final int HUB_POD = SocialGraph.HUB_POD;
    static final long HUB_PROFILE = DocumentKind.PROFILE.createKey(HUB_POD, 0);

    private static final Pattern CANARY = Pattern.compile(Pattern.quote(DocumentWriter.CANARY_PREFIX) + "(\\d{1,8})]");

    private final WorldSettings settings;
    private final OriginLayout layout;
    private final UrlScheme urls;
    private final SocialGraph graph;
    private final AccessModel access;
    private final FailureModel failures;
    private final DelayModel delays;
    private final LiteralWriter literals;
    private final DocumentWriter writer;
    private final AddedPosts addedPosts;

    /** The only stored document: about 10 MB, generated on first use and exempt from live edits. */
    private byte @Nullable [] hubProfileBody;

    public World(WorldSettings settings, OriginLayout layout) {
        this.settings = settings;
        this.layout = layout;
        urls = new UrlScheme(settings, layout);
        graph = new SocialGraph(settings);
        addedPosts = new AddedPosts(settings);
        access = new AccessModel(settings, graph);
        failures = new FailureModel(settings, layout);
        delays = new DelayModel(settings.seed());
        literals = new LiteralWriter(settings.seed());
        writer = new DocumentWriter(settings.seed(), graph, access, urls, literals);
    }

    /** Returns the viewer for whom {@code text} was generated, if it comes from a viewer-dependent document. */
    public static OptionalInt findCanaryViewer(String text) {
        Matcher matcher = CANARY.matcher(text);
        return matcher.find() ? OptionalInt.of(Integer.parseInt(matcher.group(1))) : OptionalInt.empty();
    }

    public WorldSettings getSettings() {
        return settings;
    }

    public WorldDescriptor getDescriptor() {
        return new WorldDescriptor(settings, layout);
    }

    public long getProfile(int user) {
        return DocumentKind.PROFILE.createKey(user, 0);
    }

    /** Returns the container of dated posts that {@code user} has under {@link Variant#DATED_CONTAINERS}. */
    public long getTimeline(int user) {
        return DocumentKind.TIMELINE.createKey(user, 0);
    }

    public AddedPosts getAddedPosts() {
        return addedPosts;
    }

    public String getPostUrl(AddedPost post) {
        return getUrl(DocumentKind.TIMELINE_POST.createKey(post.pod(), post.index()));
    }

    /** Generates the hub's profile now, so that its first request does not stall an event loop. */
    public void preloadHubProfile() {
        getHubProfileBody();
    }

    /** Returns the first of 16 million public pages, each of which links to its successor with {@code sn:next}. */
    public String getEndlessPageUrl(int pod) {
        return getUrl(DocumentKind.ENDLESS_PAGE.createKey(pod, 0));
    }

    /** Returns one of two URLs that redirect to each other. */
    public String getRedirectLoopUrl(int pod) {
        return getUrl(DocumentKind.REDIRECT_LOOP.createKey(pod, 0));
    }

    public boolean isPost(long document) {
        return DocumentKind.of(document) == DocumentKind.POST && !DocumentKind.isAlias(document);
    }

    /** Returns whether {@code document} is a post that mentions the city of {@code viewer}. */
    public boolean isMatchingPost(long document, int viewer, long epochMillis) {
        return isPost(document)
                && graph.getMentionedCity(document, settings.getRevision(epochMillis)) == graph.getHomeCity(viewer);
    }

    public boolean isTimelinePost(long document) {
        return DocumentKind.of(document) == DocumentKind.TIMELINE_POST;
    }

    /** Returns the second of the world's year that the document states as its date, or its container does. */
    public int getDateSecond(long document) {
        return literals.getCreationSecond(document);
    }

    /** Returns a name such as {@code follow_list} for reports. */
    public String getKindName(long document) {
        return DocumentKind.of(document).name().toLowerCase(Locale.ROOT);
    }

    /** Supplies the follow lists of {@code viewer}, which are all that a homepage follows from its seed. */
    public void forEachSeedLink(int viewer, LongConsumer consumer) {
        int listCount = graph.getFollowListCount(viewer);
        for (int index = 0; index < listCount; index++) {
            consumer.accept(DocumentKind.FOLLOW_LIST.createKey(viewer, index));
        }
    }

    /**
     * Supplies the target of a redirect, or the links that a homepage follows from a document that it read. A profile
     * is treated as a followee's; see {@link #forEachSeedLink} for the viewer's.
     */
    public void forEachLink(long document, long epochMillis, boolean includesHubLinks, LongConsumer consumer) {
        int pod = PodContent.getPod(document);
        DocumentKind kind = DocumentKind.of(document);
        if (DocumentKind.isAlias(document)) {
            consumer.accept(getRedirectTarget(document));
        } else if (kind == DocumentKind.POST) {
            forEachReaction(document, settings.getRevision(epochMillis), consumer);
        } else if (kind == DocumentKind.PROFILE) {
            forEachPost(pod, includesHubLinks && pod == HUB_POD, consumer);
        } else if (kind == DocumentKind.FOLLOW_LIST) {
            forEachFollowee(document, consumer);
        }
    }

    /** As {@link #forEachLink}, for the queries over {@link Variant#DATED_CONTAINERS}. Omits added posts. */
    public void forEachTimelineLink(long document, LongConsumer consumer) {
        int pod = PodContent.getPod(document);
        switch (DocumentKind.of(document)) {
            case FOLLOW_LIST -> forEachFollowee(document, consumer);
            case PROFILE -> consumer.accept(getTimeline(pod));
            case TIMELINE -> {
                for (int index = 0; index < SocialGraph.TIMELINE_POST_COUNT; index++) {
                    consumer.accept(DocumentKind.TIMELINE_POST.createKey(pod, index));
                }
            }
            default -> {}
        }
    }

    @Override
    public long getSeed() {
        return settings.seed();
    }

    @Override
    public OriginLayout getLayout() {
        return layout;
    }

    @Override
    public int getPodCount() {
        return settings.podCount();
    }

    @Override
    public List<String> getOriginPatterns() {
        return urls.getOriginPatterns();
    }

    @Override
    public AsciiBuffer appendPodUrl(int pod, AsciiBuffer output) {
        return urls.appendPodUrl(pod, output);
    }

    @Override
    public String getUrl(long document) {
        return urls.appendUrl(document, new AsciiBuffer(64)).toString();
    }

    @Override
    public String getWebId(int user) {
        return getUrl(getProfile(user)) + "#me";
    }

    @Override
    public long resolvePath(CharSequence path) {
        return urls.resolvePath(path);
    }

    @Override
    public boolean acceptsAuthority(int pod, CharSequence authority) {
        return urls.acceptsAuthority(pod, authority);
    }

    @Override
    public PodHealth getHealth(int pod, long epochMillis) {
        return failures.getHealth(pod, epochMillis);
    }

    @Override
    public int getDelayMillis(long document) {
        return delays.getDelayMillis(document);
    }

    @Override
    public int getStatus(long document, int viewer, long epochMillis) {
        if (document == NO_DOCUMENT) {
            return 404;
        }
        boolean exists = AddedPosts.isAddedPost(document)
                ? DocumentKind.getIndex(document)
                        < addedPosts.countTimelinePosts(PodContent.getPod(document), epochMillis)
                : access.exists(document);
        return access.getStatus(document, exists, viewer, settings.getRevision(epochMillis));
    }

    @Override
    public LongStream streamIrregularEditTimes(long document) {
        return addedPosts.listPosts(PodContent.getPod(document)).stream().mapToLong(AddedPost::epochMillis);
    }

    @Override
    public void renderResponse(long document, int viewer, long epochMillis, Response response) {
        int status = getStatus(document, viewer, epochMillis);
        response.reset(status, status == 200 && access.isPublic(document));
        if (status == 301) {
            response.setLocation(getUrl(getRedirectTarget(document)));
        }
        if (status != 200) {
            return;
        }
        response.setCacheControl(access.getCacheControl(document));
        if (document == HUB_PROFILE) {
            response.setSharedBody(getHubProfileBody());
        } else if (DocumentKind.of(document) == DocumentKind.STORAGE_DESCRIPTION) {
            appendStorageDescription(PodContent.getPod(document), response.getBodyBuffer());
        } else if (DocumentKind.of(document) == DocumentKind.TIMELINE) {
            int postCount = addedPosts.countTimelinePosts(PodContent.getPod(document), epochMillis);
            writer.writeTimeline(document, postCount, settings.getRevision(epochMillis), response.getBodyBuffer());
        } else {
            writer.writeDocument(document, viewer, settings.getRevision(epochMillis), response.getBodyBuffer());
        }
    }

    SocialGraph getGraph() {
        return graph;
    }

    private void forEachFollowee(long list, LongConsumer consumer) {
        graph.forEachFollowee(
                PodContent.getPod(list),
                DocumentKind.getIndex(list),
                followee -> consumer.accept(getProfile(followee)));
    }

    private void forEachPost(int author, boolean includesHubLinks, LongConsumer consumer) {
        for (int index = 0; index < SocialGraph.RECENT_POST_COUNT; index++) {
            consumer.accept(access.getLinkTarget(DocumentKind.POST.createKey(author, index)));
        }
        if (includesHubLinks) {
            for (int index = 0; index < SocialGraph.HUB_LINK_COUNT; index++) {
                consumer.accept(access.getLinkTarget(graph.getHubLink(index)));
            }
        }
    }

    private void forEachReaction(long post, int revision, LongConsumer consumer) {
        for (int distance = 1; distance < SocialGraph.COMMUNITY_SIZE; distance++) {
            long reaction = graph.findReaction(post, distance, revision);
            if (reaction != NO_DOCUMENT) {
                consumer.accept(access.getLinkTarget(reaction));
            }
        }
    }

    /** An alias redirects to its document; the members of a redirect loop differ in the lowest bit of their index. */
    private static long getRedirectTarget(long document) {
        return document ^ (DocumentKind.isAlias(document) ? DocumentKind.ALIAS_FLAG : 1);
    }

    private synchronized byte[] getHubProfileBody() {
        if (hubProfileBody == null) {
            Response response = new Response();
            writer.writeDocument(HUB_PROFILE, ANONYMOUS, 0, response.getBodyBuffer());
            hubProfileBody = response.copyBody();
        }
        return hubProfileBody;
    }
}
