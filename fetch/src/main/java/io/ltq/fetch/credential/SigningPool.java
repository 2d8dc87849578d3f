package io.ltq.fetch.credential;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Signs the proofs of expensive keys, such as RSA, on a quarter of the cores. The next signature is that of the user
 * who has been charged the least time, so a larger key or query delays only its own user. Thread-safe.
 *
 * <p>Invariant: {@code executor} holds one call of {@link #runNextTask} per queued task. The queues need no bound of
 * their own, because a task belongs to an open request.
 */
public final class SigningPool {
    private static final int CORES_PER_THREAD = 4;

    private record Task(
            AccessToken token, DocumentUrl url, BooleanSupplier isCancelled, CompletableFuture<AccessToken> result) {}

    private static final class Account {
        private final String user;
        private final Queue<Task> tasks = new ArrayDeque<>();
        private long chargedNanos;

        Account(String user, long chargedNanos) {
            this.user = user;
            this.chargedNanos = chargedNanos;
        }
    }

    private final Executor executor;
    private final TimeSource time;

    // Guarded by this. Both collections hold exactly the accounts that have tasks.
    private final Map<String, Account> accountsByUser = new HashMap<>();
    private final Queue<Account> accountsByCharge =
            new PriorityQueue<>(Comparator.comparingLong(account -> account.chargedNanos));
    private long totalNanos;

    SigningPool(Executor executor, TimeSource time) {
        this.executor = executor;
        this.time = time;
    }

    /** Creates a pool whose threads exist only while it has work, so it needs no shutdown. */
    static SigningPool create(TimeSource time) {
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("ltq-signer", /* daemon= */ true));
        executor.allowCoreThreadTimeOut(true);
        return new SigningPool(executor, time);
    }

    /** Returns the time that all threads have spent signing. */
    synchronized long getTotalNanos() {
        return totalNanos;
    }

    CompletableFuture<AccessToken> signProof(
            AccessToken token, DocumentUrl url, String user, BooleanSupplier isCancelled) {
        Task task = new Task(token, url, isCancelled, new CompletableFuture<>());
        enqueueTask(user, task);
        executor.execute(this::runNextTask);
        return task.result();
    }

    private synchronized void enqueueTask(String user, Task task) {
        Account account = accountsByUser.get(user);
        if (account == null) {
            Account leastCharged = accountsByCharge.peek();
            account = new Account(user, leastCharged == null ? 0 : leastCharged.chargedNanos);
            accountsByUser.put(user, account);
            accountsByCharge.add(account);
        }
        account.tasks.add(task);
    }

    private void runNextTask() {
        Account account;
        Task task;
        synchronized (this) {
            account = requireNonNull(accountsByCharge.peek());
            task = account.tasks.remove();
            if (account.tasks.isEmpty()) {
                accountsByCharge.remove();
                accountsByUser.remove(account.user);
            }
        }
        if (task.isCancelled().getAsBoolean()) {
            task.result().cancel(false);
            return;
        }
        long startNanos = time.getNanos();
        task.result().completeAsync(() -> task.token().signProof(task.url(), time), Runnable::run);
        chargeAccount(account, time.getNanos() - startNanos);
    }

    private synchronized void chargeAccount(Account account, long durationNanos) {
        totalNanos += durationNanos;
        if (accountsByCharge.remove(account)) {
            account.chargedNanos += durationNanos;
            accountsByCharge.add(account);
        }
    }
}
