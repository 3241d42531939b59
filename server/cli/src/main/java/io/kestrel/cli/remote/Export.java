package io.kestrel.cli.remote;

import static io.kestrel.model.Invariants.check;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prints the history with its idempotency keys and control records. Reads never show those, so it fetches the log's batches, as
 * an admin may.
 *
 * @param untilHash that of the last batch to print. If null, it prints through the head.
 */
record Export(
        ConnectOptions connection,
        Output output,
        HistoryOption named,
        long afterAsGiven,
        Function<KestrelClient, Consistency> consistencyOf,
        @Nullable String untilHash) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Not zero, which a node would take for the start of the log. */
    private static final ChainHash UNKNOWN_HASH = new ChainHash(-1, -1);

    void print() {
        try {
            printAll();
        } catch (RuntimeException failure) {
            HistoryLines.printFailure(output);
            throw failure;
        }
    }

    private void printAll() {
        long head;
        long after;
        Cursors cursors;
        BatchSource source;
        boolean numbersEvents;
        Consistency consistency;
        try (KestrelClient client = connection.open(named.given)) {
            // The batches are fetched past the client, so this read has it judge the number.
            Position given = named.position(client, afterAsGiven);
            consistency = consistencyOf.apply(client);
            head = client.read(Read.of(Selection.count(Query.ALL).after(given)).with(consistency))
                    .head()
                    .value();
            NodeStatus status = client.status();
            cursors = Cursors.of(status);
            numbersEvents = status.details().get("entryFormat") instanceof Number format
                    && format.intValue() >= EntryFormat.ELAPSED_TIME;
            after = (named.given == null
                            ? cursors.positionOf("after", afterAsGiven)
                            : cursors.positionOfNamed("after", afterAsGiven))
                    .value();
            UUID history = client.history().orElseGet(() -> Objects.requireNonNull(status.history()));
            source = new BatchSource(
                    connection, BatchSource.addressesOf(connection, status), history, connection.timeoutOr(TIMEOUT));
        }
        try (source) {
            if (after <= head)
                head = printThrough(after, head, consistency, source, new HistoryLines(after, numbersEvents, output));
        }
        output.note("head " + EventFormat.place(head, cursors.cursorOf(Position.of(head))));
    }

    /** Returns the last position. */
    private long printThrough(long after, long head, Consistency consistency, BatchSource source, HistoryLines lines) {
        ChainHead end = fetchThrough(after, head, consistency, source, lines);
        if (untilHash != null && !isAsked(end))
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "No batch of this history has the hash " + untilHash + ". Discard what was printed.");
        if (lines.events() + lines.records() == 0) lines.addNothingNew();
        lines.finish();
        return end.position();
    }

    private ChainHead fetchThrough(
            long after, long head, Consistency consistency, BatchSource source, HistoryLines lines) {
        // This is later than every real head at its position, so the first batch is the one with the event at `after`.
        ChainHead reached = after == 0 ? ChainHead.EMPTY : new ChainHead(after - 1, UNKNOWN_HASH, Long.MAX_VALUE);
        while (!isAsked(reached)) {
            // Records take no position, so a node that has the last event may still lack acknowledged ones.
            boolean hasAllEvents = reached.position() >= head;
            BatchSource.Page page =
                    source.after(reached, !hasAllEvents, hasAllEvents && consistency.equals(Consistency.FRESH));
            for (Batch batch : page.batches()) {
                if (isAsked(reached) || (batch.eventCount() > 0 && batch.firstPosition() > head)) return reached;
                check(
                        reached.hash().equals(UNKNOWN_HASH) ? batch.firstPosition() <= after : reached.accepts(batch),
                        "the batch at %d does not follow position %d",
                        batch.firstPosition(),
                        reached.position());
                lines.add(batch);
                reached = batch.head();
            }
            if (hasAllEvents && page.headHash().equals(reached.hash().toString())) break;
            check(!page.batches().isEmpty(), "a node has another log at the head");
        }
        return reached;
    }

    private boolean isAsked(ChainHead end) {
        return end.hash().toString().equals(untilHash);
    }
}
