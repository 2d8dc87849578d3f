package io.ltq.bench.verify;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.RequestLog;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The requests that manifests claim with {@code fetchedAt} and {@code access}, matched with the pods' request log.
 * Threads add claims concurrently; one thread then confirms them.
 */
final class RequestClaims {
    private record Key(long document, int user) {}

    private record Claim(String queryId, TimeRange arrivalRange) {}

    private final PodContent content;
    private final long clockSkewMillis;
    private final Map<Key, Queue<Claim>> openClaims = new ConcurrentHashMap<>();

    RequestClaims(PodContent content, long clockSkewMillis) {
        this.content = content;
        this.clockSkewMillis = clockSkewMillis;
    }

    void addClaims(QueryRecord record) {
        Manifest manifest = record.manifest();
        if (manifest == null) {
            return;
        }
        EntryVerifier entries = new EntryVerifier(content, record, clockSkewMillis);
        for (ManifestEntry entry : manifest.documents()) {
            if (entry.outcome() == Outcome.READ && AnswerVerifier.hasRequiredFields(entry)) {
                Key key = new Key(content.resolveUrl(entry.url()), entries.getRequester(entry));
                openClaims
                        .computeIfAbsent(key, absent -> new ConcurrentLinkedQueue<>())
                        .add(new Claim(manifest.id(), entries.getArrivalRange(entry)));
            }
        }
    }

    void confirmClaims(RequestLog.Entry request) {
        Queue<Claim> claims = openClaims.get(new Key(request.document(), request.user()));
        if (claims != null && (request.status() == 200 || request.status() == 304)) {
            claims.removeIf(claim -> claim.arrivalRange().contains(request.arrivalEpochMicros() / 1_000));
        }
    }

    List<Violation> listUnconfirmedClaims() {
        return openClaims.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(claim -> describeClaim(entry.getKey(), claim)))
                .toList();
    }

    private Violation describeClaim(Key key, Claim claim) {
        return new Violation(
                Check.FRESHNESS,
                claim.queryId(),
                "no pod served " + content.getUrl(key.document()) + " to user " + key.user() + " in "
                        + claim.arrivalRange());
    }
}
