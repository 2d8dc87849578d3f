package io.ltq.system.simulation;

import io.ltq.api.QueryRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The queries of the simulated clients: the posts of the pods that a seed follows. Each can also be evaluated without the engine. */
enum FeedQuery {
    UNORDERED("SELECT ?post ?text { %s ?post :text ?text }"),
    ORDERED("SELECT ?post ?text { %s ?post :text ?text } ORDER BY ?text"),
    OPTIONAL_TEXT("SELECT ?post ?text { %s OPTIONAL { ?post :text ?text } }");

    /** The URLs that the rule reaches, and each row as its values by variable. */
    record Answer(Set<String> reachedUrls, List<Map<String, String>> rows) {}

    private final String template;

    FeedQuery(String template) {
        this.template = template;
    }

    QueryRequest createRequest(String seedUrl) {
        String pattern = "<" + Document.getSubject(seedUrl) + "> :follows ?author . ?author :post ?post .";
        return QueryRequest.newBuilder("PREFIX : <" + Document.VOCABULARY + "> " + template.formatted(pattern))
                .build();
    }

    Answer evaluateOver(String seedUrl, Map<String, Document> documentsByUrl) {
        Answer answer = new Answer(new HashSet<>(Set.of(seedUrl)), new ArrayList<>());
        Document seed = documentsByUrl.get(seedUrl);
        for (String authorUrl : seed == null ? List.<String>of() : seed.followedUrls()) {
            answer.reachedUrls().add(authorUrl);
            Document author = documentsByUrl.get(authorUrl);
            for (String postUrl : author == null ? List.<String>of() : author.postUrls()) {
                answer.reachedUrls().add(postUrl);
                Document post = documentsByUrl.get(postUrl);
                if (post != null) {
                    answer.rows().add(Map.of("post", Document.getSubject(postUrl), "text", post.text()));
                } else if (this == OPTIONAL_TEXT) {
                    answer.rows().add(Map.of("post", Document.getSubject(postUrl)));
                }
            }
        }
        return answer;
    }
}
