package io.kestrel.protocol.loop;

import io.netty.util.concurrent.FastThreadLocal;

/**
 * How long a thread lets work gather. The later its naps end, the scarcer cores are, and the more it gathers: full cores then make
 * the work cheaper, where they would otherwise only make threads queue. If its commits have a backlog too, it gathers for a part
 * of the time that they wait anyway, which is long enough for one connection's calls to share packets. One thread uses it. See
 * journal/ticks.md.
 */
public final class Tick {
    /** The kernel's timer slack and a wake-up on an idle core take this long. */
    private static final long USUAL_LATENESS_NANOS = 100_000;

    /** A pause of the process says nothing about the cores. */
    private static final long MOST_LATENESS_NANOS = 4_000_000;

    private static final int NAPS_AVERAGED = 16;
    private static final int STRETCH_PER_LATENESS = 4;
    private static final long MOST_STRETCH_NANOS = 2_000_000;

    /** A commit that takes no longer has met no backlog. */
    private static final long USUAL_COMMIT_NANOS = 8_000_000;

    /** A commit's time includes a tick and a half, so the ticks cannot keep each other long. */
    private static final int BACKLOG_PER_STRETCH = 4;

    /** Commits that wait for a disk or a distant voter, while cores are idle, gain nothing from being cheaper. */
    private static final int BACKLOG_STRETCH_PER_LATENESS = 64;

    private static final long MOST_BACKLOG_STRETCH_NANOS = 8_000_000;

    /** So that a few very slow commits weigh little. */
    private static final long LONGEST_COMMIT_COUNTED_NANOS =
            USUAL_COMMIT_NANOS + 2 * BACKLOG_PER_STRETCH * MOST_BACKLOG_STRETCH_NANOS;

    private static final int COMMITS_AVERAGED = 128;

    /** With no commit for so long, there is an outage or nothing to commit. */
    private static final long FORGOTTEN_AFTER_NANOS = 50_000_000;

    private static final FastThreadLocal<Tick> OF_THIS_THREAD = new FastThreadLocal<>() {
        @Override
        protected Tick initialValue() {
            return new Tick();
        }
    };

    private long latenessNanos;
    private long commitNanos;
    private long nappedSinceCommitNanos;

    public static Tick ofThisThread() {
        return OF_THIS_THREAD.get();
    }

    /** An append that this thread sent on has committed. */
    public void committed(long tookNanos) {
        commitNanos += (Math.min(tookNanos, LONGEST_COMMIT_COUNTED_NANOS) - commitNanos) / COMMITS_AVERAGED;
        nappedSinceCommitNanos = 0;
    }

    /**
     * An append has waited behind its crowd. Such commits are slow with no backlog, and each waits for many ticks of those before it, so
     * they would keep the ticks at their longest.
     */
    public void waitedInLine() {
        commitNanos = 0;
    }

    void napped(long wantedNanos, long tookNanos) {
        long late = Math.max(0, Math.min(MOST_LATENESS_NANOS, tookNanos - wantedNanos - USUAL_LATENESS_NANOS));
        latenessNanos += (late - latenessNanos) / NAPS_AVERAGED;
        nappedSinceCommitNanos += tookNanos;
        if (nappedSinceCommitNanos >= FORGOTTEN_AFTER_NANOS) commitNanos = 0;
    }

    /** What to add to the time that suits idle cores. */
    long stretchNanos() {
        long forCores = Math.min(MOST_STRETCH_NANOS, STRETCH_PER_LATENESS * latenessNanos);
        long forBacklog = Math.min(
                (commitNanos - USUAL_COMMIT_NANOS) / BACKLOG_PER_STRETCH,
                Math.min(MOST_BACKLOG_STRETCH_NANOS, BACKLOG_STRETCH_PER_LATENESS * latenessNanos));
        return Math.max(forCores, forBacklog);
    }
}
