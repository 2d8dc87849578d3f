package io.ltq.engine.performance;

import io.ltq.engine.rdf.SourceDocument;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Renders documents of the reference world, as one viewer reads them. */
final class WorldDocuments {
    private static final int VIEWER = 1_000;
    private static final World WORLD =
            new World(WorldSettings.of(), OriginLayout.ofPortRange(true, List.of("pods.test"), 9000, 16));

    private WorldDocuments() {}

    static List<SourceDocument> renderHomepage() {
        LongArrayList homepage = new LongArrayList();
        WORLD.forEachSeedLink(VIEWER, homepage::add);
        for (int index = 0; index < homepage.size(); index++) {
            WORLD.forEachLink(homepage.getLong(index), 0, false, homepage::add);
        }
        return renderDocuments(homepage.toLongArray());
    }

    static List<SourceDocument> renderHub() {
        return renderDocuments(WORLD.getProfile(World.HUB_POD));
    }

    private static List<SourceDocument> renderDocuments(long... keys) {
        List<SourceDocument> documents = new ArrayList<>();
        for (long key : keys) {
            Response response = WORLD.getResponse(key, VIEWER, 0);
            if (response.getStatus() == 200) {
                documents.add(new SourceDocument(WORLD.getUrl(key), response.getContentType(), response.copyBody()));
            }
        }
        return documents;
    }
}
