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

    /** A 304 confirms a claim only together with a full transfer in {@code transferRange}. */
    private static final class Claim {
        final String queryId;
        final TimeRange arrivalRange;
        final TimeRange transferRange;
        boolean isRequested;
        boolean isTransferred;

        Claim(String queryId, TimeRange arrivalRange, TimeRange transferRange) {
            this.queryId = queryId;
            this.arrivalRange = arrivalRange;
            this.transferRange = transferRange;
        }

        /** Returns whether the claim is confirmed by this request and the earlier ones, in whatever order. */
        boolean applyRequest(RequestLog.Entry request) {
            long arrivalMillis = request.arrivalEpochMicros() / 1_000;
            isRequested |= (request.status() == 200 || request.status() == 304) && arrivalRange.contains(arrivalMillis);
            isTransferred |= request.status() == 200 && transferRange.contains(arrivalMillis);
            return isRequested && isTransferred;
        }
    }

    private final PodContent content;
    private final Assumptions assumptions;
    private final Map<Key, Queue<Claim>> openClaims = new ConcurrentHashMap<>();

    RequestClaims(PodContent content, Assumptions assumptions) {
        this.content = content;
        this.assumptions = assumptions;
    }

    void addClaims(QueryRecord record) {
        Manifest manifest = record.manifest();
        if (manifest == null) {
            return;
        }
        EntryVerifier entries = new EntryVerifier(content, record, manifest, assumptions);
        for (ManifestEntry entry : manifest.documents()) {
            if (entry.outcome() == Outcome.READ && AnswerVerifier.hasRequiredFields(entry)) {
                Key key = new Key(content.resolveUrl(entry.url()), entries.getRequester(entry));
                openClaims
                        .computeIfAbsent(key, absent -> new ConcurrentLinkedQueue<>())
                        .add(new Claim(manifest.id(), entries.getArrivalRange(entry), entries.getTransferRange(entry)));
            }
        }
    }

    void confirmClaims(RequestLog.Entry request) {
        Queue<Claim> claims = openClaims.get(new Key(request.document(), request.user()));
        if (claims != null) {
            claims.removeIf(claim -> claim.applyRequest(request));
        }
    }

    List<Violation> listUnconfirmedClaims() {
        return openClaims.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(claim -> describeClaim(entry.getKey(), claim)))
                .toList();
    }

    private Violation describeClaim(Key key, Claim claim) {
        String url = content.getUrl(key.document());
        return new Violation(
                Check.FRESHNESS,
                claim.queryId,
                claim.isRequested
                        ? url + " was revalidated for user " + key.user() + ", but not transferred in "
                                + claim.transferRange
                        : "no pod served " + url + " to user " + key.user() + " in " + claim.arrivalRange);
    }
}
