package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * How many messages may be on their way to a follower. Each stays on the leader's heap until it is answered, and JRaft
 * counts only their number, so a few dozen large ones for a slow follower would be the end of a small leader. JRaft asks
 * its options before every send, which is why this is a kind of them.
 */
final class SendWindow extends RaftOptions {
    private static final long ROOMY_BYTES = Runtime.getRuntime().maxMemory() / 24;

    /** JRaft sends one more than this. With none, it would take every reply for one too many. */
    private static final int LEAST_MESSAGES = 1;

    /** Each term has a count of its own, since replies that were held back when one ended are never delivered. */
    private record Count(long term, AtomicLong bytes) {}

    private final AtomicReference<Count> unanswered = new AtomicReference<>(new Count(0, new AtomicLong()));

    /** Counts a message's bytes until the callback that this returns is given its outcome. */
    InvokeCallback holding(long term, int bytes, InvokeCallback callback) {
        AtomicLong unansweredBytes =
                unanswered.updateAndGet(count -> count.term < term ? new Count(term, new AtomicLong()) : count).bytes;
        unansweredBytes.addAndGet(bytes);
        return (reply, failure) -> {
            unansweredBytes.addAndGet(-bytes);
            callback.complete(reply, failure);
        };
    }

    @Override
    public int getMaxReplicatorInflightMsgs() {
        return Objects.requireNonNull(unanswered.get()).bytes.get() < ROOMY_BYTES
                ? super.getMaxReplicatorInflightMsgs()
                : LEAST_MESSAGES;
    }
}
