package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.Batch;
import io.kestrel.node.work.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Compresses sealed batches and offers them to Raft, in order. That takes longer than sequencing them, so it has a thread of its own. */
final class Proposer implements AutoCloseable {
    /** Handing over a smaller one would take longer than compressing it. */
    private static final int LEAST_HANDED_OVER_BYTES = 16 << 10;

    /** Each stays here until it has been proposed. The limit on batches in flight bounds it. */
    private final Queue<Runnable> proposals = new ConcurrentLinkedQueue<>();

    private final Consensus consensus;
    private final Loop loop;

    Proposer(Consensus consensus, Consumer<Throwable> onFatal) {
        this.consensus = consensus;
        this.loop = new Loop("propose", this::turn, onFatal);
        loop.start();
    }

    /** For the commit loop's thread alone. */
    void propose(Batch batch, int plainBytes, Runnable onDropped) {
        Runnable proposal = () -> consensus.propose(batch.term(), batch.bytes(), onDropped);
        if (plainBytes < LEAST_HANDED_OVER_BYTES && proposals.isEmpty()) {
            proposal.run();
        } else {
            proposals.add(proposal);
            loop.signal();
        }
    }

    private long turn() {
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
