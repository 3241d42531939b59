package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.PickedPart;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Picked;
import io.kestrel.node.importing.SourceLine.Next;
import io.kestrel.node.importing.SourceRecord;
import io.kestrel.protocol.FromWire;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Prints all that batches hold after a position, as {@code kestrel import} reads it: a line for each event and each record.
 *
 * <p>A pipe that breaks looks like one that ends, so each line says whether a record, an event or nothing follows it. The last
 * line waits until that is known.
 */
final class HistoryLines {
    private static final int CHARS_AT_ONCE = 256 << 10;

    /** @param number which line since the last event it is, or 0 if it does not say */
    private record Line(ObjectNode json, long number, boolean joined) {
        ObjectNode followedBy(Next next) {
            if (next != Next.RECORD) json.put("moreEvents", next == Next.EVENT);
            if (number > 0) json.put("number", number);
            if (joined) json.put("joined", true);
            return next == Next.RECORD ? json.put("more", true) : json;
        }
    }

    private final long after;
    private final boolean numbersEvents;
    private final Output output;
    private final StringBuilder lines = new StringBuilder();
    private @Nullable Line last;
    private ChainHead reached = ChainHead.EMPTY;

    /** False from a missing batch until the next event, since that batch may have had any number of records. */
    private boolean canNumber = true;

    /** Of the present batch. Until the last of them, each line is joined to the next. */
    private int boundRecordsLeft;

    private long recordsSinceEvent;
    private long events;
    private long records;

    /** @param numbersEvents whether an event that follows records says so, which no import before entry format 6 reads */
    HistoryLines(long after, boolean numbersEvents, Output output) {
        this.after = after;
        this.numbersEvents = numbersEvents;
        this.output = output;
    }

    void add(Batch batch) {
        if (!reached.accepts(batch)) canNumber = false;
        reached = batch.head();
        long firstNumber = numbersEvents && canNumber && recordsSinceEvent > 0 ? recordsSinceEvent + 1 : 0;
        if (batch.eventCount() > 0) {
            canNumber = true;
            recordsSinceEvent = 0;
        }
        if (batch.lastPosition() < after) return;
        if (batch.eventCount() > 0)
            batch.forEachControlRecord(record -> boundRecordsLeft += isBoundToAnEvent(record) ? 1 : 0);
        addEvents(batch, firstNumber);
        batch.forEachControlRecord(this::addRecord);
    }

    /** For an output that would be empty, which an import could not tell from one that broke off. */
    void addNothingNew() {
        last = new Line(JsonNodeFactory.instance.objectNode().put("after", after), 0, false);
    }

    void finish() {
        endLine(Next.NOTHING);
        write();
    }

    /** Prints what it has, but not as if that were all. */
    void breakOff() {
        endLine(Next.EVENT);
        write();
    }

    /** A pipe hides the exit code, so a failure is a line too. */
    static void printFailure(Output output) {
        output.jsonLines("{\"exportFailed\":true}\n");
    }

    long events() {
        return events;
    }

    long records() {
        return records;
    }

    private void addEvents(Batch batch, long firstNumber) {
        Map<Long, AppendKey> keys = AppendKey.allIn(batch).stream()
                .collect(Collectors.toMap(AppendKey::firstPosition, Function.identity()));
        Map<Long, FollowUp> followUps = new HashMap<>();
        batch.forEachPart(
                AppendPart.FOLLOW_UP,
                (_, position, bytes, at, length) -> followUps.put(position, FromWire.followUp(bytes, at, length)));
        Map<Long, Picked> picks = new HashMap<>();
        batch.forEachPart(
                AppendPart.PICKED,
                (_, position, bytes, at, length) -> picks.put(position, PickedPart.decode(bytes, at, length)));
        for (long position = Math.max(after + 1, batch.firstPosition()); position <= batch.lastPosition(); position++) {
            ObjectNode json = EventFormat.toJson(batch.event(position));
            if (keys.get(position) instanceof AppendKey append) {
                json.put("key", append.key());
                if (append.eventCount() > 1) json.put("appendSize", append.eventCount());
            }
            if (picks.get(position) instanceof Picked picked) {
                ObjectNode part = json.putObject("picked");
                picked.pools().forEach(part.putArray("pools")::add);
                picked.tags().forEach(part.putArray("tags")::add);
            }
            endLine(Next.EVENT);
            last = new Line(
                    followUps.get(position) instanceof FollowUp followUp
                            ? FollowUpFormat.addedTo(json, followUp)
                            : json,
                    position == batch.firstPosition() ? firstNumber : 0,
                    boundRecordsLeft > 0);
            events++;
        }
    }

    private void addRecord(ControlRecord record) {
        if (!(SourceRecord.portable(record) instanceof ControlRecord portable)) return;
        ObjectNode json = RecordFormat.toJson(portable).put("after", reached.position());
        if (boundRecordsLeft > 0 && isBoundToAnEvent(portable)) boundRecordsLeft--;
        endLine(Next.RECORD);
        last = new Line(json, canNumber ? ++recordsSinceEvent : 0, boundRecordsLeft > 0);
        records++;
    }

    /** An acknowledgement, or the end of a follow-up, may say that an event of its batch must not be appended again. */
    private static boolean isBoundToAnEvent(ControlRecord record) {
        return SourceRecord.mayEndWork(SourceRecord.portable(record));
    }

    private void endLine(Next next) {
        if (last != null) lines.append(last.followedBy(next)).append('\n');
        last = null;
        if (lines.length() >= CHARS_AT_ONCE) write();
    }

    private void write() {
        output.jsonLines(lines);
        lines.setLength(0);
        if (output.isClosed())
            throw new CommandFailure(
                    ExitCode.FAILED, "The export is incomplete: its output was closed, or the disk is full.");
    }
}
