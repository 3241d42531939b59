package io.kestrel.consensus.simulation;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process's log, as JRaft keeps it: in memory at once, on disk a little later, and applied from memory. */
final class StandInLog {
    private final NodeProcess process;
    private final List<Entry> entries;
    private MembershipNotes notes = MembershipNotes.NONE;
    private int commitIndex;
    private int appliedIndex;

    StandInLog(NodeProcess process) {
        this.process = process;
        entries = new ArrayList<>(process.machine.disk.log());
        for (int index = 1; index <= entries.size(); index++) noteBarrier(index);
    }

    List<Entry> entries() {
        return entries;
    }

    LogPoint last() {
        return Entry.endOf(entries);
    }

    long termAt(long index) {
        return Entry.termAt(entries, index);
    }

    boolean holds(LogPoint point) {
        return point.index() <= entries.size() && termAt(point.index()) == point.term();
    }

    Voters votersAt(long index) {
        for (int at = (int) index; at > 0; at--) {
            if (entries.get(at - 1).voters() instanceof Voters voters) return voters;
        }
        return process.machine.disk.founders();
    }

    int commitIndex() {
        return commitIndex;
    }

    int appliedIndex() {
        return appliedIndex;
    }

    long durableIndex() {
        List<Entry> synced = process.machine.disk.log();
        int index = Math.min(appliedIndex, synced.size());
        while (index > 0 && Entry.termAt(synced, index) != termAt(index)) index--;
        return index;
    }

    /** Raft compares terms, not contents, and cuts the log at the first that differs. */
    void merge(int afterIndex, List<Entry> more) {
        int index = afterIndex;
        for (Entry entry : more) {
            index++;
            if (index <= entries.size() && termAt(index) == entry.term()) continue;
            if (index <= commitIndex)
                throw new AssertionError(process.machine.id + " was told to drop a committed entry");
            entries.subList(index - 1, entries.size()).clear();
            entries.add(entry);
            noteBarrier(index);
        }
    }

    private void noteBarrier(int index) {
        if (!(entries.get(index - 1).barrier() instanceof Barrier barrier)) return;
        process.rejoin.onStored(barrier, new LogPoint(index, termAt(index)));
        notes = notes.after(barrier);
    }

    /** As in a node, they outlast an entry that is cut. */
    MembershipNotes notes() {
        return notes;
    }

    /** Writes the log as it is now. */
    void sync(Consumer<LogPoint> onSynced) {
        List<Entry> written = List.copyOf(entries);
        process.sync(() -> {
            process.store(process.machine.disk.withLog(written));
            onSynced.accept(Entry.endOf(written));
        });
    }

    boolean commitThrough(long index) {
        if (index <= commitIndex) return false;
        commitIndex = (int) index;
        return true;
    }

    /** Null if all that is committed has been applied. */
    @Nullable
    Entry applyNext() {
        return appliedIndex < commitIndex ? entries.get(appliedIndex++) : null;
    }
}
