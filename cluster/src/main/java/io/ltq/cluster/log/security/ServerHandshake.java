package io.ltq.cluster.log.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.bookkeeper.auth.AuthCallbacks;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;

/**
 * The bookie's side of the handshake: it replies with the bookie id. BookKeeper upgrades to TLS only at the client's
 * request, so this is also where a client without a verified certificate is refused. Instantiated by reflection.
 */
public final class ServerHandshake implements BookieAuthProvider.Factory {
    private String bookieId = "";
    private boolean isTlsRequired;

    @Override
    public void init(ServerConfiguration configuration) {
        bookieId = configuration.getBookieId();
        isTlsRequired = configuration.containsKey(BookieTlsFactory.CONTEXTS_PROPERTY);
    }

    @Override
    public BookieAuthProvider newProvider(
            BookieConnectionPeer connection, AuthCallbacks.GenericCallback<Void> completion) {
        return (request, reply) -> {
            if (isTlsRequired && connection.getProtocolPrincipals().isEmpty()) {
                connection.disconnect();
                return;
            }
            completion.operationComplete(BKException.Code.OK, null);
            reply.operationComplete(BKException.Code.OK, AuthToken.wrap(bookieId.getBytes(UTF_8)));
        };
    }

    @Override
    public String getPluginName() {
        return BookieSecurity.PLUGIN_NAME;
    }
}
