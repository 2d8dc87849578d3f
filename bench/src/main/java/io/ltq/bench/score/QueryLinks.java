package io.ltq.bench.score;

import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The links that one workload query follows, taken from the world's model. The hub's own links are left out. */
public record QueryLinks(World world, Submission submission) {
    public boolean isHomepage() {
        return submission.shape() != QueryShape.CELEBRITY;
    }

    public long getSeed() {
        return world.getProfile(isHomepage() ? submission.viewer() : World.CELEBRITY_POD);
    }

    public LongList listLinks(long document, long epochMillis) {
        LongList links = new LongArrayList();
        if (isHomepage() && document == getSeed()) {
            world.forEachSeedLink(submission.viewer(), links::add);
        } else if (isHomepage() || document == getSeed()) {
            world.forEachLink(document, epochMillis, false, links::add);
        }
        return links;
    }
}
