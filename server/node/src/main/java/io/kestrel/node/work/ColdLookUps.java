package io.kestrel.node.work;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.io.PageLoad;
import io.kestrel.node.api.Caller;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the small requests that lack only some pages of tag summaries, in batches. A thread of a pool would be woken for each
 * request, and again for its read. See journal/cold-look-ups.md.
 *
 * <p>It refuses nothing. A request that it cannot finish, or not soon, goes to its {@link FairPool}, and so do all while reads hang.
 */
public final class ColdLookUps implements AutoCloseable {
    /** Far longer than a few reads take, unless the disk hangs or is overloaded. */
    public static final Duration LONGEST_WAIT = Duration.ofMillis(250);

    /** Each reads up to about 25,000 pages a second. */
    static final int MOST_THREADS = 3;

    /** Exactly one of its methods ends its stay here. Neither may block. */
    public interface Request {
        /** @throws OutOfTimeException if memory still does not suffice, and then it must have had no effect */
        void tryAgain();

        /** @param hurried its caller, with what is left of {@link #LONGEST_WAIT} */
        void goToPool(Caller hurried);
    }

    private final NodeEnvironment env;
    private final List<ColdLoop> loops;

    ColdLookUps(int threads, Deadlines deadlines, Consumer<Throwable> onFatal) {
        env = deadlines.env();
        loops = IntStream.range(0, Math.min(threads, MOST_THREADS))
                .mapToObj(number -> new ColdLoop(number, deadlines, onFatal))
                .toList();
    }

    /** Returns false if the request is not for these threads, and then calls none of its methods. */
    public boolean offer(OutOfTimeException miss, Caller caller, Request request) {
        if (!(miss.missing() instanceof PageLoad load) || !(chooseLoop() instanceof ColdLoop loop)) return false;
        loop.add(request, caller.forAtMost(LONGEST_WAIT, env.nanoTime()), load);
        return true;
    }

    /** Full batches cost the least, so a further thread gets work only when those before it have a batch waiting. */
    private @Nullable ColdLoop chooseLoop() {
        ColdLoop leastBusy = null;
        for (int i = 0; i < loops.size(); i++) {
            ColdLoop loop = loops.get(i);
            if (loop.isHung()) continue;
            if (loop.backlog() < ColdLoop.BATCH) return loop;
            if (leastBusy == null || loop.backlog() < leastBusy.backlog()) leastBusy = loop;
        }
        return leastBusy;
    }

    @Override
    public void close() {
        loops.forEach(ColdLoop::close);
    }
}
