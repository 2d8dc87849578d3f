import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.fetch.credential.DpopSignIn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads a query's rows with DpopSignIn, and takes ROW_DELAY_MS for each. Arguments: SERVER CREDENTIAL_FILE ROW_DELAY_MS SPARQL. */
public class SlowConsumer {
    public static void main(String[] arguments) throws InterruptedException {
        DpopSignIn signIn = DpopSignIn.ofSession(() -> readCredential(Path.of(arguments[1])));
        LtqClient client = LtqClient.newBuilder(List.of(URI.create(arguments[0]))).setSignIn(signIn).build();
        try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder(arguments[3]).setTimeoutMs(60_000).build())) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.Row) {
                    Thread.sleep(Long.parseLong(arguments[2]));
                } else if (event instanceof QueryEvent.End end) {
                    System.out.println("END " + end.status() + " rowCount=" + end.rowCount() + " reasons=" + end.reasons());
                }
            }
        }
        System.exit(0);
    }

    private static PodCredential.Dpop readCredential(Path file) {
        try {
            return (PodCredential.Dpop) Json.decodeValue(Files.readAllBytes(file), PodCredential.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
