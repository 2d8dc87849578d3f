package io.ltq.server.idempotency;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The registrar of {@code member}, through its forward port. */
record RemoteRegistrar(Forwarder forwarder, Member member) implements RegistrarCalls {
    private static final String VOTE_PATH = "/internal/key-votes";
    private static final String BINDING_PATH = "/internal/key-bindings";
    private static final String PAGE_PATH = "/internal/key-pages";

    /** Serves the calls to {@code registrar}. */
    static void addRoutes(Router router, RegistrarCalls registrar) {
        addRoute(router, VOTE_PATH, Proposal.class, registrar::requestVote);
        addRoute(router, BINDING_PATH, KeyBinding.class, registrar::addBinding);
        addRoute(router, PAGE_PATH, PageRequest.class, registrar::readPage);
    }

    @Override
    public CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
        return sendCall(VOTE_PATH, proposal, KeyBinding.class);
    }

    @Override
    public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
        return sendCall(BINDING_PATH, binding, KeyBinding.class);
    }

    @Override
    public CompletableFuture<PageReply> readPage(PageRequest request) {
        return sendCall(PAGE_PATH, request, PageReply.class);
    }

    private <R> CompletableFuture<R> sendCall(String path, Object request, Class<R> replyType) {
        return CompletableFuture.completedFuture(Buffer.buffer(Json.encodeValue(request)))
                .thenCompose(body -> forwarder.postBody(member, path, body).toCompletionStage())
                .thenApply(body -> Json.decodeValue(body.getBytes(), replyType));
    }

    private static <T> void addRoute(
            Router router, String path, Class<T> requestType, Function<T, CompletableFuture<?>> handler) {
        router.post(path).handler(ApiCall.createHandler(call -> {
            if (!call.isForwarded()) {
                throw new LtqException(ErrorCode.NOT_FOUND, "only nodes may call " + path);
            }
            return call.receiveBody()
                    .compose(unused -> call.adaptFuture(
                            handler.apply(Json.decodeValue(call.getBody().getBytes(), requestType))))
                    .compose(call::sendJson);
        }));
    }
}
