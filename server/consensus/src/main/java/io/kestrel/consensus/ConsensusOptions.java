package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.seal.SealDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * @param directory the node's data folder, in which this module keeps its identity, vote and checkpoint files
 * @param voters peer addresses by node id. They found the cluster; afterwards the log says who votes, and these tell
 *     an empty or old disk whom to ask. A node that is no founder waits to be added.
 * @param rollbackTolerance how many disks may be rolled back at once; if empty, the largest minority
 * @param electionTimeout how long a leader may be silent before it is replaced
 * @param diskStallLimit how long a leader's write may take before it hands over
 * @param checkpointInterval bounds how much is applied again after a restart
 * @param seals where this machine keeps the proof that a restarted process has its own disk
 * @param votersAreNamed false if the voters are only a default, as for a node that was added to its cluster
 * @param replaceAfter how long a voter may be silent before this node, as leader, swaps a spare in; zero for never
 */
public record ConsensusOptions(
        Path directory,
        Map<String, String> voters,
        OptionalInt rollbackTolerance,
        Duration electionTimeout,
        Duration diskStallLimit,
        Duration checkpointInterval,
        SealDirectory seals,
        boolean votersAreNamed,
        Duration replaceAfter) {
    public ConsensusOptions {
        voters = Collections.unmodifiableMap(new TreeMap<>(voters));
    }

    public static ConsensusOptions of(Path directory, Map<String, String> voters) {
        return new ConsensusOptions(
                directory,
                voters,
                OptionalInt.empty(),
                Duration.ofMillis(600),
                Duration.ofSeconds(2),
                Duration.ofSeconds(1),
                SealDirectory.usual(),
                true,
                Duration.ofMinutes(5));
    }

    public ConsensusOptions withRollbackTolerance(int disks) {
        return new ConsensusOptions(
                directory,
                voters,
                OptionalInt.of(disks),
                electionTimeout,
                diskStallLimit,
                checkpointInterval,
                seals,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withElectionTimeout(Duration timeout) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                timeout,
                diskStallLimit,
                checkpointInterval,
                seals,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withDiskStallLimit(Duration limit) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                electionTimeout,
                limit,
                checkpointInterval,
                seals,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withCheckpointInterval(Duration interval) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                electionTimeout,
                diskStallLimit,
                interval,
                seals,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withSeals(SealDirectory place) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                electionTimeout,
                diskStallLimit,
                checkpointInterval,
                place,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withVotersNamed(boolean named) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                electionTimeout,
                diskStallLimit,
                checkpointInterval,
                seals,
                named,
                replaceAfter);
    }

    public ConsensusOptions withVoters(Map<String, String> addresses) {
        return new ConsensusOptions(
                directory,
                addresses,
                rollbackTolerance,
                electionTimeout,
                diskStallLimit,
                checkpointInterval,
                seals,
                votersAreNamed,
                replaceAfter);
    }

    public ConsensusOptions withReplaceAfter(Duration silence) {
        return new ConsensusOptions(
                directory,
                voters,
                rollbackTolerance,
                electionTimeout,
                diskStallLimit,
                checkpointInterval,
                seals,
                votersAreNamed,
                silence);
    }

    public Quorum quorum() {
        return rollbackTolerance.isPresent() ? new Quorum(rollbackTolerance.getAsInt()) : Quorum.LARGEST_MINORITY;
    }
}
