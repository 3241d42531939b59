package io.kestrel.node.heal;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What healing has found and done since the process started, for the log and for the status. */
public final class Incidents {
    private static final Logger LOG = LoggerFactory.getLogger(Incidents.class);
    private static final int MOST_REPORTS = 10;

    final AtomicLong repairedEntries = new AtomicLong();
    final AtomicLong suffixesSetAside = new AtomicLong();
    final AtomicLong segmentsCopied = new AtomicLong();
    final AtomicLong indexesCopied = new AtomicLong();
    final AtomicLong scrubPasses = new AtomicLong();
    final AtomicLong scrubbedBytes = new AtomicLong();
    private final Deque<String> reports = new ArrayDeque<>();

    public void suffixSetAside() {
        suffixesSetAside.incrementAndGet();
    }

    public void segmentsCopied(int count) {
        segmentsCopied.addAndGet(count);
    }

    public void indexCopied() {
        indexesCopied.incrementAndGet();
    }

    /** A report that is among the recent ones is not made again, since most come from loops that retry. */
    public synchronized void report(String text) {
        if (!reports.contains(text)) reportEachTime(text);
    }

    /** For what has been done. If that happens twice the operator must hear of it twice, even in the same words. */
    synchronized void reportEachTime(String text) {
        LOG.warn("{}", text);
        reports.addLast(text);
        if (reports.size() > MOST_REPORTS) reports.removeFirst();
    }

    synchronized List<String> reports() {
        return List.copyOf(reports);
    }
}
