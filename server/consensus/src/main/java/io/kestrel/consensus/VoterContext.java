package io.kestrel.consensus;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.seal.Sealer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the parts of a voter share. {@code pool} runs whatever may wait for a disk or for Raft's lock. */
record VoterContext(
        String id,
        ConsensusOptions options,
        Quorum quorum,
        PeerNetwork network,
        AddressBook addresses,
        AgreedFormat format,
        Sealer sealer,
        LocalVoterState self,
        PauseAwareClock clock,
        SpareRegistry spares,
        Executor pool) {
    @Nullable
    String addressOf(String node) {
        return addresses.of(node, network);
    }

    /** For the pool's threads only. */
    boolean await(Duration limit, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (self.isStopped() || System.nanoTime() - start > limit.toNanos()) return false;
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
        return true;
    }
}
