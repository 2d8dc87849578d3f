package io.ltq.fetch.http;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One GET and the receiver of its response. All calls come from the client's event loop. An exchange ends with one
 * of {@link #reviewWait}, {@link WriteDecision#WITHDRAW}, {@link #onComplete}, {@link #onFailure} and
 * {@link Handle#cancelExchange}.
 */
public interface Exchange {
    /** After this many interruptions, a request {@link #requiresOwnConnection}. */
    int MAX_INTERRUPTION_COUNT = 2;

    enum WriteDecision {
        WRITE,
        /** Another request of the same pod is being written; ask again after that write. */
        DEFER,
        WITHDRAW
    }

    /** Controls an exchange whose request was written. */
    interface Handle {
        /** Returns whether the pod has sent the whole response, which may still be in decoding. */
        boolean isReceived();

        /**
         * Returns whether the pod is known to have had the request for {@code timeoutNanos}, delays in buffers and in the
         * network aside. If the evidence is missing, this probes the server, and the caller asks again later.
         */
        boolean hasTimedOut(long timeoutNanos);

        /** Returns whether a timeout may be due to an outage of this process's own network, so that the request must be repeated. */
        default boolean mayHaveLostResponse() {
            return false;
        }

        /** Returns whether the body has filled its initial window, and so competes for the client's buffers. */
        default boolean hasLargeBody() {
            return false;
        }

        void cancelExchange();
    }

    DocumentUrl getUrl();

    OriginRules getRules();

    /** Returns what the policy of {@link #getRules} says about another {@code origin}. */
    OriginRules getOtherRules(String origin);

    /** Returns the user to whom the memory for the response is charged. */
    String getUser();

    /** Returns the fields to send besides those that every request has. */
    List<HeaderField> getHeaderFields();

    /** Returns whether this is the retry of a request that failed with {@link Failure.Kind#STALE_CONNECTION}. */
    boolean requiresNewConnection();

    /** Returns whether the request was {@link Failure.Kind#INTERRUPTED} so often that it must be tried alone on a connection. */
    boolean requiresOwnConnection();

    /** Returns whether this is the retry of a request that failed with {@link Failure.Kind#HTTP_1_REQUIRED}. */
    boolean requiresHttp1();

    /** Returns whether the server may not have read the requests that the pod's former owner has sent. */
    boolean followsFormerOwner();

    /** Returns whether a query still waits for the response. */
    boolean isNeeded();

    /** An urgent request does not wait for the next batch, and a background request is the last to get a connection. */
    FetchPriority getPriority();

    /** Returns for how long this exchange, which is not yet written, has waited for a connection. */
    long getWaitNanos();

    /**
     * Is called periodically while the exchange waits for a connection, and returns false if the exchange has ended.
     *
     * @param silenceNanos for how long the origin has not reacted to connection attempts
     */
    boolean reviewWait(long silenceNanos);

    /** Reports, before the write, that the server's process has reacted to nothing for {@code silenceNanos}. Returns false if that has ended the exchange. */
    boolean reviewServerSilence(long silenceNanos);

    /** Reports that the last {@code delayNanos} went into waiting for a connection, a body buffer or a former owner. */
    void onPoolDelay(long delayNanos);

    /** Reports, before the write, that the server's process has reacted after a silence through which the exchange has waited. */
    void onServerRecovery();

    /** Decides, immediately before the socket write, whether the request may be sent. */
    WriteDecision beginWrite(Handle handle);

    /** Reports that no byte of the request remains in this process. It may follow the end of the exchange. */
    void endWrite();

    /** Returns whether this process may write requests to the pod. */
    boolean isAuthorized();

    /** Returns whether the written request may stay in this process's buffers, which outlasts a short loss of authority. */
    boolean mayStayBuffered();

    /**
     * Reports, once per written request, that it arrives within {@code delayNanos} from now or never. It may follow the
     * end of the exchange. A negative delay says how long ago the request had arrived.
     */
    void onArrivalBounded(long delayNanos);

    /**
     * Is called in each review while the arrival of an ended request has no bound because its server does not read.
     *
     * @param silenceNanos for how long the server's process has not reacted to probes
     */
    void onUnread(long silenceNanos);

    /**
     * Reports, before {@link #onArrivalBounded}, that a proxy may have queued the request for a stalled backend. Returns
     * whether its permit is to be held until the origin answers.
     */
    boolean onUnanswered();

    /** Reports, at most once after {@link #onUnanswered}, that the request no longer waits in the server's socket buffers. */
    void onUnansweredRead();

    /** Is called in each review after {@link #onUnanswered}, while the origin has answered nothing for {@code silenceNanos}. */
    void onBackendSilence(long silenceNanos);

    /** Receives the final response head and returns whether the body is needed. */
    boolean onHead(ResponseHead head);

    /** Receives the whole body, or null if it was not needed. */
    void onComplete(@Nullable Body body);

    void onFailure(Failure failure);
}
