package io.kestrel.consensus;

import static io.kestrel.model.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the core's steps one at a time, each on the thread that brought its input, so that a heartbeat or a fresh read pays
 * for no hand-off. What a step wants done runs after the lock is released: nothing that can wait or call back ever holds it.
 */
final class StepRunner {
    private final Runnable afterEachStep;
    private final Consumer<Throwable> onFatal;
    private List<Runnable> effects = new ArrayList<>();

    /** @param afterEachStep runs with the lock still held */
    StepRunner(Runnable afterEachStep, Consumer<Throwable> onFatal) {
        this.afterEachStep = afterEachStep;
        this.onFatal = onFatal;
    }

    void run(Runnable step) {
        ask(() -> {
            step.run();
            return true;
        });
    }

    /** A step that throws has found a broken invariant, which is fatal to the node. */
    <T> T ask(Supplier<T> step) {
        try {
            T result;
            List<Runnable> due = List.of();
            synchronized (this) {
                result = step.get();
                afterEachStep.run();
                if (!effects.isEmpty()) {
                    due = effects;
                    effects = new ArrayList<>();
                }
            }
            due.forEach(Runnable::run);
            return result;
        } catch (RuntimeException | Error e) {
            onFatal.accept(e);
            throw e;
        }
    }

    /** From within a step. */
    void afterwards(Runnable effect) {
        check(Thread.holdsLock(this), "only a step has effects");
        effects.add(effect);
    }
}
