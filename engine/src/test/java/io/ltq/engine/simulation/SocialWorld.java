package io.ltq.engine.simulation;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A generated homepage for the benchmarks: 1,000 friends with heavy-tailed numbers of posts and likes. Rows cluster:
 * one friend in ten mentions the city in 60% of posts, the others in 2%. One friend in twenty times out.
 */
final class SocialWorld {
    static final String PATTERNS =
            "<me> :follows ?friend . ?friend :item ?post . ?post :city 'Lyon' ; :text ?text ; :like ?like . ?like :by ?fan";

    private static final int FRIEND_COUNT = 1_000;

    private final long seed;
    private final int hubLinkCount;
    private final Map<String, FetchResult> responsesByPath = new HashMap<>();

    SocialWorld(long seed, int hubLinkCount) {
        this.seed = seed;
        this.hubLinkCount = hubLinkCount;
    }

    FetchResult getResponse(String path) {
        return responsesByPath.computeIfAbsent(path, this::generateResponse);
    }

    int getDelayMillis(String path) {
        return getResponse(path) instanceof FetchResult.Missed
                ? 3_000
                : createRandom(path + "?delay").nextInt(20, 400);
    }

    private FetchResult generateResponse(String path) {
        SplittableRandom random = createRandom(path);
        if (path.endsWith("/card") && random.nextInt(20) == 0) {
            return new FetchResult.Missed(Reason.TIMEOUT, 0);
        }
        StringBuilder turtle = new StringBuilder("<" + path + "> :note '" + "unused ".repeat(100) + "'");
        if (path.equals("me")) {
            appendLinks(turtle, ":follows <pod%d/card>", FRIEND_COUNT);
            turtle.append("; :follows <hub>");
        } else if (path.equals("hub")) {
            appendLinks(turtle, ":item <member%d/post0>", hubLinkCount);
        } else if (path.endsWith("/card")) {
            appendLinks(turtle, ":item <" + path.replace("card", "post%d>"), drawLinkCount(random));
        } else if (path.contains("/like")) {
            turtle.append("; :by <pod").append(random.nextInt(2_000_000)).append("/card>");
        } else {
            boolean isLocalPod =
                    createRandom(path.substring(0, path.indexOf('/'))).nextInt(10) == 0;
            turtle.append(random.nextInt(100) < (isLocalPod ? 60 : 2) ? "; :city 'Lyon'" : "; :city 'Oslo'");
            turtle.append("; :text '").append(path).append(" says".repeat(20)).append("'");
            appendLinks(turtle, ":like <" + path + "/like%d>", drawLinkCount(random));
        }
        return SimulatedWeb.createTurtle(turtle.append(" ."));
    }

    private SplittableRandom createRandom(String key) {
        return new SplittableRandom((seed << 32) + key.hashCode());
    }

    /** Draws from a Pareto distribution that is cut off at 50. */
    private static int drawLinkCount(SplittableRandom random) {
        return (int) Math.min(50, Math.pow(1 - random.nextDouble(), -0.7));
    }

    private static void appendLinks(StringBuilder turtle, String template, int linkCount) {
        for (int index = 0; index < linkCount; index++) {
            turtle.append("; ").append(template.formatted(index));
        }
    }
}
