import io.ltq.api.Json;
import io.ltq.api.Reachability;
import io.ltq.simulator.auth.TokenIssuer;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldDescriptor;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Prints a seeded sample of unordered homepage queries as JSON. Takes the path of world.json and the sample size. */
public final class HomepageQueries {
    private HomepageQueries() {}

    public static void main(String[] arguments) throws IOException {
        WorldDescriptor descriptor = Json.MAPPER.readValue(new File(arguments[0]), WorldDescriptor.class);
        World world = new World(descriptor.settings(), descriptor.layout());
        Workload workload = new Workload(world);
        TokenIssuer issuer = new TokenIssuer(world);
        Random random = new Random(1);
        List<LtqRunner.Query> queries = new ArrayList<>();
        while (queries.size() < Integer.parseInt(arguments[1])) {
            WorkloadQuery query = workload.sampleQuery(QueryShape.UNORDERED, random, System.currentTimeMillis());
            String token = issuer.mintToken(query.viewer(), Instant.now().plus(Duration.ofDays(1)));
            queries.add(new LtqRunner.Query(
                    "u" + query.viewer(), query.sparql(), query.seed(), Reachability.Rule.QUERY, token));
        }
        System.out.println(Json.MAPPER.writeValueAsString(queries));
    }
}
