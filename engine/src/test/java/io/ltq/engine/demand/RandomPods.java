package io.ltq.engine.demand;

import io.ltq.api.Reason;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.spi.FetchResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * A fixed web that meets the conditions under which {@code demand} has the rows of {@code query}. A triple is in its
 * subject's own documents, and a listing repeats all values of a member or none.
 */
final class RandomPods {
    private static final int DOCUMENT_COUNT = 40;
    private static final String SEE_ALSO = " <http://www.w3.org/2000/01/rdf-schema#seeAlso> ";

    private final Map<String, FetchResult> responsesByPath = new HashMap<>();

    /** With {@code isSymmetric}, a link is in its object's document too, as inverse steps need, and no document fails. */
    RandomPods(Random random, boolean isSymmetric) {
        List<String> values = new ArrayList<>();
        List<StringBuilder> bodies = new ArrayList<>();
        for (int node = 0; node < DOCUMENT_COUNT; node++) {
            String subject = "<d" + node + "> :value ";
            values.add(random.ints(1 + random.nextInt(7) / 5, 0, 7)
                    .mapToObj(value -> subject + (value == 6 && random.nextInt(3) == 0 ? "'text'" : value) + " . ")
                    .collect(Collectors.joining()));
            bodies.add(new StringBuilder(values.get(node)));
        }
        // A document that lists values is read or not depending on the rule, so it lists none that only it would
        // supply.
        BitSet failingNodes = new BitSet();
        random.ints(isSymmetric ? 0 : 5, 2, DOCUMENT_COUNT).forEach(failingNodes::set);
        for (int node = 0; node < DOCUMENT_COUNT; node++) {
            boolean isListing = random.nextBoolean();
            for (int count = node == 0 ? 14 : 2 + random.nextInt(isSymmetric ? 3 : 6); count > 0; count--) {
                int target = random.nextInt(DOCUMENT_COUNT);
                String link = "<d" + node + "> :" + "ppqqr".charAt(random.nextInt(5)) + " <d" + target + "> . ";
                bodies.get(node).append(link).append(isListing && !failingNodes.get(target) ? values.get(target) : "");
                bodies.get(target).append(isSymmetric ? link : "");
            }
        }
        for (int node = 0; node < DOCUMENT_COUNT; node++) {
            addResponses("d" + node, bodies.get(node).toString(), failingNodes.get(node), random);
        }
    }

    void installInto(SimulatedWeb web) {
        responsesByPath.forEach(web::putResponse);
    }

    private void addResponses(String path, String body, boolean isFailing, Random random) {
        int kind = random.nextInt(8);
        if (isFailing) {
            responsesByPath.put(
                    path, kind < 4 ? new FetchResult.Denied(403) : new FetchResult.Missed(Reason.TIMEOUT, 0));
        } else if (kind > 1) {
            responsesByPath.put(path, SimulatedWeb.createTurtle(body));
        } else {
            responsesByPath.put(path + "-other", SimulatedWeb.createTurtle(body));
            responsesByPath.put(
                    path,
                    kind == 0
                            ? SimulatedWeb.createRedirect(path + "-other")
                            : SimulatedWeb.createTurtle("<" + path + ">" + SEE_ALSO + "<" + path + "-other> ."));
        }
    }
}
