package io.kestrel.node.heal;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells whether a log that names no owner is this cluster's, where the hash chain cannot: before their first event, or
 * after a restore from one backup, two clusters have the same chain. Their barriers differ, for boot ids are random.
 */
record BarrierComparison(SegmentLog log, RepairPeers voters) {
    sealed interface Outcome {
        record Backed() implements Outcome {}

        /** Too few have answered. */
        record Undecided() implements Outcome {}

        record Disputed() implements Outcome {}

        /** A majority has another entry of the same index and term. */
        record Foreign(long lastKeptIndex) implements Outcome {}
    }

    /** Blocks. The caller has found the chain at that checkpoint to be the majority's. */
    Outcome compare(long checkpointIndex) {
        RepairPeers.Roll roll = voters.roll();
        if (roll.others().isEmpty()) return new Outcome.Backed();
        try {
            return log.chainAt(checkpointIndex).equals(log.chainAt(0))
                    ? compareFirstEntries(roll)
                    : compareLastBarrier(roll, checkpointIndex);
        } catch (DamagedLogException | NoSuchElementException _) {
            return new Outcome.Undecided(); // It is being repaired, or a leader has just cut it short.
        }
    }

    /** Nothing has shown whose log this is, so it needs a majority that holds its first barrier or batch. */
    private Outcome compareFirstEntries(RepairPeers.Roll roll) {
        long index = 1;
        while (index <= log.lastIndex() && !isBatch(index) && !namesBoots(index)) index++;
        Set<String> holders = Set.of();
        if (index <= log.lastIndex() && isBatch(index)) {
            holders = holdersOfBatch(roll, log.fingerprintAt(index));
        } else if (index <= log.lastIndex()) {
            Answers answers = askForBarrier(roll, index);
            if (answers.haveMajorityAgainst(roll)) return new Outcome.Foreign(0);
            holders = answers.holders();
            if (!isMajority(holders.size(), roll) && !answers.rivals().isEmpty()) return new Outcome.Disputed();
        }
        return isMajority(holders.size(), roll) ? new Outcome.Backed() : unlessAnyHoldsMore(roll, holders);
    }

    /** The others may have been emptied, or the founding cut short. Each must say so, for any may hold every sale. */
    private Outcome unlessAnyHoldsMore(RepairPeers.Roll roll, Set<String> holders) {
        Map<String, ChainReport> ends = voters.ask(roll.others().values(), Long.MAX_VALUE, _ -> false);
        boolean harmless = ends.entrySet().stream()
                .allMatch(other -> holders.contains(other.getKey()) || hasNothingToLose(other.getValue()));
        if (!harmless) return new Outcome.Disputed();
        return ends.size() == roll.others().size() ? new Outcome.Backed() : new Outcome.Undecided();
    }

    /** A log's first entry is its membership. */
    private boolean hasNothingToLose(ChainReport other) {
        if (!(other.fingerprint() instanceof Fingerprint end)) return false;
        boolean noEvents = end.chain().position() == 0 && log.head().position() == 0;
        return end.index() <= 1 || (noEvents && other.committedIndex() <= 1);
    }

    /** A voter that is far behind lacks that barrier and may be the only other, so here it is enough that none objects. */
    private Outcome compareLastBarrier(RepairPeers.Roll roll, long checkpointIndex) {
        long index = checkpointIndex;
        while (!isBatch(index) && !namesBoots(index)) index--;
        if (isBatch(index)) return new Outcome.Backed();
        Answers answers = askForBarrier(roll, index);
        if (answers.haveMajorityAgainst(roll)) {
            while (!isBatch(index)) index--;
            return new Outcome.Foreign(index);
        }
        if (isMajority(answers.holders().size(), roll)) return new Outcome.Backed();
        if (!answers.rivals().isEmpty()) return new Outcome.Disputed();
        return isMajority(answers.byAddress().size(), roll) ? new Outcome.Backed() : new Outcome.Undecided();
    }

    /** A voter's answer is empty unless it has an entry of that index and term, with the same chain. */
    private record Answers(ByteBuffer own, Map<String, ByteBuffer> byAddress) {
        Set<String> holders() {
            return byAddress.keySet().stream()
                    .filter(voter -> own.equals(byAddress.get(voter)))
                    .collect(Collectors.toSet());
        }

        List<ByteBuffer> rivals() {
            return byAddress.values().stream()
                    .filter(answer -> answer.hasRemaining() && !answer.equals(own))
                    .toList();
        }

        boolean haveMajorityAgainst(RepairPeers.Roll roll) {
            return rivals().stream().anyMatch(rival -> Collections.frequency(rivals(), rival) > roll.size() / 2);
        }
    }

    private Answers askForBarrier(RepairPeers.Roll roll, long index) {
        var own = ByteBuffer.wrap(EntryRequest.encodeAnswer(List.of(log.entry(index))));
        Fingerprint entry = log.fingerprintAt(index);
        Map<String, ByteBuffer> answers = voters.askEntry(
                roll.others().values(), entry, heard -> isMajority(Collections.frequency(heard, own), roll));
        // With a link, another barrier has another fingerprint, which then stands for it.
        List<String> without = answers.entrySet().stream()
                .filter(answer -> !answer.getValue().hasRemaining())
                .map(Map.Entry::getKey)
                .toList();
        voters.ask(without, index, _ -> false).forEach((voter, report) -> {
            if (report.fingerprint() instanceof Fingerprint theirs
                    && theirs.index() == index
                    && theirs.term() == entry.term()
                    && !theirs.link().equals(entry.link())) answers.put(voter, ByteBuffer.wrap(theirs.toBytes()));
        });
        return new Answers(own, answers);
    }

    private Set<String> holdersOfBatch(RepairPeers.Roll roll, Fingerprint batch) {
        Collection<String> others = roll.others().values();
        Map<String, ChainReport> heard = voters.ask(
                others,
                batch.index(),
                reports -> ChainVerdict.hasMajority(batch, roll.includesSelf(), reports, roll.size()));
        return heard.keySet().stream()
                .filter(voter -> Objects.requireNonNull(heard.get(voter)).confirms(batch))
                .collect(Collectors.toSet());
    }

    private static boolean isMajority(int others, RepairPeers.Roll roll) {
        return others + (roll.includesSelf() ? 1 : 0) > roll.size() / 2;
    }

    private boolean isBatch(long index) {
        return !log.chainAt(index).equals(log.chainAt(index - 1));
    }

    private boolean namesBoots(long index) {
        LogEntry entry = log.entry(index);
        return entry.kind() == LogEntry.Kind.BARRIER
                && !Barrier.parse(entry.payload()).boots().isEmpty();
    }
}
