package io.kestrel.node.followup;

import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.model.Rule;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Covers the moment between the check of the pending follow-ups against a new rule, and that rule's turn in the serial step. Each
 * follow-up of the epoch is either at or before {@link #lastScheduled} once a watch has been opened, or is shown to that watch.
 */
public final class AmountWatches {
    /** Notices a follow-up that lacks an amount which its rule sums. */
    public final class Watch implements AutoCloseable {
        private final Rule rule;
        private boolean sawOne;

        private Watch(Rule rule) {
            this.rule = rule;
        }

        @Override
        public void close() {
            open.remove(this);
        }
    }

    private final List<Watch> open = new CopyOnWriteArrayList<>();
    private volatile long lastScheduled;

    public Watch open(Rule rule) {
        var watch = new Watch(rule);
        open.add(watch);
        return watch;
    }

    public long lastScheduled() {
        return lastScheduled;
    }

    /** For the commit loop's thread. False also for a watch of another epoch. */
    public boolean isClear(Watch watch) {
        return open.contains(watch) && !watch.sawOne;
    }

    /** For the commit loop's thread. */
    void onScheduled(long position, byte[] bytes, int at, int length) {
        lastScheduled = position;
        for (Watch watch : open) {
            if (watch.rule.sum() && !watch.sawOne) watch.sawOne = lacksAnAmount(watch.rule, bytes, at, length);
        }
    }

    private static boolean lacksAnAmount(Rule rule, byte[] bytes, int at, int length) {
        byte[] events = FollowUpMessage.eventsAsAppend(bytes, at, length);
        return RuledChanges.of(rule, FlatGroup.read(events, 0, events.length, true))
                        .tagWithoutAmount()
                != null;
    }
}
