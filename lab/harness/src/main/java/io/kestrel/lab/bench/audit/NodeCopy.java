package io.kestrel.lab.bench.audit;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The log as one running node serves it, with no other node to fall back on. */
public final class NodeCopy implements LogCopy {
    /** A fresh read of nothing, for its head. */
    public static final Read HEAD = Read.of(Selection.count(Query.tagged("bench:nothing")));

    private static final int PAGE_EVENTS = 4_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RETRY_FOR = Duration.ofSeconds(60);

    private final String address;
    private final ClientRuntime runtime;
    private final Credentials credentials;

    public NodeCopy(ClientRuntime runtime, String address) {
        this(runtime, address, Credentials.none());
    }

    public NodeCopy(ClientRuntime runtime, String address, Credentials credentials) {
        this.credentials = credentials;
        this.address = address;
        this.runtime = runtime;
    }

    @Override
    public String name() {
        return "the node at " + address;
    }

    @Override
    public long head() {
        try (NodeHandle node = NodeHandle.open(runtime, address, credentials)) {
            return answerTo(node, HEAD, node.read(HEAD, TIMEOUT)).head().value();
        }
    }

    /** On a connection of its own, so that several reads are decoded on several threads. */
    @Override
    public void read(long after, long through, Consumer<StoredEvent> reader) {
        try (NodeHandle node = NodeHandle.open(runtime, address, credentials, history())) {
            read(node, after, through, reader);
        }
    }

    /** The audit counts in positions, which a node takes for cursors unless their history is named. */
    private @Nullable UUID history() {
        try (NodeHandle node = NodeHandle.open(runtime, address, credentials)) {
            return persist(node.status(TIMEOUT), () -> node.status(TIMEOUT)).history();
        }
    }

    private static void read(NodeHandle node, long after, long through, Consumer<StoredEvent> reader) {
        Read asked = page(after, through);
        CompletableFuture<ReadResult> coming = node.read(asked, TIMEOUT);
        while (true) {
            List<StoredEvent> events = answerTo(node, asked, coming).first().events();
            boolean more = !events.isEmpty() && events.getLast().position().value() < through;
            if (more) {
                asked = page(events.getLast().position().value(), through);
                coming = node.read(asked, TIMEOUT);
            }
            events.forEach(reader);
            if (!more) return;
        }
    }

    private static Read page(long after, long through) {
        Selection page = Selection.events(Query.ALL).after(Position.of(after)).before(Position.of(through + 1));
        return Read.of(page.limit(PAGE_EVENTS)).with(Consistency.atLeast(Position.of(through)));
    }

    private static ReadResult answerTo(NodeHandle node, Read read, CompletableFuture<ReadResult> firstTry) {
        return persist(firstTry, () -> node.read(read, TIMEOUT));
    }

    /** A node that is busy, or still catching up, is asked again. */
    private static <T> T persist(CompletableFuture<T> firstTry, Supplier<CompletableFuture<T>> again) {
        long deadline = System.nanoTime() + RETRY_FOR.toNanos();
        for (CompletableFuture<T> attempt = firstTry; ; attempt = again.get()) {
            try {
                return attempt.join();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof UnavailableException) || System.nanoTime() - deadline > 0) throw e;
                LockSupport.parkNanos(100_000_000);
            }
        }
    }
}
