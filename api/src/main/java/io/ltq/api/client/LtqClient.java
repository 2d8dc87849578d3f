package io.ltq.api.client;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.Manifest;
import io.ltq.api.Outcome;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStatus;
import io.ltq.api.QueryStream;
import io.ltq.api.RowPage;
import io.ltq.api.TokenClaims;
import io.ltq.api.client.RetryingTransport.Call;
import io.ltq.api.client.RetryingTransport.CallKind;
import io.ltq.api.client.RetryingTransport.IdempotencyKey;
import io.ltq.api.client.RetryingTransport.OwnerHeader;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of a cluster. Every call moves to another server when one is unreachable or answers
 * 503, and a stream resumes at its next offset when it is cut or falls silent. Failures are thrown as {@link
 * io.ltq.api.LtqException}.
 *
 * <pre>{@code
 * LtqClient client = LtqClient.newBuilder(servers).setTokenSupplier(session::getAccessToken).build();
 * try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder(sparql).build())) {
 *     for (QueryEvent event : stream) {
 *         if (event instanceof QueryEvent.Row row) {
 *             rows.add(row.rank(), row.bindings());
 *         }
 *     }
 * }
 * }</pre>
 */
public final class LtqClient {
    record ResumeBody(PodCredential podCredential) {}

    private static final String QUERIES_PATH = "/v1/queries";

    @SuppressWarnings("UnnecessaryLambda") // It is compared by identity.
    private static final SignIn ANONYMOUS = (method, url) -> Map.of();

    private static final int KEY_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final RetryingTransport transport;
    private final SignIn signIn;
    private final OwnerCredentials ownerCredentials;
    private final Consumer<ConnectionAttempt> observer;

    private LtqClient(
            RetryingTransport transport,
            SignIn signIn,
            OwnerCredentials ownerCredentials,
            Consumer<ConnectionAttempt> observer) {
        this.ownerCredentials = ownerCredentials;
        this.transport = transport;
        this.signIn = signIn;
        this.observer = observer;
    }

    /** Starts a client for {@code servers}: the base URLs of any nodes of one cluster, or of its load balancer. */
    public static Builder newBuilder(List<URI> servers) {
        return new Builder(servers);
    }

    /** Returns a client for another user that shares this client's connections. */
    public LtqClient withTokenSupplier(Supplier<@Nullable String> newTokenSupplier) {
        return withSignIn(SignIn.ofBearer(newTokenSupplier));
    }

    /** Returns a client for the user of {@code newSignIn} that shares this client's connections. */
    public LtqClient withSignIn(SignIn newSignIn) {
        return new LtqClient(transport, newSignIn, new OwnerCredentials(null), observer);
    }

    /** Returns a client for the queries that another client submitted without a token and with {@code podCredential}. */
    public LtqClient withPodCredential(@Nullable PodCredential podCredential) {
        return new LtqClient(transport, signIn, new OwnerCredentials(podCredential), observer);
    }

    /** Returns a client that shares this client's connections and reports each request on the calling thread. */
    public LtqClient withObserver(Consumer<ConnectionAttempt> newObserver) {
        return new LtqClient(transport, signIn, ownerCredentials, newObserver);
    }

    /** Starts a query and returns once it is accepted. A submission that gets no answer is repeated, and runs once. */
    public SubmittedQuery submitQuery(QueryRequest request) {
        byte[] key = new byte[KEY_BYTES];
        RANDOM.nextBytes(key);
        return sendSubmission(request, new IdempotencyKey(HexFormat.of().formatHex(key), true));
    }

    /** Starts a query, or returns from offset 0 the one that this user has submitted with {@code idempotencyKey}. */
    public SubmittedQuery submitQuery(QueryRequest request, String idempotencyKey) {
        return sendSubmission(request, new IdempotencyKey(idempotencyKey, false));
    }

    private SubmittedQuery sendSubmission(QueryRequest request, IdempotencyKey idempotencyKey) {
        QueryCalls calls = new QueryCalls(request.podCredential());
        EventConnection connection = calls.submitQuery(request, idempotencyKey);
        return new SubmittedQuery(
                this, request, connection.getAccepted(), new ResumingQueryStream(transport, connection, 0, calls));
    }

    /** Returns the stream of query {@code id} from row {@code offset} on. */
    public QueryStream resumeQuery(String id, int offset) {
        return resumeQuery(id, offset, null);
    }

    /** Resumes a query that was submitted with a {@code podCredential}, which the cluster does not store. */
    public QueryStream resumeQuery(String id, int offset, @Nullable PodCredential podCredential) {
        QueryCalls calls = new QueryCalls(podCredential);
        return new ResumingQueryStream(transport, calls.resumeQuery(id, offset, () -> false), offset, calls);
    }

    /** Returns the manifest of an ended query. */
    public Manifest getManifest(String id) {
        return getManifest(id, null, null);
    }

    /** Returns the manifest with only the entries that pass each filter that is not null. */
    public Manifest getManifest(String id, @Nullable Outcome outcome, @Nullable String urlPrefix) {
        StringJoiner filters = new StringJoiner("&", "?", "").setEmptyValue("");
        if (outcome != null) {
            filters.add("outcome=" + outcome.getWireName());
        }
        if (urlPrefix != null) {
            filters.add("urlPrefix=" + URLEncoder.encode(urlPrefix, StandardCharsets.UTF_8));
        }
        return getJson(id, "/manifest" + filters, Manifest.class);
    }

    /** Returns up to {@code limit} rows of an ended query, from index {@code start} of the final order. */
    public RowPage getRows(String id, int start, int limit) {
        return getJson(id, "/rows?start=" + start + "&limit=" + limit, RowPage.class);
    }

    public QueryStatus getStatus(String id) {
        return getJson(id, "", QueryStatus.class);
    }

    /** Stops the traversal of a running query, which then ends as partial. */
    public void cancelQuery(String id) {
        sendJsonCall("DELETE", id, "", (server, body) -> {
            try (body) {
                return body.transferTo(OutputStream.nullOutputStream());
            }
        });
    }

    private <T> T getJson(String id, String suffix, Class<T> type) {
        return sendJsonCall("GET", id, suffix, (server, body) -> {
            try (body) {
                return Json.MAPPER.readValue(body.readAllBytes(), type);
            }
        });
    }

    private <T> T sendJsonCall(String method, String id, String suffix, RetryingTransport.ResponseReader<T> reader) {
        return sendOwnerCall(
                id,
                owner -> new Call(method, formatQueryPath(id) + suffix, null, signIn, owner, null, CallKind.JSON),
                reader);
    }

    /**
     * Sends a call about the query {@code id}. A token normally names its owner, but a cluster without an issuer ignores
     * tokens, so a signed-in client that gets {@code query_not_found} repeats the call with the query's credential. If this
     * client has only resumed the query, that may be a renewed token which has expired since, so the session's comes last.
     */
    private <T> T sendOwnerCall(
            String id, Function<OwnerHeader, Call> calls, RetryingTransport.ResponseReader<T> reader) {
        PodCredential known = ownerCredentials.findCredential(id);
        if (signIn.equals(ANONYMOUS) || ownerCredentials.isFixed()) {
            return transport.sendCall(() -> calls.apply(new OwnerHeader(known, true)), observer, reader);
        }
        Iterator<Supplier<@Nullable PodCredential>> alternatives = List.<Supplier<@Nullable PodCredential>>of(
                        () -> known, signIn::getPodCredential)
                .iterator();
        OwnerHeader owner = new OwnerHeader(known, false);
        while (true) {
            OwnerHeader sent = owner;
            try {
                return transport.sendCall(() -> calls.apply(sent), observer, reader);
            } catch (LtqException failure) {
                do {
                    if (failure.getCode() != ErrorCode.QUERY_NOT_FOUND || !alternatives.hasNext()) {
                        throw failure;
                    }
                    owner = new OwnerHeader(alternatives.next().get(), true);
                } while (owner.credential() == null
                        || owner.equals(sent)
                        || TokenClaims.haveDifferentUsers(known, owner.credential()));
            }
        }
    }

    private static String formatQueryPath(String id) {
        return QUERIES_PATH + "/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
    }

    /** Opens the connections of one stream, with a fixed credential or else the session's. Confined to its reader. */
    private final class QueryCalls implements ResumingQueryStream.Resumer {
        private final @Nullable PodCredential fixedCredential;
        private @Nullable PodCredential sentCredential;

        /** Without an issuer, this credential owns the idempotency key, and the query whichever attempt has started it. */
        private @Nullable PodCredential firstCredential;

        /** A query that anyone with its id can read takes no credential later. */
        private boolean isSubmittedWithoutCredential;

        private int submissionCount;

        QueryCalls(@Nullable PodCredential fixedCredential) {
            this.fixedCredential = fixedCredential;
        }

        EventConnection submitQuery(QueryRequest request, IdempotencyKey idempotencyKey) {
            EventConnection connection =
                    transport.sendCall(() -> createSubmission(request, idempotencyKey), observer, EventConnection::new);
            isSubmittedWithoutCredential = sentCredential == null;
            return recordOwner(connection);
        }

        @Override
        public EventConnection resumeQuery(String id, int offset, BooleanSupplier isClosed) {
            return recordOwner(sendOwnerCall(
                    id,
                    owner -> {
                        if (isClosed.getAsBoolean()) {
                            throw new CancellationException("the stream is closed");
                        }
                        sentCredential = findCredential();
                        return createResume(id, offset, sentCredential, owner, CallKind.RESUME);
                    },
                    EventConnection::new));
        }

        @Override
        public void renewCredential(String id, int offset) {
            try {
                PodCredential credential = findCredential();
                if (!Objects.equals(credential, sentCredential)) {
                    sendOwnerCall(
                                    id,
                                    owner -> createResume(id, offset, credential, owner, CallKind.RENEWAL),
                                    EventConnection::new)
                            .close();
                    sentCredential = credential;
                }
            } catch (RuntimeException failure) {
                // The query keeps the credential that it has, and the next call tries again.
            }
        }

        private Call createResume(
                String id, int offset, @Nullable PodCredential credential, OwnerHeader owner, CallKind kind) {
            return new Call(
                    credential == null ? "GET" : "POST",
                    formatQueryPath(id) + "/results?offset=" + offset,
                    credential == null ? null : new ResumeBody(credential),
                    signIn,
                    owner,
                    null,
                    kind);
        }

        private Call createSubmission(QueryRequest request, IdempotencyKey key) {
            sentCredential = findCredential();
            if (firstCredential == null
                    || sentCredential == null
                    || TokenClaims.haveDifferentUsers(firstCredential, sentCredential)) {
                firstCredential = sentCredential;
            }
            PodCredential owner = Objects.equals(firstCredential, sentCredential) ? null : firstCredential;
            QueryRequest body = request.withCredential(sentCredential);
            return new Call(
                    "POST",
                    QUERIES_PATH,
                    body,
                    signIn,
                    new OwnerHeader(owner, true),
                    new IdempotencyKey(key.value(), key.isNew() && submissionCount++ == 0),
                    CallKind.SUBMISSION);
        }

        private @Nullable PodCredential findCredential() {
            return fixedCredential != null || isSubmittedWithoutCredential
                    ? fixedCredential
                    : signIn.getPodCredential();
        }

        private EventConnection recordOwner(EventConnection connection) {
            PodCredential owner = firstCredential != null ? firstCredential : sentCredential;
            if (owner != null) {
                ownerCredentials.addCredential(connection.getAccepted().id(), owner);
            }
            return connection;
        }
    }

    /** Builds a client. */
    public static final class Builder {
        private final List<URI> servers;
        private SignIn signIn = ANONYMOUS;
        private Duration responseTimeout = Duration.ofSeconds(5);
        private Duration silenceTimeout = Duration.ofMillis(1500);
        private Duration retryTimeout = Duration.ofSeconds(60);
        private Duration busyTimeout = Duration.ofSeconds(10);
        private @Nullable HttpClient httpClient;

        private Builder(List<URI> servers) {
            if (servers.isEmpty()) {
                throw new IllegalArgumentException("servers must have at least one URL");
            }
            this.servers = servers.stream().map(Builder::normalizeServer).toList();
        }

        private static URI normalizeServer(URI server) {
            boolean isHttp =
                    "http".equalsIgnoreCase(server.getScheme()) || "https".equalsIgnoreCase(server.getScheme());
            if (!isHttp || server.getHost() == null) {
                throw new IllegalArgumentException("server must be an http or https URL with a host, got " + server);
            }
            return URI.create(server.toString().replaceFirst("/+$", ""));
        }

        /** Sets the source of the user's JWT. It is called for every request, so a refreshed token takes effect. */
        public Builder setTokenSupplier(Supplier<@Nullable String> tokenSupplier) {
            return setSignIn(SignIn.ofBearer(tokenSupplier));
        }

        /** Sets the user's session, such as one with DPoP, in place of a token supplier. */
        public Builder setSignIn(SignIn signIn) {
            this.signIn = signIn;
            return this;
        }

        /** Sets the wait for response headers, 5 s by default. It doubles after each timeout of one call. */
        public Builder setResponseTimeout(Duration responseTimeout) {
            this.responseTimeout = responseTimeout;
            return this;
        }

        /** Sets the silence after which a stream counts as cut, 1.5 s by default. Servers send an event every second. */
        public Builder setSilenceTimeout(Duration silenceTimeout) {
            this.silenceTimeout = silenceTimeout;
            return this;
        }

        /** Sets how long a call or a resume is retried while no server can answer it, 60 s by default. */
        public Builder setRetryTimeout(Duration retryTimeout) {
            this.retryTimeout = retryTimeout;
            return this;
        }

        /** Sets how long a submission backs off and retries on {@code busy}, 10 s by default. Zero throws at once. */
        public Builder setBusyTimeout(Duration busyTimeout) {
            this.busyTimeout = busyTimeout;
            return this;
        }

        /** Replaces the default HTTP/1.1 client, for a proxy or a private certificate authority. */
        public Builder setHttpClient(HttpClient httpClient) {
            this.httpClient = httpClient;
            return this;
        }

        public LtqClient build() {
            HttpClient client = httpClient != null
                    ? httpClient
                    : HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .connectTimeout(silenceTimeout)
                            .build();
            ClientConfig config = new ClientConfig(responseTimeout, silenceTimeout, retryTimeout, busyTimeout);
            return new LtqClient(
                    new RetryingTransport(servers, config, client), signIn, new OwnerCredentials(null), attempt -> {});
        }
    }
}
