import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.fetch.credential.DpopSignIn;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;

/** Runs a query, and again IDLE_MS after the token request. Arguments: SERVER ISSUER IDLE_MS SPARQL. */
public class IdleSignIn {
    public static void main(String[] arguments) throws InterruptedException {
        PodCredential.ClientCredentials credentials = new PodCredential.ClientCredentials(arguments[1], "app", "secret");
        HttpClient httpClient = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        // Loads the classes of a token request, so that the next one is fast.
        DpopSignIn.ofClientCredentials(credentials, httpClient).getPodCredential();
        DpopSignIn signIn = DpopSignIn.ofClientCredentials(credentials, httpClient);
        LtqClient client = LtqClient.newBuilder(List.of(URI.create(arguments[0]))).setSignIn(signIn).build();
        // Requests the token 700 ms into a second, so that its exp claim precedes the end of expires_in by 700 ms.
        Thread.sleep(1700 - System.currentTimeMillis() % 1000);
        long requestedAtMillis = System.currentTimeMillis();
        signIn.getPodCredential();
        runQuery(client, arguments[3]);
        Thread.sleep(requestedAtMillis + Long.parseLong(arguments[2]) - System.currentTimeMillis());
        runQuery(client, arguments[3]);
        System.exit(0);
    }

    private static void runQuery(LtqClient client, String query) {
        try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder(query).build())) {
            for (QueryEvent event : stream) {
                if (event instanceof QueryEvent.End end) {
                    System.out.println("END " + end.status() + " rowCount=" + end.rowCount() + " reasons=" + end.reasons());
                }
            }
        } catch (LtqException e) {
            System.out.println("FAILED " + e.getCode() + " " + e.getDetail());
        }
    }
}
