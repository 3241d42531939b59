package io.kestrel.axon;

import io.kestrel.model.Causes;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.jspecify.annotations.Nullable;

/** Holds one page, and asks for the next when that has been taken, so a slow handler piles nothing up. */
final class PagedStream implements MessageStream<EventMessage> {
    private final Pages pages;
    private final Queue<Entry<EventMessage>> waiting = new ArrayDeque<>();
    private Runnable callback = () -> {};
    private @Nullable Throwable failure;
    private boolean ended;
    private boolean announcing;
    private boolean unannounced;

    private PagedStream(Pages pages) {
        this.pages = pages;
    }

    static PagedStream of(Pages pages) {
        var stream = new PagedStream(pages);
        stream.fetch();
        return stream;
    }

    @Override
    public synchronized Optional<Entry<EventMessage>> next() {
        Entry<EventMessage> entry = waiting.poll();
        if (entry != null && waiting.isEmpty() && !ended) fetch();
        return Optional.ofNullable(entry);
    }

    @Override
    public synchronized Optional<Entry<EventMessage>> peek() {
        return Optional.ofNullable(waiting.peek());
    }

    @Override
    public synchronized boolean hasNextAvailable() {
        return !waiting.isEmpty();
    }

    @Override
    public synchronized boolean isCompleted() {
        return ended && waiting.isEmpty();
    }

    @Override
    public synchronized Optional<Throwable> error() {
        return Optional.ofNullable(failure);
    }

    @Override
    public void setCallback(Runnable onChange) {
        synchronized (this) {
            callback = onChange;
            if (waiting.isEmpty() && !ended) return;
        }
        announce();
    }

    @Override
    public void close() {
        synchronized (this) {
            ended = true;
            waiting.clear();
        }
        pages.close();
    }

    /** Never inline, so that the callback never runs under this stream's lock. */
    private void fetch() {
        pages.next().whenCompleteAsync(this::receive, KestrelEventStorageEngine.HANDLERS);
    }

    private void receive(Pages.@Nullable Page page, @Nullable Throwable error) {
        synchronized (this) {
            if (ended) return;
            ended = page == null || page.last();
            if (page != null) waiting.addAll(page.entries());
            else if (error != null) failure = Causes.unwrap(error);
            if (waiting.isEmpty() && !ended) {
                fetch();
                return;
            }
        }
        announce();
    }

    /** Callbacks never overlap. The streams that Axon wraps around this one would lose an entry between two threads. */
    private void announce() {
        Runnable onChange;
        synchronized (this) {
            unannounced = announcing;
            if (announcing) return;
            announcing = true;
            onChange = callback;
        }
        try {
            onChange.run();
        } finally {
            synchronized (this) {
                announcing = false;
                if (unannounced) KestrelEventStorageEngine.HANDLERS.execute(this::announce);
            }
        }
    }
}
