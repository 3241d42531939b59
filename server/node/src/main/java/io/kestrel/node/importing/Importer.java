package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;
import static io.kestrel.model.Invariants.check;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchBuilder;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedEvent;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of an import: the serial step, which gives a source's events their positions and judges each by those before it.
 *
 * <p>There is no bookmark to go stale. The log says how far earlier runs came, and every line of the source that falls
 * within it is compared with it. So resuming after a kill and adding what a source has gained are the same thing.
 */
public final class Importer implements AutoCloseable {
    /** Lines that are joined beyond what a leader puts into one batch are parted all the same. */
    private static final int MOST_JOINED_BYTES = 3 * Limits.APPEND_BYTES;

    /** Timestamps never decrease, so one from the future would hold the cluster's still until then. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

    /**
     * @param source one line, which is the same in two runs only if they read the same
     * @param after the position that the source begins after. If absent, its first event says, or else it is 0.
     * @param raisesTimestamps whether an event that is older than the one before it takes that one's time
     */
    public record Settings(String source, OptionalLong after, boolean raisesTimestamps, InstantSource clock) {}

    /** Looks the keys of some events up on any thread, ahead of their turn. */
    public static final class KeyLookUps {
        private final @Nullable IndexView view;
        private long @Nullable [] usedAt;

        private KeyLookUps(@Nullable IndexView view) {
            this.view = view;
        }

        public void make(List<? extends SourceLine> events) {
            if (view != null) usedAt = KeyCheck.lookUp(events, view);
        }

        private long usedAt(int line, List<? extends SourceLine> events, EventIndex index) {
            if (usedAt == null) usedAt = KeyCheck.lookUp(events, index.view());
            return usedAt[line];
        }
    }

    /** Nothing of the append that this event belongs to has been taken. */
    public record Rejection(int eventNumber, InvalidRequestException reason) {}

    /** What the history holds beside its events. */
    public record Totals(int rules, long closedKeys, int pendingFollowUps) {}

    private record Timed(SourceEvent event, long timestampMillis) {}

    private final ImportFolder folder;
    private final Settings settings;
    private final EventIndex index;
    private final BatchPipeline pipeline;
    private final ImportedFollowUps followUps;
    private final ImportedRules rules;
    private final KeyCheck keys;
    private final SourceEnd sourceEnd;
    private final RecordsDue recordsDue;

    /** The last position that earlier runs took. */
    private final long held;

    /** Whether an earlier run may have left out records that follow it. */
    private final boolean mayLackRecords;

    private final boolean hasNotedItsStart;

    /** The events so far of an append that is not complete. */
    private final List<Timed> append = new ArrayList<>();

    private BatchBuilder builder;
    private long appendBytes;
    private boolean begun;
    private boolean sawARecord;

    /** Whether the builder has a record of the source, after which it takes no event. */
    private boolean endsInARecord;

    /** Null until a record follows the source's latest event. */
    private @Nullable RecordsAfterEvent records;

    /** A list of rules that follows the last event of earlier runs. Only more of the source shows that it is newer than theirs. */
    private @Nullable List<Rule> undatedRules;

    private boolean sawAnEvent;
    private @Nullable String emptyFile;
    /** Whether the last line that was taken is joined to the next. The builder then has those joined lines and no others. */
    private boolean joined;

    private long positionBeforeBuilder;
    private boolean tookARecord;
    private volatile boolean reachedNewEvents;
    private @Nullable Batch compared;
    private List<EncodedEvent> comparedEvents = List.of();
    private long position;
    private long taken;
    private long timestampMillis;
    private long latestAllowedMillis;
    private long raisedTimestamps;

    /** Until {@link #finish} is reached, no node will start on the folder. */
    public Importer(ImportFolder folder, Settings settings) throws IOException {
        this.folder = folder;
        this.settings = settings;
        folder.begin();
        held = folder.head().position();
        taken = held;
        sourceEnd = folder.sourceEnd();
        recordsDue = folder.recordsDue();
        mayLackRecords = recordsDue.mayFollow(folder.head(), settings.source());
        // With no event, no later source could show by an overlap that it leaves nothing out.
        hasNotedItsStart = held > 0 && recordsDue.noteARunFrom(folder.head(), settings.source());
        reachedNewEvents = held == 0;
        positionBeforeBuilder = folder.batches.endOfFullBatches().position();
        builder = new BatchBuilder(positionBeforeBuilder, 0);
        if (folder.batches.shortBatch() instanceof Batch last) {
            builder.reopen(last);
            endsInARecord = last.controlRecords().stream().anyMatch(record -> SourceRecord.portable(record) != null);
        }
        index = folder.index.openAt(folder.batches.endOfFullBatches());
        try {
            keys = new KeyCheck(index.view().end(), folder.batches.shortBatch());
            followUps = new ImportedFollowUps(index.view(), folder.batches.shortBatch());
            rules = new ImportedRules(index.view().end().rules().all(), folder.batches.shortBatch());
        } catch (RuntimeException failure) {
            index.close();
            throw failure;
        }
        pipeline = new BatchPipeline(folder, index, recordsDue);
    }

    /** One thread calls this, once for each later call of {@link #add}, and in the same order. */
    public KeyLookUps newLookUps() {
        // Events that are only compared need none.
        return new KeyLookUps(reachedNewEvents ? index.view() : null);
    }

    /** Takes the source's next events, or those before one that it rejects. After a rejection, only {@link #save} is left. */
    public @Nullable Rejection add(List<? extends SourceLine> events, KeyLookUps lookUps) {
        latestAllowedMillis = settings.clock().millis() + CLOCK_TOLERANCE.toMillis();
        if (lookUps.view != null) keys.forgetThrough(lookUps.view.end());
        for (int i = 0; i < events.size(); i++) {
            int line = i;
            LongSupplier usedInIndex = () -> lookUps.usedAt(line, events, index);
            try {
                switch (events.get(i)) {
                    case SourceEvent event -> addEvent(event, usedInIndex);
                    case SourceRecord record -> addRecord(record, usedInIndex);
                    case SourceLine.NothingNew stub -> placeRecord(OptionalLong.of(stub.after()));
                    case SourceLine.Rules all -> setRules(all);
                    case SourceLine.FollowUpEnd end -> endFollowUp(end);
                }
                sourceEnd.pass(events.get(i));
            } catch (InvalidRequestException reason) {
                return new Rejection(i, reason);
            }
        }
        if (position >= held) reachedNewEvents = true;
        return null;
    }

    public void onEmptyFile(String name) {
        emptyFile = name;
    }

    /** The position of the source's latest event. */
    public long position() {
        return position;
    }

    public long added() {
        return taken - held;
    }

    public long raisedTimestamps() {
        return raisedTimestamps;
    }

    public Totals totals() {
        return new Totals(rules.size(), keys.closedKeys(), followUps.pending());
    }

    /** Syncs every whole append that has been taken, unless it is joined to a line that has not. Nothing can be added afterwards. */
    public void save() {
        if (joined) taken = positionBeforeBuilder;
        boolean lacksARecordThere = sourceEnd.whyARecordIsDue() != null && position == taken;
        if (!joined && (taken > held || tookARecord) && !builder.isEmpty()) endBatch(lacksARecordThere);
        pipeline.drain();
        check(
                folder.head().position() == taken,
                "the log ends at %d, not at %d",
                folder.head().position(),
                taken);
        if (lacksARecordThere && records().areAllPassed()) recordsDue.note(List.of(folder.head()), folder.head());
        else if (hasNotedItsStart && taken == held && !tookARecord) recordsDue.clear();
    }

    /**
     * Saves the log and the index, and lets a node start on them.
     *
     * @throws ImportException if the source ended too early. What it gave is saved all the same.
     */
    public void finish(StatedEnd stated) {
        if (stated.rules() != null) {
            // The stated rules replace these, and those that an earlier run put after the source's last record.
            undatedRules = null;
            if (records != null) records.passTrailingRules();
        }
        if (undatedRules != null && (tookARecord || !undoesAnEarlierRun(rules.changesTo(undatedRules))))
            takeUndatedRules();
        try {
            requireComplete(stated.events());
            if (stated.rules() != null) rules.changesTo(stated.rules()).forEach(this::takeRecord);
        } finally {
            save();
        }
        recordsDue.clear();
        folder.index.progress().step("saving the index", 0, 0);
        index.close();
        folder.index.requireSavedThrough(folder.batches.endOfFullBatches());
        folder.finish(sourceEnd.isMarkedAsTheEnd() || stated.isWhole());
    }

    @Override
    public void close() {
        pipeline.close();
        index.close();
        if (index.damage() instanceof DamagedIndexException damage) folder.index.discard(damage);
    }

    private void addEvent(SourceEvent event, LongSupplier usedInIndex) {
        if (!begun) beginAfter(settings.after().orElse(Math.max(0, event.position() - 1)));
        if (lacksARecord()) throw malformed("line", "is an event, but " + describeLackingRecord());
        if (event.recordsBefore() > 0) records().requireAtLeast(event.recordsBefore());
        takeUndatedRules();
        sawAnEvent = true;
        long millis = place(event);
        records = null;
        if (position <= held) compare(event, millis);
        else if (event.key() instanceof String key) takeKey(key, position, usedInIndex.getAsLong());
        addToAppend(new Timed(event, millis));
    }

    private void addRecord(SourceRecord line, LongSupplier usedInIndex) {
        takeUndatedRules();
        placeRecord(line.after());
        if (records().pass(line)) return;
        if (position < held)
            throw malformed(
                    "record",
                    "lies after position %d, where an earlier run went on without it. Import the whole history into an empty folder"
                            .formatted(position));
        if (line.content() instanceof ControlRecord.KeyClosed closed)
            takeKey(closed.key(), KeyCheck.CLOSED, usedInIndex.getAsLong());
        takeRecord(line.content(), line.joined());
    }

    private void placeRecord(OptionalLong after) {
        requireNoOpenAppend("record");
        if (!begun) beginAfter(settings.after().orElse(after.orElse(0)));
        if (after.orElse(position) != position)
            throw malformed(
                    "after", "is %d, but the line follows position %d".formatted(after.orElseThrow(), position));
    }

    private RecordsAfterEvent records() {
        if (records == null)
            records = position <= held ? RecordsAfterEvent.in(folder.log, position) : new RecordsAfterEvent(position);
        return records;
    }

    private boolean lacksARecord() {
        return sourceEnd.whyARecordIsDue() != null || (records != null && !records.areAllPassed());
    }

    private String describeLackingRecord() {
        return "a record is missing after position %d: %s"
                .formatted(
                        position, Objects.requireNonNullElse(sourceEnd.whyARecordIsDue(), "more were imported there"));
    }

    /** Moves on to the event's position, and returns the time that it gets. */
    private long place(SourceEvent event) {
        position++;
        if (event.position() != 0 && event.position() != position) {
            throw malformed(
                    "position",
                    "is %d, but %d comes next. Positions have no gaps; to number the events anew, leave them out"
                            .formatted(event.position(), position));
        }
        long millis = event.timestampMillis();
        if (millis > latestAllowedMillis)
            throw malformed(
                    "timestamp",
                    Instant.ofEpochMilli(millis) + " is in the future; correct it, or this machine's clock");
        if (millis < timestampMillis) {
            if (!settings.raisesTimestamps()) {
                throw malformed(
                        "timestamp",
                        "%s is before the previous event's, %s. Timestamps never decrease; --raise-timestamps gives it that one"
                                .formatted(Instant.ofEpochMilli(millis), Instant.ofEpochMilli(timestampMillis)));
            }
            raisedTimestamps++;
        }
        timestampMillis = Math.max(millis, timestampMillis);
        return timestampMillis;
    }

    private void beginAfter(long after) {
        if (after > held) {
            throw malformed(
                    "position",
                    "the source begins at %d, which would leave a gap. Begin it at %d or earlier"
                            .formatted(after + 1, held + 1));
        }
        begun = true;
        position = after;
        if (after == held && !tookARecord && mayLackRecords) sourceEnd.oweARecord();
        timestampMillis = after == 0 ? 0 : folder.log.event(after).timestampMillis();
    }

    private void compare(SourceEvent event, long millis) {
        if (compared == null || compared.lastPosition() < position) {
            compared = folder.log.batchAt(position);
            comparedEvents = EncodedEvent.allIn(compared);
        }
        boolean isSame = event.encoded().isSameAs(comparedEvents.get((int) (position - compared.firstPosition())));
        long storedMillis = compared.blockAt(position).timestampMillis(position);
        if (isSame && storedMillis == millis) return;
        throw malformed(
                "event",
                ("differs from the one that was imported at position %d, %s. If the source begins later, say where with "
                                + "--after. If the history itself has changed, import it into an empty folder")
                        .formatted(position, describeDifference(isSame, millis, storedMillis)));
    }

    private static String describeDifference(boolean isSameEvent, long millis, long storedMillis) {
        return isSameEvent
                ? "in its timestamp: %s, not %s"
                        .formatted(Instant.ofEpochMilli(millis), Instant.ofEpochMilli(storedMillis))
                : "in its contents, its key, its writer or the size of its append";
    }

    private void takeKey(String key, long at, long usedInIndex) {
        long usedAt = usedInIndex != KeyCheck.UNUSED ? usedInIndex : keys.take(key, at);
        if (usedAt == KeyCheck.UNUSED) return;
        if (usedAt == KeyCheck.CLOSED) throw malformed("key", "was already closed, which is final");
        throw malformed(
                "key",
                "was already used at position %d. A key names one append, and only that append's first event carries it"
                        .formatted(usedAt));
    }

    private void addToAppend(Timed next) {
        if (!append.isEmpty() && next.event().key() != null)
            throw malformed("key", "begins a new append, but " + describeUnfinishedAppend(position - 1));
        append.add(next);
        SourceEvent first = append.getFirst().event();
        EncodedEvent encoded = next.event().encoded();
        if (position > held
                && (encoded.followUp() != null || encoded.hasPicked())
                && (first.key() == null || append.size() < first.appendSize()))
            throw malformed(
                    encoded.hasPicked() ? "picked" : "followUp",
                    "belongs on the last event of an append that has a key");
        appendBytes += next.event().limitBytes();
        if (appendBytes > Limits.APPEND_BYTES)
            throw tooLarge("appendSize", "an append may hold " + Limits.APPEND_BYTES + " bytes; leave its key out");
        if (append.size() < append.getFirst().event().appendSize()) return;
        if (position > held) takeAppend();
        append.clear();
        appendBytes = 0;
    }

    private void takeAppend() {
        check(position - append.size() == taken, "an append that ends at %d does not follow %d", position, taken);
        boolean joinsTheNext = append.getLast().event().joined();
        if (isBatchFull() || endsInARecord || (joinsTheNext && !joined && !builder.isEmpty())) endBatch(false);
        for (Timed timed : append) builder.add(timed.event().encoded(), timed.timestampMillis());
        if (append.getLast().event().encoded().followUp() instanceof byte[] message)
            followUps.schedule(position, timestampMillis, message, builder::add);
        taken = position;
        joined = joinsTheNext;
    }

    /** Where the source overlaps what earlier runs took, they may have taken this end too. */
    private void endFollowUp(SourceLine.FollowUpEnd end) {
        requireNoOpenAppend("followUpEnded");
        sawARecord = true;
        if (followUps.mayLack(end.position(), end.outcome()) || position > held || end.position() > held)
            takeRecord(SourceRecord.endOfFollowUp(end.position(), end.outcome(), end.reason()));
    }

    /** Those from before the end of what earlier runs took are out of date. */
    private void setRules(SourceLine.Rules line) {
        requireNoOpenAppend("rules");
        sawARecord = true;
        if (!begun && settings.after().isPresent()) beginAfter(settings.after().getAsLong());
        if (begun && position < held) return;
        if (sawAnEvent && position == held) {
            undatedRules = line.all();
            return;
        }
        List<ControlRecord> changes = rules.changesTo(line.all());
        if (!begun && held > 0 && undoesAnEarlierRun(changes))
            throw malformed(
                    "rules",
                    ("would undo a change that an earlier run brought, and a source with no event does not show which is "
                                    + "newer. If these are the rules after position %d, say so with --after %d")
                            .formatted(held, held));
        changes.forEach(this::takeRecord);
    }

    private void takeUndatedRules() {
        if (undatedRules != null) rules.changesTo(undatedRules).forEach(this::takeRecord);
        undatedRules = null;
    }

    private boolean undoesAnEarlierRun(List<ControlRecord> changes) {
        Set<String> added = new HashSet<>();
        for (ControlRecord change : changes) {
            if (!(change instanceof ControlRecord.RuleAdded set)
                    || rules.has(set.rule().name())) return true;
            added.add(set.rule().name());
        }
        pipeline.drain();
        return !added.isEmpty() && folder.batches.hasRemovedARuleOf(added);
    }

    private void requireNoOpenAppend(String field) {
        if (!append.isEmpty())
            throw malformed(field, "belongs between appends, but " + describeUnfinishedAppend(position));
    }

    private void takeRecord(ControlRecord record) {
        takeRecord(record, false);
    }

    /** One that may end work shares a batch only with the events to which it is joined, so an export of this log has the same lines. */
    private void takeRecord(ControlRecord record, boolean joinsTheNext) {
        rules.apply(record);
        List<ControlRecord> stored = new ArrayList<>(1);
        if (record instanceof ControlRecord.FollowUpEnded end) followUps.end(end, stored::add);
        else stored.add(record);
        boolean standsApart = joinsTheNext || SourceRecord.mayEndWork(record);
        if (isBatchFull() || (!joined && taken > positionBeforeBuilder && standsApart)) endBatch(true);
        stored.forEach(builder::add);
        if (begun && position >= held) records().add(record);
        endsInARecord = true;
        tookARecord = true;
        sourceEnd.onNewRecord();
        joined = joinsTheNext;
    }

    /** A full one is ended only by the next line, which shows whether a record follows it. */
    private boolean isBatchFull() {
        return builder.sizeBytes() >= (joined ? MOST_JOINED_BYTES : ImportedLog.BATCH_BYTES);
    }

    private void endBatch(boolean aRecordFollows) {
        // A batch may have one line, so the next gets no more room than the pipeline counts for this one.
        int expectedBytes = builder.sizeBytes();
        pipeline.add(builder, aRecordFollows);
        endsInARecord = false;
        positionBeforeBuilder = taken;
        builder = new BatchBuilder(taken, expectedBytes);
    }

    private void requireComplete(OptionalLong expected) {
        if (!append.isEmpty())
            throw new ImportException("The source ends, but " + describeUnfinishedAppend(position) + ".");
        if (!begun && !sawARecord && (sourceEnd.isOfAnExport() || held == 0)) {
            throw new ImportException(
                    "The source is empty, as that of an export which was killed is. If there is nothing new, give the one line {\"after\":%d}."
                            .formatted(held));
        }
        if (!begun && !sawARecord && expected.isEmpty())
            throw new ImportException("The source is empty. If that is right, say so with --expect " + held + ".");
        if (emptyFile != null && sourceEnd.isOfAnExport())
            throw new ImportException(
                    emptyFile + " is empty, as an export that was killed is. Export it again, or leave it out.");
        if (!begun && !tookARecord && mayLackRecords) {
            throw new ImportException(
                    "An earlier run broke off after position %d, where records may follow. Give the source again from that event on."
                            .formatted(held));
        }
        if (begun && position < held) {
            throw new ImportException(
                    "The source ends at position %d, but an earlier run took more. If it has lost events, import it into an empty folder."
                            .formatted(position));
        }
        if (lacksARecord()) throw new ImportException("The source ends, but " + describeLackingRecord() + ".");
        if (joined)
            throw new ImportException("The source ends, but its last line says that it is \"joined\" to the next.");
        // The count settles it, and lets in an export whose last events were left out on purpose.
        if (sourceEnd.awaitsAnEvent() && expected.isEmpty()) {
            throw new ImportException(
                    "The source ends, but its last line says \"moreEvents\". Import the rest. If that is left out on purpose, say so with --expect %d."
                            .formatted(taken));
        }
        if (undatedRules != null) {
            throw new ImportException(
                    ("The source has no new event, so nothing shows that its list of rules is the newer one, and it would undo a change that "
                                    + "an earlier run brought. If it is the newer, import that line alone, with --after %d.")
                            .formatted(held));
        }
        if (expected.isPresent() && expected.getAsLong() != taken)
            throw new ImportException(
                    "The history ends at position %d, but --expect says %d.".formatted(taken, expected.getAsLong()));
    }

    private String describeUnfinishedAppend(long lastPosition) {
        return "the append at position %d has only %d of its %d events"
                .formatted(
                        lastPosition - append.size() + 1,
                        append.size(),
                        append.getFirst().event().appendSize());
    }
}
