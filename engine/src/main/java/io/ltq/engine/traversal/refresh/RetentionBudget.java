package io.ltq.engine.traversal.refresh;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.memory.MemoryAccount;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the retained documents of one engine, in all and per user. A query that needs room evicts the documents of
 * whole queries, oldest first: its user's while that user is at the limit, and then anyone's. Thread-safe.
 */
public final class RetentionBudget {
    private static final int TOTAL_BYTES_PER_USER_BYTE = 4;

    /** The queries of one user or of all, oldest first. */
    private static final class Account {
        final Set<RetainedDocuments> queries = new LinkedHashSet<>();
        long usedBytes;
    }

    private final MemoryAccount memory;
    private final Account total = new Account();
    private final Map<String, Account> accountsByUser = new HashMap<>();

    public RetentionBudget(long maxTotalBytes) {
        memory = MemoryAccount.ofCache("retained_documents", maxTotalBytes);
        memory.setLimitListener(this::evictExcess);
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    /** Returns the empty store of a new query of {@code user}. It lasts until it is released or evicted. */
    public synchronized RetainedDocuments createStore(String user) {
        RetainedDocuments documents = new RetainedDocuments(this, user);
        total.queries.add(documents);
        accountsByUser.computeIfAbsent(user, unused -> new Account()).queries.add(documents);
        return documents;
    }

    public synchronized long getUsedBytes() {
        return total.usedBytes;
    }

    /** Returns false if {@code documents} alone would exceed its user's limit. */
    synchronized boolean tryReserveBytes(RetainedDocuments documents, long byteCount) {
        long maxTotalBytes = memory.getLimitBytes();
        long maxUserBytes = maxTotalBytes / TOTAL_BYTES_PER_USER_BYTE;
        if (documents.getByteCount() + byteCount > maxUserBytes) {
            return false;
        }
        evictOthers(getAccount(documents), maxUserBytes - byteCount, documents);
        evictOthers(total, maxTotalBytes - byteCount, documents);
        changeUsage(documents, byteCount);
        return true;
    }

    synchronized void changeUsage(RetainedDocuments documents, long deltaBytes) {
        total.usedBytes += deltaBytes;
        getAccount(documents).usedBytes += deltaBytes;
    }

    synchronized void removeDocuments(RetainedDocuments documents, long byteCount) {
        if (total.queries.remove(documents)) {
            changeUsage(documents, -byteCount);
            Account account = getAccount(documents);
            account.queries.remove(documents);
            if (account.queries.isEmpty()) {
                accountsByUser.remove(documents.getUser());
            }
        }
    }

    private synchronized void evictExcess() {
        evictOthers(total, memory.getLimitBytes(), null);
    }

    private Account getAccount(RetainedDocuments documents) {
        return requireNonNull(accountsByUser.get(documents.getUser()));
    }

    private static void evictOthers(Account account, long maxBytes, @Nullable RetainedDocuments keptDocuments) {
        while (account.usedBytes > maxBytes) {
            account.queries.stream()
                    .filter(documents -> !documents.equals(keptDocuments))
                    .findFirst()
                    .orElseThrow()
                    .releaseDocuments();
        }
    }
}
