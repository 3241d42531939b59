package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.Batch;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Hashes and compresses batches and offers them to Raft, in order. That takes longer than sequencing them, so it has a thread of its own. */
final class Proposer implements AutoCloseable {
    /** Handing over a smaller one would take longer than compressing it. */
    private static final int LEAST_HANDED_OVER_BYTES = 16 << 10;
    /** Twice a full batch. A larger one is not worth the memory that keeping it until its commit would take. */
    private static final long MOST_KEPT_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() >> 8, 512 << 10, 4 << 20);

    /** Each stays here until it has been proposed. The limit on batches in flight bounds it. */
    private final Queue<Runnable> proposals = new ConcurrentLinkedQueue<>();

    /** Proposed, and neither applied nor dropped yet. Losing one only costs unpacking it. */
    private final Queue<Batch> kept = new ConcurrentLinkedQueue<>();

    private final Consensus consensus;
    private final Runner loop;

    Proposer(NodeEnvironment env, Consensus consensus, Consumer<Throwable> onFatal) {
        this.consensus = consensus;
        this.loop = env.newLoop("propose", this::step, onFatal);
        loop.start();
    }

    /** For the commit loop's thread alone. */
    void propose(Supplier<Batch> sealing, int plainBytes, Runnable onDropped) {
        Runnable proposal = () -> {
            Batch batch = sealing.get();
            byte[] payload = batch.bytes();
            if (plainBytes <= MOST_KEPT_BYTES) kept.add(batch);
            consensus.propose(batch.term(), payload, () -> {
                kept.clear();
                onDropped.run();
            });
        };
        if (plainBytes < LEAST_HANDED_OVER_BYTES && proposals.isEmpty()) {
            proposal.run();
        } else {
            proposals.add(proposal);
            loop.signal();
        }
    }

    /** The checked batch of a committed entry, for the applying thread alone. One that was packed here has been checked already. */
    Batch batchOf(byte[] payload) {
        while (kept.peek() instanceof Batch own && own.firstPosition() <= Batch.firstPositionIn(payload)) {
            kept.remove(own);
            if (Arrays.equals(own.bytes(), payload)) return own;
        }
        return Batch.parse(payload);
    }

    private long step() {
        if (!(proposals.peek() instanceof Runnable oldest)) return Loop.UNTIL_SIGNALLED;
        oldest.run();
        proposals.remove();
        return Loop.AGAIN;
    }

    @Override
    public void close() {
        loop.close();
    }
}
