package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.BRIEFLY;
import static io.kestrel.cli.process.RealProcessTest.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NodeHandle;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;

/** Calls to one node. They repeat only on "not now", which a busy machine may cause at any moment. */
record Direct(NodeHandle handle) {
    private static final Duration ATTEMPT = Duration.ofSeconds(20);

    AppendResult settle(Append append) {
        var answer = new AtomicReference<AppendResult>();
        await(
                "a final answer",
                () -> isFinal(
                        answer.updateAndGet(_ -> handle.append(append, ATTEMPT).join())));
        return Objects.requireNonNull(answer.get());
    }

    AppendResult tryOnce(Append append) {
        return handle.append(append, BRIEFLY).join();
    }

    /** Once, with time for code that has yet to be loaded. */
    AppendResult tryPatiently(Append append) {
        return handle.append(append, ATTEMPT).join();
    }

    ReadResult read(Selection selection, Consistency consistency) {
        var answer = new AtomicReference<Optional<ReadResult>>(Optional.empty());
        await(
                "a read",
                () -> answer.updateAndGet(_ -> tryRead(selection, consistency, ATTEMPT))
                        .isPresent());
        return Objects.requireNonNull(answer.get()).orElseThrow();
    }

    /** Empty if the node says that it cannot answer. */
    Optional<ReadResult> tryReadOnce(Selection selection, Consistency consistency) {
        return tryRead(selection, consistency, BRIEFLY);
    }

    /** Fresh, and checked for gaps. */
    List<StoredEvent> wholeLog() {
        List<StoredEvent> log = new ArrayList<>();
        ReadResult page;
        do {
            page = read(Selection.events(Query.ALL).after(cursorAfter(log)), Consistency.FRESH);
            for (StoredEvent event : page.first().events()) {
                log.add(event);
                assertThat(event.position().value()).isEqualTo(log.size());
            }
        } while (page.first().truncated());
        assertThat(page.head().value()).isEqualTo(log.size());
        return log;
    }

    /** Every match, by fresh reads. */
    List<StoredEvent> events(Query query) {
        List<StoredEvent> found = new ArrayList<>();
        ReadResult page;
        do {
            page = read(Selection.events(query).after(cursorAfter(found)), Consistency.FRESH);
            found.addAll(page.first().events());
        } while (page.first().truncated());
        return found;
    }

    /** A handle names no history, so beyond a fork the node takes only cursors from it. */
    private Position cursorAfter(List<StoredEvent> found) {
        if (found.isEmpty()) return Position.START;
        return Position.of(Cursors.of(handle.status(ATTEMPT).join())
                .cursorOf(found.getLast().position()));
    }

    static boolean isFinal(AppendResult answer) {
        return !(answer instanceof AppendResult.Refused || answer instanceof AppendResult.Unknown);
    }

    private Optional<ReadResult> tryRead(Selection selection, Consistency consistency, Duration timeout) {
        try {
            return Optional.of(
                    handle.read(Read.of(selection).with(consistency), timeout).join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnavailableException) return Optional.empty();
            throw e;
        }
    }
}
