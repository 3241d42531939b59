package io.kestrel.consensus;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A committed stretch of the log that came as files, and not through Raft.
 *
 * @param afterIndex the entry that it follows
 * @param controlEntries all its entries that are no batches, in order
 */
public record CopiedLog(long afterIndex, Fingerprint last, List<LogEntry> controlEntries) {
    /**
     * Writes the checkpoint that a voter would have written had it applied all this, so that Raft need not read it. The
     * voter is closed, and its log holds the stretch. Its vote, its floor and any mark of lost data stay as they are: only a
     * barrier confirms it.
     */
    public void checkpoint(DataFolder folder, SegmentLog log) {
        folder.recover(log);
        Checkpoint from = folder.bootCheckpoint();
        if (from.index() >= last.index()) return;
        Voters voters = from.voters();
        Map<String, String> addresses = new TreeMap<>(from.addresses());
        Map<String, UnsealedStart> unsealedStarts = new TreeMap<>(from.unsealedStarts());
        Set<String> retired = new TreeSet<>(from.retired());
        MembershipNotes notes = from.notes();
        List<LogEntry> since = Stream.concat(
                        LongStream.rangeClosed(from.index() + 1, afterIndex).mapToObj(log::entry),
                        controlEntries.stream().filter(entry -> entry.index() > from.index()))
                .filter(entry -> entry.kind() != LogEntry.Kind.BATCH)
                .toList();
        for (LogEntry entry : since) {
            if (entry.kind() == LogEntry.Kind.CONFIGURATION) {
                retired.addAll(voters.all());
                voters = Voters.readFrom(new Decoder(entry.payload()));
            }
            if (entry.kind() != LogEntry.Kind.BARRIER) continue;
            Barrier barrier = Barrier.parse(entry.payload());
            if (entry.index() > folder.inheritedIndex()) {
                addresses.putAll(barrier.addresses());
                notes = notes.after(barrier);
            }
            var start = new UnsealedStart(new LogPoint(entry.index(), entry.term()), barrier.boots());
            for (String node : barrier.unsealed()) unsealedStarts.merge(node, start, UnsealedStart::later);
        }
        retired.retainAll(addresses.keySet());
        voters.all().forEach(retired::remove);
        folder.saveCheckpoint(
                new Checkpoint(last.index(), last.term(), voters, addresses, unsealedStarts, retired, notes));
    }
}
