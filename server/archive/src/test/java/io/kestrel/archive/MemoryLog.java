package io.kestrel.archive;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.model.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A log with every kind of entry: events, control records alone, a batch that does not chain, and no batch at all. */
final class MemoryLog implements CommittedEntries {
    final List<LogRecord> records = new ArrayList<>();
    /** The indexes of entries that cannot be read. */
    final Set<Long> damaged = new HashSet<>();

    private final String type;

    MemoryLog(String type) {
        this.type = type;
    }

    /** A log that was rolled back to that entry of this one, and goes on with events of another type. */
    MemoryLog forkAfter(int index, String otherType) {
        var fork = new MemoryLog(otherType);
        fork.records.addAll(records.subList(0, index));
        return fork;
    }

    MemoryLog grow(int entries) {
        for (int i = 0; i < entries; i++) {
            int index = records.size() + 1;
            ChainHead head = fingerprintAt(index - 1).chain();
            var append = List.of(EncodedAppend.of("key-" + index, List.of(Event.of(type, "seat:" + index))));
            Batch batch = switch (index % 9) {
                case 3 -> Batch.seal(head, 1, index, List.of(), List.of(new ControlRecord.RuleRemoved("r")));
                case 6 -> Batch.seal(ChainHead.EMPTY, 1, index, append);
                default -> Batch.seal(head, 1, index, append);
            };
            LogEntry entry = index % 9 == 1
                    ? new LogEntry(index, 1, LogEntry.Kind.NO_OP, new byte[0])
                    : new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes());
            records.add(LogRecord.following(fingerprintAt(index - 1), entry, 0));
        }
        return this;
    }

    void growByABatchOf(int events) {
        int index = records.size() + 1;
        ChainHead head = fingerprintAt(index - 1).chain();
        var append = EncodedAppend.of("key-" + index, Collections.nCopies(events, Event.of(type)));
        byte[] batch = Batch.seal(head, 1, index, List.of(append)).bytes();
        records.add(
                LogRecord.following(fingerprintAt(index - 1), new LogEntry(index, 1, LogEntry.Kind.BATCH, batch), 0));
    }

    long bytesAfter(int index) {
        return records.stream()
                .skip(index)
                .mapToLong(record -> record.header().recordBytes())
                .sum();
    }

    List<ChainHead> heads() {
        return records.stream()
                .filter(record -> record.batch() != null)
                .map(record -> record.header().chain())
                .toList();
    }

    @Override
    public long lastIndex() {
        return records.size();
    }

    @Override
    public Fingerprint fingerprintAt(long index) {
        return index == 0 ? ArchiveReader.START : at(index).header().fingerprint();
    }

    @Override
    public LogEntry entry(long index) {
        return at(index).entry();
    }

    private LogRecord at(long index) {
        if (damaged.contains(index)) throw new DamagedLogException(Path.of("log"), "entry " + index);
        return records.get((int) index - 1);
    }
}
