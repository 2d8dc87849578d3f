package io.ltq.fetch.cache;

import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.ResponseHead.Field;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.LinkField;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Decides which entity tags can show that a document is unchanged. See journal/bugs/stale-revalidation.md. */
final class Validators {
    private static final String LDP_NAMESPACE = "http://www.w3.org/ns/ldp#";

    private Validators() {}

    /** Returns the entity tag of {@code head}, or null if servers are known to keep such a tag across an edit. */
    static @Nullable String findEntityTag(DocumentUrl url, ResponseHead head) {
        String entityTag = head.getField(Field.ETAG);
        return entityTag == null || isContainer(url, head) || wasJustModified(head) ? null : entityTag;
    }

    /** A container describes its members, but keeps its tag when one of them changes. */
    private static boolean isContainer(DocumentUrl url, ResponseHead head) {
        String links = head.getField(Field.LINK);
        return url.bytes()[url.findPathEnd() - 1] == '/'
                || (links != null
                        && links.contains("Container>")
                        && LinkField.listTargets(links, "type").stream()
                                .anyMatch(type -> type.startsWith(LDP_NAMESPACE) && type.endsWith("Container")));
    }

    /** A tag that is derived from the modification time in seconds survives a second edit within that second. */
    private static boolean wasJustModified(ResponseHead head) {
        Instant modifiedAt = head.getTime(Field.LAST_MODIFIED);
        Instant respondedAt = modifiedAt == null ? null : head.getTime(Field.DATE);
        return modifiedAt != null && respondedAt != null && !respondedAt.isAfter(modifiedAt.plusSeconds(1));
    }
}
