package io.kestrel.consensus.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transfer of leadership. It has succeeded once this node has applied an entry of the next leader. By then it knows the
 * fate of each of its own proposals, so a node that is stopping can still answer for them.
 */
final class HandOver {
    private static final int LIMIT_TIMEOUTS = 4;

    private final Environment env;
    private final ElectionTimer timer;
    private final long term;
    private final String successor;
    private final List<Consumer<Completion>> waiting = new ArrayList<>();
    private final long startNanos;
    private boolean tried;
    private boolean begun;
    private boolean ended;

    HandOver(Environment env, ElectionTimer timer, Followers followers, long term, String successor) {
        this.env = env;
        this.timer = timer;
        this.term = term;
        this.successor = successor;
        startNanos = env.now();
        // Nothing commits during a handover, so it must not begin towards a node that has just died or become unfit.
        followers.send(successor, 0, response -> {
            if (ended) return;
            if (response == null) followers.forget(successor);
            if (response == null || !response.health().canLead() || env.raft().leadingTerm() != term) fail();
            else begin();
        });
    }

    private void begin() {
        tried = true;
        env.raft().handOver(successor, result -> {
            if (result instanceof Completion.Succeeded) begun = true;
            else end(result);
        });
    }

    /** Ends with {@link Completion.AskSuccessor} if it worked. */
    void whenEnded(Consumer<Completion> onEnd) {
        waiting.add(onEnd);
    }

    boolean wasTried() {
        return tried;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Where appends should go meanwhile, or null. */
    @Nullable
    String heir() {
        return tried && !ended ? successor : null;
    }

    void review() {
        if (timer.leader() instanceof String leader
                && !leader.equals(env.id())
                && env.raft().appliedTerm() > term) end(new Completion.AskSuccessor(leader));
        else if ((begun && env.raft().isInOffice())
                || env.now() - startNanos > LIMIT_TIMEOUTS * env.electionTimeoutNanos()) fail();
    }

    void fail() {
        end(new Completion.TryLater(successor + " did not take over"));
    }

    private void end(Completion result) {
        if (ended) return;
        ended = true;
        waiting.forEach(onEnd -> onEnd.accept(result));
    }
}
