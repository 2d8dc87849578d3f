package io.ltq.engine.spi;

import io.ltq.api.PodCredential;

/** Forwards every call to another session, so that a decorator overrides only what it changes. */
public abstract class ForwardingFetchSession implements FetchSession {
    private final FetchSession delegate;

    protected ForwardingFetchSession(FetchSession delegate) {
        this.delegate = delegate;
    }

    @Override
    public void requestDocument(int requestId, String url, FetchPriority priority) {
        delegate.requestDocument(requestId, url, priority);
    }

    @Override
    public void hintLinks(LinkHint hint) {
        delegate.hintLinks(hint);
    }

    @Override
    public long reserveSlice(int knownUrlCount) {
        return delegate.reserveSlice(knownUrlCount);
    }

    @Override
    public void flushRequests() {
        delegate.flushRequests();
    }

    @Override
    public long getFaultDelayNanos() {
        return delegate.getFaultDelayNanos();
    }

    @Override
    public void recordDelays(DelayAccount account) {
        delegate.recordDelays(account);
    }

    @Override
    public boolean hasPoolDelay() {
        return delegate.hasPoolDelay();
    }

    @Override
    public void updateDeadline(long deadlineNanos) {
        delegate.updateDeadline(deadlineNanos);
    }

    @Override
    public void updateCredential(PodCredential credential) {
        delegate.updateCredential(credential);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
