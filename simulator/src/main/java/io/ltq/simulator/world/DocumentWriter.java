package io.ltq.simulator.world;

import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.SeededHash;

/** Writes documents as Turtle. Writing a post or a reaction allocates nothing. Immutable. */
final class DocumentWriter {
    static final String CANARY_PREFIX = "[for u";

    private static final String PREFIXES = "@prefix sn: <" + World.VOCABULARY + ">.\n"
            + "@prefix dc: <http://purl.org/dc/terms/>.\n"
            + "@prefix foaf: <http://xmlns.com/foaf/0.1/>.\n"
            + "@prefix xsd: <http://www.w3.org/2001/XMLSchema#>.\n";
    private static final String LDP_PREFIX = "@prefix ldp: <http://www.w3.org/ns/ldp#>.\n";
    private static final int MIN_SIZE_BYTES = 512;
    private static final int MAX_TARGET_SIZE_BYTES = 2_000;
    private static final int MAX_DESCRIPTION_LENGTH = 80;

    private final SocialGraph graph;
    private final AccessModel access;
    private final UrlScheme urls;
    private final LiteralWriter literals;
    private final SeededHash sizeHash;

    DocumentWriter(long seed, SocialGraph graph, AccessModel access, UrlScheme urls, LiteralWriter literals) {
        this.graph = graph;
        this.access = access;
        this.urls = urls;
        this.literals = literals;
        sizeHash = new SeededHash(seed, "size");
    }

    /** Writes an existing document other than a timeline to the empty buffer {@code output}. */
    void writeDocument(long document, int viewer, int revision, AsciiBuffer output) {
        output.append(PREFIXES);
        switch (DocumentKind.of(document)) {
            case REACTION -> appendReaction(document, viewer, revision, output);
            case POST -> appendPost(document, viewer, revision, output);
            case PROFILE -> appendProfile(PodContent.getPod(document), output);
            case FOLLOW_LIST -> appendFollowList(document, output);
            case ROOT_CONTAINER -> appendRootContainer(PodContent.getPod(document), output);
            case TIMELINE_POST -> appendTimelinePost(document, viewer, revision, output);
            case ENDLESS_PAGE -> appendEndlessPage(DocumentKind.getIndex(document), output);
            default -> throw new IllegalArgumentException("kind " + DocumentKind.of(document) + " has no template");
        }
        appendMetadata(document, revision, output);
    }

    private void appendProfile(int pod, AsciiBuffer output) {
        output.append("<#me> a foaf:Person;\n  foaf:name \"User ").append(pod);
        output.append("\";\n  sn:city \"").append(LiteralWriter.getCityName(graph.getHomeCity(pod)));
        output.append("\";\n  <http://www.w3.org/ns/pim/space#storage> <./>");
        if (graph.hasTimelines()) {
            output.append(";\n  sn:timeline <timeline/>");
        }
        int listCount = graph.getFollowListCount(pod);
        for (int index = 0; index < listCount; index++) {
            output.append(index == 0 ? ";\n  sn:followList " : ", ");
            appendRelativeLink(DocumentKind.FOLLOW_LIST.createKey(pod, index), output);
        }
        for (int index = 0; index < SocialGraph.RECENT_POST_COUNT; index++) {
            output.append(index == 0 ? ";\n  sn:post " : ", ");
            appendRelativeLink(DocumentKind.POST.createKey(pod, index), output);
        }
        if (pod == SocialGraph.HUB_POD) {
            for (int index = 0; index < SocialGraph.HUB_LINK_COUNT; index++) {
                appendLink(graph.getHubLink(index), output.append(index == 0 ? ";\n  sn:shares " : ",\n  "));
            }
        }
    }

    private void appendFollowList(long list, AsciiBuffer output) {
        int emptyLength = output.append("<#it> a sn:FollowList").getLength();
        graph.forEachFollowee(PodContent.getPod(list), DocumentKind.getIndex(list), followee -> {
            output.append(output.getLength() == emptyLength ? ";\n  sn:follows " : ", ");
            urls.appendPodUrl(followee, output.append("<")).append("profile#me>");
        });
    }

    private void appendPost(long post, int viewer, int revision, AsciiBuffer output) {
        appendSubject(post, output).append(" a sn:Post;\n  dc:creator <../profile#me>;\n  sn:mentions \"");
        output.append(LiteralWriter.getCityName(graph.getMentionedCity(post, revision)));
        appendContent(post, viewer, revision, output.append("\";\n  sn:text "));
        appendReactionLinks(post, revision, false, output);
        appendReactionLinks(post, revision, true, output);
    }

    private void appendReactionLinks(long post, int revision, boolean selectsComments, AsciiBuffer output) {
        String separator = selectsComments ? ";\n  sn:comment " : ";\n  sn:like ";
        for (int distance = 1; distance < SocialGraph.COMMUNITY_SIZE; distance++) {
            long reaction = graph.findReaction(post, distance, revision);
            if (reaction != PodContent.NO_DOCUMENT && graph.isComment(reaction) == selectsComments) {
                appendLink(reaction, output.append(separator));
                separator = ", ";
            }
        }
    }

    private void appendReaction(long reaction, int viewer, int revision, AsciiBuffer output) {
        appendSubject(reaction, output);
        if (graph.isComment(reaction)) {
            appendContent(reaction, viewer, revision, output.append(" a sn:Comment;\n  sn:text "));
        } else {
            output.append(" a sn:Like;\n  sn:likedBy <../profile#me>");
        }
        output.append(";\n  dc:creator <../profile#me>;\n  dc:language \"en\";\n  sn:client sn:Web;\n  sn:target ");
        appendLink(SocialGraph.getTargetPost(reaction), output);
    }

    /** As on Community Solid Server, the container states the modification time of each member. */
    void writeTimeline(long timeline, int postCount, int revision, AsciiBuffer output) {
        int pod = PodContent.getPod(timeline);
        output.append(PREFIXES).append(LDP_PREFIX);
        for (int index = 0; index < postCount; index++) {
            output.append("<").append(index).append("> dc:modified ");
            literals.appendCreationTime(DocumentKind.TIMELINE_POST.createKey(pod, index), output)
                    .append(".\n");
        }
        output.append("<> a ldp:BasicContainer");
        for (int index = 0; index < postCount; index++) {
            output.append(index == 0 ? ";\n  ldp:contains <" : ", <")
                    .append(index)
                    .append(">");
        }
        appendMetadata(timeline, revision, output);
    }

    private void appendTimelinePost(long post, int viewer, int revision, AsciiBuffer output) {
        output.append("<> a sn:Post;\n  dc:creator <../profile#me>;\n  sn:text ");
        appendContent(post, viewer, revision, output);
    }

    private void appendRootContainer(int pod, AsciiBuffer output) {
        output.append(LDP_PREFIX);
        output.append("<> a ldp:BasicContainer, <http://www.w3.org/ns/pim/space#Storage>;\n  ldp:contains <profile>");
        appendMembers(DocumentKind.FOLLOW_LIST, pod, graph.getFollowListCount(pod), output);
        appendMembers(DocumentKind.POST, pod, graph.getPostCount(pod), output);
        appendMembers(DocumentKind.REACTION, pod, SocialGraph.REACTION_COUNT, output);
    }

    private void appendMembers(DocumentKind kind, int pod, int count, AsciiBuffer output) {
        for (int index = 0; index < count; index++) {
            long member = kind.createKey(pod, index);
            if (access.exists(member)) {
                UrlScheme.appendRelativePath(member, output.append(", <")).append(">");
            }
        }
    }

    private static void appendEndlessPage(int index, AsciiBuffer output) {
        output.append("<> sn:next <").append(index + 1).append(">");
    }

    /** Appends a text literal that reveals its revision and, if the document depends on the viewer, that viewer. */
    private void appendContent(long document, int viewer, int revision, AsciiBuffer output) {
        literals.appendText(document, 80 + sizeHash.getInt(document, 1, 200), output.append("\""));
        if (revision != 0) {
            output.append(" (edit ").append(revision).append(")");
        }
        if (access.isViewerDependent(document)) {
            output.append(" " + CANARY_PREFIX).append(viewer).append("]");
        }
        output.append("\"");
    }

    /** Ends the statement, with as many descriptions as bring the document to its target size, 1 KB on average. */
    private void appendMetadata(long document, int revision, AsciiBuffer output) {
        literals.appendCreationTime(document, output.append(";\n  dc:created "));
        output.append(";\n  sn:revision ").append(revision);
        double fraction = sizeHash.getFraction(document);
        int targetSize = MIN_SIZE_BYTES + (int) (fraction * fraction * (MAX_TARGET_SIZE_BYTES - MIN_SIZE_BYTES));
        while (output.getLength() < targetSize) {
            int length = Math.min(targetSize - output.getLength(), MAX_DESCRIPTION_LENGTH);
            output.append(";\n  dc:description \"");
            literals.appendText(document, length, output).append("\"@en");
        }
        output.append(" .\n");
    }

    /** A moved document keeps describing the IRI under which it is linked. */
    private AsciiBuffer appendSubject(long document, AsciiBuffer output) {
        return access.getLinkTarget(document) == document ? output.append("<#it>") : appendLink(document, output);
    }

    private AsciiBuffer appendLink(long document, AsciiBuffer output) {
        return urls.appendUrl(access.getLinkTarget(document), output.append("<"))
                .append("#it>");
    }

    private void appendRelativeLink(long document, AsciiBuffer output) {
        UrlScheme.appendRelativePath(access.getLinkTarget(document), output.append("<"))
                .append("#it>");
    }
}
