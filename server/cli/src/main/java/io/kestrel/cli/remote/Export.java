package io.kestrel.cli.remote;

import static io.kestrel.model.Invariants.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Consistency;
import io.kestrel.model.FollowUp;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints the history with its idempotency keys. Reads never show those, so it fetches the log's batches, as an admin may. */
record Export(ConnectOptions connection, Output output) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Not zero, which a node would take for the start of the log. */
    private static final ChainHash UNKNOWN_HASH = new ChainHash(-1, -1);

    void print(long after, Consistency consistency) {
        long head;
        UUID history;
        BatchSource source;
        boolean hasFollowUps;
        var lastLine = new StringBuilder();
        try (KestrelClient client = connection.open()) {
            head = client.read(Read.of(Selection.count(Query.ALL)).with(consistency))
                    .head()
                    .value();
            history = client.history()
                    .orElseGet(() -> Objects.requireNonNull(client.status().history()));
            ObjectNode rules = JsonNodeFactory.instance.objectNode();
            NodeStatus status = client.status();
            client.admin().rules().stream().map(RuleCommand::toJson).forEach(rules.putArray("rules")::add);
            lastLine.append(rules).append('\n');
            hasFollowUps = hasHadFollowUps(status);
            source = new BatchSource(
                    connection, BatchSource.addressesOf(connection, status), history, connection.timeoutOr(TIMEOUT));
        }
        try (source) {
            // This is later than every real head at its position, so the first batch is the one with the event at
            // `after`.
            // Follow-ups may have ended between that and the next event, and after the last one.
            ChainHead reached = new ChainHead(Math.max(0, after - 1), UNKNOWN_HASH, Long.MAX_VALUE);
            for (boolean more = reached.position() < head; more; ) {
                BatchSource.Page page = source.after(reached, reached.position() < head, false);
                for (Batch batch : page.batches()) {
                    boolean follows = reached.hash().equals(UNKNOWN_HASH)
                            ? batch.firstPosition() <= after + 1
                            : reached.accepts(batch);
                    check(
                            follows,
                            "the batch at %d does not follow position %d",
                            batch.firstPosition(),
                            reached.position());
                    hasFollowUps |= print(batch, after, head, output);
                    reached = batch.head();
                }
                more = reached.position() < head
                        || (reached.position() == head
                                && !page.batches().isEmpty()
                                && !page.headHash().equals(reached.hash().toString()));
            }
        }
        // An imported follow-up may be due before anyone could set the rules. Other exports hold nothing but events.
        if (hasFollowUps) write(lastLine, output);
        output.note("head " + head);
    }

    private static boolean hasHadFollowUps(NodeStatus status) {
        return status.details().get("followUps") instanceof Map<?, ?> totals
                && totals.values().stream().anyMatch(total -> total instanceof Number count && count.longValue() > 0);
    }

    /** The events of that batch that lie after {@code after}, and not beyond {@code head}, and then the ends of follow-ups. Returns whether it schedules any. */
    static boolean print(Batch batch, long after, long head, Output output) {
        Map<Long, AppendKey> keys = AppendKey.allIn(batch).stream()
                .collect(Collectors.toMap(AppendKey::firstPosition, Function.identity()));
        Map<Long, FollowUp> followUps = new HashMap<>();
        batch.forEachPart(
                AppendPart.FOLLOW_UP,
                (_, position, bytes, at, length) -> followUps.put(position, FromWire.followUp(bytes, at, length)));
        var lines = new StringBuilder(2 * batch.plainBytes());
        long last = Math.min(head, batch.lastPosition());
        for (long position = Math.max(after + 1, batch.firstPosition()); position <= last; position++) {
            ObjectNode json = EventFormat.toJson(batch.event(position));
            if (keys.get(position) instanceof AppendKey append) {
                json.put("key", append.key());
                if (append.eventCount() > 1) json.put("appendSize", append.eventCount());
            }
            if (followUps.get(position) instanceof FollowUp followUp) json = FollowUpFormat.addedTo(json, followUp);
            lines.append(json).append('\n');
        }
        if (batch.lastPosition() >= after && batch.lastPosition() <= head) {
            batch.forEachControlRecord(record -> {
                if (record instanceof ControlRecord.FollowUpEnded ended)
                    lines.append(FollowUpFormat.toJson(ended)).append('\n');
            });
        }
        write(lines, output);
        return !followUps.isEmpty();
    }

    private static void write(StringBuilder lines, Output output) {
        output.jsonLines(lines);
        if (output.isClosed())
            throw new CommandFailure(
                    ExitCode.FAILED, "The export is incomplete: its output was closed, or the disk is full.");
    }
}
