package io.ltq.simulator.world;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The documents that one homepage reaches, each once, in breadth-first order. */
record HomepageSample(World world, int viewer, LongArrayList documents) {
    static final long NOW_MILLIS = 1_800_000_000_000L;
    static final OriginLayout LAYOUT = OriginLayout.ofPortRange(false, List.of("127.0.0.1"), 11_000, 64);

    static World createWorld(Variant... variants) {
        return new World(WorldSettings.of(variants), LAYOUT);
    }

    static Stream<WorkloadQuery> sampleQueries(World world, int count) {
        Workload workload = new Workload(world);
        SplittableRandom random = new SplittableRandom(7);
        return Stream.generate(() -> workload.sampleQuery(random, NOW_MILLIS)).limit(count);
    }

    static Stream<HomepageSample> sampleHomepages(World world, int count) {
        return sampleQueries(world, count).map(query -> traverseHomepage(world, query.viewer()));
    }

    static HomepageSample traverseHomepage(World world, int viewer) {
        HomepageSample sample = new HomepageSample(world, viewer, new LongArrayList());
        LongOpenHashSet reached = new LongOpenHashSet(20_000);
        LongConsumer enqueue = document -> {
            if (reached.add(document)) {
                sample.documents.add(document);
            }
        };
        enqueue.accept(world.getProfile(viewer));
        world.forEachSeedLink(viewer, enqueue);
        for (int index = 1; index < sample.documents.size(); index++) {
            long document = sample.documents.getLong(index);
            if (sample.isAnswered(document) && sample.getStatus(document) < 400) {
                world.forEachLink(document, NOW_MILLIS, false, enqueue);
            }
        }
        return sample;
    }

    int getStatus(long document) {
        return world.getStatus(document, viewer, NOW_MILLIS);
    }

    boolean isAnswered(long document) {
        return world.getHealth(PodContent.getPod(document), NOW_MILLIS) == PodHealth.WORKING;
    }

    boolean isShareable(long document) {
        return world.getStatus(document, PodContent.ANONYMOUS, NOW_MILLIS) == 200;
    }

    LongStream streamReadDocuments() {
        return documents.longStream().filter(document -> isAnswered(document) && getStatus(document) == 200);
    }
}
