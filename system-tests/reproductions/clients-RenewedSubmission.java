import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.api.client.SignIn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs QUERY on SERVER with the current bearer token of TOKEN_FILE as its pod credential. Prints the id and the status. */
class RenewedSubmission {
    public static void main(String[] arguments) {
        SignIn session = new SignIn() {
            @Override
            public Map<String, String> createHeaders(String method, URI url) {
                return Map.of();
            }

            @Override
            public PodCredential getPodCredential() {
                try {
                    return new PodCredential.Bearer(Files.readString(Path.of(arguments[1])));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        LtqClient client = LtqClient.newBuilder(List.of(URI.create(arguments[0]))).setSignIn(session).build();
        try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder(arguments[2]).build())) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.Accepted accepted) {
                    System.out.println(accepted.id());
                } else if (event instanceof QueryEvent.End end) {
                    System.out.println(end.status());
                }
            }
        }
    }
}
