package io.ltq.system.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a document, as one user sees it. Its subject is its URL with the fragment {@code it}.
 *
 * @param reader the user to whose credential this variant was served; null if it was served without one, or is the same for all
 */
record Document(
        String url,
        List<String> followedUrls,
        List<String> postUrls,
        String text,
        @Nullable String reader) {
    static final String VOCABULARY = "urn:example:";

    static String getSubject(String url) {
        return url + "#it";
    }

    byte[] encodeTurtle() {
        StringBuilder turtle = new StringBuilder("@prefix : <" + VOCABULARY + "> .\n<#it> :text \"" + text + "\"");
        followedUrls.forEach(target -> turtle.append(" ;\n :follows <" + getSubject(target) + ">"));
        postUrls.forEach(target -> turtle.append(" ;\n :post <" + getSubject(target) + ">"));
        return turtle.append(" .\n").toString().getBytes(StandardCharsets.UTF_8);
    }
}
