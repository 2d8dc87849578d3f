package io.ltq.api.client;

import io.ltq.api.PodCredential;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pod credentials to which a client's latest queries belong unless a token names their owner, by query id. Thread-safe. */
final class OwnerCredentials {
    private static final int MAX_QUERY_COUNT = 10_000;

    private final @Nullable PodCredential fixedCredential;
    private final Map<String, PodCredential> credentialsById = new LinkedHashMap<>();

    /** {@code fixedCredential}, if present, applies to every query. */
    OwnerCredentials(@Nullable PodCredential fixedCredential) {
        this.fixedCredential = fixedCredential;
    }

    boolean isFixed() {
        return fixedCredential != null;
    }

    synchronized void addCredential(String queryId, PodCredential credential) {
        credentialsById.putIfAbsent(queryId, credential);
        if (credentialsById.size() > MAX_QUERY_COUNT) {
            credentialsById.remove(credentialsById.keySet().iterator().next());
        }
    }

    synchronized @Nullable PodCredential findCredential(String queryId) {
        return fixedCredential != null ? fixedCredential : credentialsById.get(queryId);
    }
}
