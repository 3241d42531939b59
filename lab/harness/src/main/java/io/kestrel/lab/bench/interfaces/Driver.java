package io.kestrel.lab.bench.interfaces;

import java.util.List;

/** Makes calls through one interface, and times them. */
interface Driver extends AutoCloseable {
    /** The driver could not do its work at all, so some of the batch's calls may have been made. */
    final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;

        Broken(String reason) {
            super(reason);
        }
    }

    /** Each of {@code callers} takes the next call, waits until it is due, and makes it. */
    List<Answer> run(String operation, List<? extends Call> calls, long[] dueNanos, int callers);

    @Override
    void close();
}
