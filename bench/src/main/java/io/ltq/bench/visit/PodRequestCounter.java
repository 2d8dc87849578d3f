package io.ltq.bench.visit;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.tail.ArrivalSource;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.world.World;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts a query's requests from the pods' records. Those with its viewer's credential are its own. An anonymous one names
 * no query, so one such request counts for each document that the query fetched or listed in {@code prefetch}.
 */
record PodRequestCounter(World world, ArrivalSource arrivals) {
    /** {@code previousUrls} are those of the previous query's manifest, which the engine may prefetch. */
    VisitStep.PodRequests countRequests(
            QueryRecord record, Manifest manifest, Collection<String> previousUrls, Set<String> rowPostUrls) {
        Collection<String> prefetchUrls = record.submission().request().prefetch();
        Set<Long> anonymousDocuments = resolveUrls(Stream.concat(
                prefetchUrls.stream(),
                manifest.documents().stream()
                        .filter(entry -> entry.reused() == null)
                        .map(ManifestEntry::url)));
        Set<Long> rowPosts = resolveUrls(rowPostUrls.stream());
        Stream<String> urls = Stream.of(
                        prefetchUrls.stream(),
                        previousUrls.stream(),
                        manifest.documents().stream().map(ManifestEntry::url))
                .flatMap(stream -> stream);
        int totalCount = 0;
        int rowPostCount = 0;
        for (Arrival arrival : arrivals.fetchArrivals(urls, record.submission().scheduledEpochMillis())) {
            if (arrival.user() == record.submission().viewer()
                    || (arrival.user() == PodContent.ANONYMOUS && anonymousDocuments.remove(arrival.document()))) {
                totalCount++;
                rowPostCount += rowPosts.remove(arrival.document()) ? 1 : 0;
            }
        }
        long demandedUrlCount = manifest.documents().stream()
                .filter(entry -> entry.speculative() == null)
                .count();
        return new VisitStep.PodRequests(totalCount, rowPostCount, (int) demandedUrlCount);
    }

    private Set<Long> resolveUrls(Stream<String> urls) {
        return urls.map(world::resolveUrl).collect(Collectors.toCollection(HashSet::new));
    }
}
