package io.ltq.simulator.world;

import io.ltq.api.RdfTerm;
import io.ltq.api.WireNamed;
import io.ltq.simulator.content.AsciiBuffer;
import java.time.OffsetDateTime;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The queries of the workload. Each names one IRI, its seed, and is meant for the rules {@code query} and {@code demand}. */
public enum QueryShape implements WireNamed {
    /** Posts of followees that mention the viewer's city, newest first, with one row per like or comment. */
    ORDERED,
    /** {@link #ORDERED} without ORDER BY. */
    UNORDERED,
    /** The newest 20 of those posts, with their like and comment counts. */
    TOP_20,
    /** {@link #ORDERED}, including the posts that followees share: 200,000 in the case of the hub. */
    HUB,
    /** The celebrity's recent posts: six documents of one pod. */
    CELEBRITY,
    /** The newest 20 posts in the followees' dated containers. */
    NEWEST_20,
    /** The posts of the last two days in those containers, newest first: about 26. */
    NEW_SINCE,
    /** A page of {@link #NEWEST_20} that includes the viewer's own posts and precedes {@link #UNTIL_PARAMETER}. */
    FEED;

    public static final String UNTIL_PARAMETER = "until";

    /** The {@link World#getDateSecond} that follows every generated post and precedes every added one. */
    public static final int NOW_SECOND = LiteralWriter.YEAR_SECONDS;

    /** The LIMIT of {@link #TOP_20}, {@link #NEWEST_20} and {@link #FEED}. */
    public static final int LIMIT = 20;

    /** The earliest {@link World#getDateSecond} that passes the filter of {@link #NEW_SINCE}. */
    public static final int SINCE_SECOND = LiteralWriter.YEAR_SECONDS - 2 * 86_400;

    private static final String PREFIXES = "PREFIX sn: <" + World.VOCABULARY + ">\n"
            + "PREFIX dc: <http://purl.org/dc/terms/>\n"
            + "PREFIX foaf: <http://xmlns.com/foaf/0.1/>\n";
    private static final String REACTION_COLUMNS = "?liker ?comment ?commentText";
    private static final String COUNT_COLUMNS = "(COUNT(?liker) AS ?likeCount) (COUNT(?commentText) AS ?commentCount)";
    private static final String OWN_POSTS = "?author sn:post ?post .";
    private static final String OWN_AND_SHARED_POSTS = "{ ?author sn:post ?post } UNION { ?author sn:shares ?post }";
    private static final String FOLLOWEES = "<%s> sn:followList ?list .\n  ?list sn:follows ?author .";
    private static final String FOLLOWEES_AND_VIEWER =
            "{ <%1$s> sn:followList ?list . ?list sn:follows ?author } UNION { VALUES ?author { <%1$s> } }";
    private static final String NEWEST_FIRST = "ORDER BY DESC(?created)\n";

    public boolean hasLimit() {
        return this == TOP_20 || this == NEWEST_20 || this == FEED;
    }

    /** Returns whether the query needs {@link Variant#DATED_CONTAINERS}. */
    public boolean readsTimelines() {
        return this == NEWEST_20 || this == NEW_SINCE || this == FEED;
    }

    /** Returns the {@code xsd:dateTime} of a {@link World#getDateSecond}. */
    public static RdfTerm formatDate(int second) {
        String turtle =
                LiteralWriter.appendDateTime(second, new AsciiBuffer(64)).toString();
        return RdfTerm.ofLiteral(
                turtle.substring(1, turtle.lastIndexOf('"')), "http://www.w3.org/2001/XMLSchema#dateTime", null);
    }

    /** The inverse of {@link #formatDate}. */
    public static int parseDate(RdfTerm date) {
        OffsetDateTime time = OffsetDateTime.parse(date.value());
        return (28 * (time.getMonthValue() - 1) + time.getDayOfMonth() - 1) * 86_400
                + time.toLocalTime().toSecondOfDay();
    }

    /** Returns the parameters of the first page, or null if the query has none. */
    @Nullable
    Map<String, RdfTerm> createParameters() {
        return this == FEED ? Map.of(UNTIL_PARAMETER, formatDate(NOW_SECOND + 86_400)) : null;
    }

    String formatQuery(String seed) {
        String query = switch (this) {
            case ORDERED -> formatHomepage(seed, REACTION_COLUMNS, OWN_POSTS) + NEWEST_FIRST;
            case UNORDERED -> formatHomepage(seed, REACTION_COLUMNS, OWN_POSTS);
            case TOP_20 ->
                formatHomepage(seed, COUNT_COLUMNS, OWN_POSTS) + "GROUP BY ?post ?created ?authorName ?text\n"
                        + NEWEST_FIRST + "LIMIT " + LIMIT + "\n";
            case HUB -> formatHomepage(seed, REACTION_COLUMNS, OWN_AND_SHARED_POSTS) + NEWEST_FIRST;
            case CELEBRITY -> """
                    SELECT ?post ?created ?authorName ?text WHERE {
                      <%s> foaf:name ?authorName ; sn:post ?post .
                      ?post dc:created ?created ; sn:text ?text .
                    }
                    """.formatted(seed);
            case NEWEST_20 -> formatTimeline(FOLLOWEES.formatted(seed), "") + "LIMIT " + LIMIT + "\n";
            case FEED ->
                formatTimeline(FOLLOWEES_AND_VIEWER.formatted(seed), " FILTER(?modified < ?" + UNTIL_PARAMETER + ")")
                        + "LIMIT " + LIMIT + "\n";
            case NEW_SINCE ->
                formatTimeline(
                        FOLLOWEES.formatted(seed),
                        " FILTER(?modified >= " + LiteralWriter.appendDateTime(SINCE_SECOND, new AsciiBuffer(64))
                                + ")");
        };
        return PREFIXES + query;
    }

    private static String formatTimeline(String authorPattern, String filter) {
        return """
                PREFIX ldp: <http://www.w3.org/ns/ldp#>
                PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
                SELECT ?post ?modified ?authorName ?text WHERE {
                  %s
                  ?author foaf:name ?authorName ; sn:timeline ?timeline .
                  ?timeline ldp:contains ?post .
                  ?post dc:modified ?modified ; sn:text ?text .%s
                }
                ORDER BY DESC(?modified)
                """.formatted(authorPattern, filter);
    }

    private static String formatHomepage(String webId, String extraColumns, String postPattern) {
        return """
                SELECT ?post ?created ?authorName ?text %s WHERE {
                  <%s> sn:city ?city ; sn:followList ?list .
                  ?list sn:follows ?author .
                  ?author foaf:name ?authorName .
                  %s
                  ?post sn:mentions ?city ; dc:created ?created ; sn:text ?text .
                  OPTIONAL {
                    { ?post sn:like ?like . ?like sn:likedBy ?liker }
                    UNION
                    { ?post sn:comment ?comment . ?comment sn:text ?commentText }
                  }
                }
                """.formatted(extraColumns, webId, postPattern);
    }
}
