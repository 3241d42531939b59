package io.kestrel.lab.bench.interfaces;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Measures one operation through one interface, and has every answer checked. */
record Trial<C extends Call>(Operation<C> operation, Driver driver, Inputs inputs, Cell cell) {
    /** Calls are drawn before a batch and checked after it, so that neither is timed. */
    private static final double BATCH_SECONDS = 1;

    /** Closed loop: each caller makes its next call as soon as it has an answer. Returns the answers a second, or NaN for none. */
    double saturate(Duration length) {
        int callers = inputs.size().callers;
        long made = 0;
        long answered = 0;
        double seconds = 0;
        while (made == 0 || (answered > 0 && seconds < length.toMillis() / 1e3 && made < inputs.mostCalls())) {
            long wanted = made == 0 ? callers : Math.round(answered / seconds * BATCH_SECONDS);
            int calls = (int) Math.max(callers, Math.min(wanted, inputs.mostCalls() - made));
            List<Answer> answers = run(new long[calls]);
            made += calls;
            answered +=
                    answers.stream().filter(answer -> answer.value() != null).count();
            seconds += answers.stream().mapToLong(Answer::endNanos).max().orElseThrow() / 1e9;
        }
        return answered == 0 ? Double.NaN : answered / seconds;
    }

    /** Open loop: a wait runs from when the call was due, also if no caller was free then. */
    void timeWaits(long[] dueNanos) {
        List<Answer> answers = run(dueNanos);
        for (int i = 0; i < dueNanos.length; i++) {
            if (answers.get(i).value() == null) cell.waits.neverAnswered(1);
            else cell.waits.answered(answers.get(i).endNanos() - dueNanos[i]);
        }
    }

    private List<Answer> run(long[] dueNanos) {
        List<C> calls = Stream.generate(operation::next).limit(dueNanos.length).toList();
        List<Answer> answers;
        try {
            answers = driver.run(operation.name(), calls, dueNanos, inputs.size().callers);
        } catch (Driver.Broken e) {
            answers = Collections.nCopies(calls.size(), new Answer(0, null, e.getMessage()));
        }
        operation.check(calls, answers);
        for (Answer answer : answers) {
            if (answer.value() != null) continue;
            cell.unanswered++;
            cell.remark("The first call with no answer: " + answer.error());
        }
        return answers;
    }
}
