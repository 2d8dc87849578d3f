package io.ltq.system.interop;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Three users who follow each other. Each has a public post and one for friends; only Bob is everyone's friend. */
final class SocialNetwork {
    static final List<String> USER_NAMES = List.of("alice", "bob", "carol");
    private static final String EVERYONE = "acl:agentClass foaf:Agent";

    private static final Map<String, List<String>> FRIENDS_BY_USER =
            Map.of("alice", List.of("bob"), "bob", List.of("alice", "carol"), "carol", List.of("bob"));

    private final Map<String, SolidUser> usersByName = new HashMap<>();

    SocialNetwork(SolidServer server) throws IOException {
        for (String name : USER_NAMES) {
            usersByName.put(name, new SolidUser(server, name));
        }
        for (String name : USER_NAMES) {
            writeProfile(name);
            writePosts(name);
        }
    }

    SolidUser getUser(String name) {
        return usersByName.get(name);
    }

    String formatHomepageQuery(String viewerName) {
        return """
                PREFIX ex: <urn:example:>
                PREFIX ldp: <http://www.w3.org/ns/ldp#>
                SELECT ?text {
                  <%s> ex:follows ?author .
                  ?author ex:posts ?container .
                  ?container ldp:contains ?post .
                  ?post ex:text ?text ; ex:created ?created .
                }
                ORDER BY DESC(?created)
                """.formatted(getUser(viewerName).getWebId());
    }

    void setFriends(String name, List<String> friendNames) throws IOException {
        getUser(name).putAccessControlList("friends/", "acl:agent " + formatWebIds(friendNames));
    }

    void restoreFriends(String name) throws IOException {
        setFriends(name, FRIENDS_BY_USER.get(name));
    }

    private void writeProfile(String name) throws IOException {
        List<String> otherNames =
                USER_NAMES.stream().filter(other -> !other.equals(name)).toList();
        getUser(name).putDocument("profile/card", "text/turtle", """
                <#me> <http://www.w3.org/ns/solid/terms#oidcIssuer> </> ;
                    <urn:example:follows> %s ;
                    <urn:example:posts> <../public/>, <../friends/> .
                """.formatted(formatWebIds(otherNames)));
    }

    /** Friend-only posts are newer than public ones, and within each kind Carol's is the newest. */
    private void writePosts(String name) throws IOException {
        SolidUser user = getUser(name);
        int index = USER_NAMES.indexOf(name);
        user.putDocument("public/caf%C3%A9", "text/turtle", """
                <> <urn:example:text> "%s at the café" ; <urn:example:created> %d .
                """.formatted(name, index));
        user.putDocument("public/photo.png", "image/png", "not RDF");
        user.putDocument("friends/post", "application/ld+json", """
                {"@id": "", "urn:example:text": "%s to friends", "urn:example:created": %d}
                """.formatted(name, USER_NAMES.size() + index));
        user.putAccessControlList("public/", EVERYONE);
        restoreFriends(name);
    }

    private String formatWebIds(List<String> names) {
        return names.stream().map(name -> "<" + getUser(name).getWebId() + ">").collect(Collectors.joining(", "));
    }
}
