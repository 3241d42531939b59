package io.kestrel.consensus.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lets fresh reads share rounds. A read never joins one that has begun, since that could have been answered before it came. */
final class ReadIndexBatcher {
    private final Consumer<Consumer<Completion>> round;
    private List<Consumer<Completion>> waiting = new ArrayList<>();
    private boolean running;

    ReadIndexBatcher(Consumer<Consumer<Completion>> round) {
        this.round = round;
    }

    void join(Consumer<Completion> read) {
        waiting.add(read);
        if (!running) startRound();
    }

    private void startRound() {
        List<Consumer<Completion>> reads = waiting;
        waiting = new ArrayList<>();
        running = true;
        round.accept(result -> {
            running = false;
            // The next round leaves before this one's callers run.
            if (!waiting.isEmpty()) startRound();
            reads.forEach(read -> read.accept(result));
        });
    }
}
