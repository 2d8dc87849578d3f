import io.ltq.api.*;
import io.ltq.api.client.*;
import java.net.URI;
import java.nio.file.*;
import java.util.*;

/** Arguments: servers, a file with the current pod credential, a query id or "-" to submit, and the query. Prints one line per event. */
class RenewingClient {
    public static void main(String[] arguments) {
        SignIn session = new SignIn() {
            public Map<String, String> createHeaders(String method, URI url) {
                return Map.of();
            }

            public PodCredential getPodCredential() {
                try {
                    return Json.MAPPER.readValue(Files.readString(Path.of(arguments[1])), PodCredential.class);
                } catch (java.io.IOException failure) {
                    throw new java.io.UncheckedIOException(failure);
                }
            }
        };
        LtqClient client = LtqClient.newBuilder(Arrays.stream(arguments[0].split(",")).map(URI::create).toList())
                .setSignIn(session).setRetryTimeout(java.time.Duration.ofSeconds(25)).build();
        try (QueryStream stream = arguments[2].equals("-")
                ? client.submitQuery(Json.MAPPER.convertValue(Map.of("query", arguments[3], "timeoutMs", 60_000), QueryRequest.class))
                : client.resumeQuery(arguments[2], 0)) {
            String id = arguments[2];
            for (QueryEvent event : stream) {
                id = event instanceof QueryEvent.Accepted first ? first.id() : id;
                System.out.println(event instanceof QueryEvent.Accepted accepted ? "Accepted " + accepted.id()
                        : event instanceof QueryEvent.End end ? "End " + end.status() : event.getClass().getSimpleName());
            }
            System.out.println("Manifest " + client.getManifest(id).status());
        } catch (LtqException failure) {
            System.out.println("Failed " + failure.getCode() + " " + failure.getDetail());
        }
        System.exit(0);
    }
}
