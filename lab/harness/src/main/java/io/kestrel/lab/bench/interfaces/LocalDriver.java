package io.kestrel.lab.bench.interfaces;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Drives a {@link Caller} from virtual threads of this process. */
record LocalDriver(Caller caller) implements Driver {
    @Override
    public List<Answer> run(String operation, List<? extends Call> calls, long[] dueNanos, int callers) {
        var answers = new Answer[calls.size()];
        var next = new AtomicInteger();
        long start = System.nanoTime();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < callers; thread++) {
                threads.execute(() -> {
                    for (int i = next.getAndIncrement(); i < answers.length; i = next.getAndIncrement()) {
                        long due = start + dueNanos[i];
                        while (due - System.nanoTime() > 0) LockSupport.parkNanos(due - System.nanoTime());
                        answers[i] = make(calls.get(i), start);
                    }
                });
            }
        }
        return List.of(answers);
    }

    private Answer make(Call call, long start) {
        try {
            String value = call.make(caller);
            return new Answer(System.nanoTime() - start, value, null);
        } catch (RuntimeException e) {
            return new Answer(System.nanoTime() - start, null, e.toString());
        }
    }

    @Override
    public void close() {
        caller.close();
    }
}
