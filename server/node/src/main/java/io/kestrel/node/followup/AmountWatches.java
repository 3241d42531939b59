package io.kestrel.node.followup;

import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations.AtRisk;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Covers the moment between the check of the pending follow-ups against a new rule, and that rule's turn in the serial step. Each
 * follow-up of the epoch is either at or before {@link #lastScheduled} once a watch has been opened, or is shown to that watch.
 */
public final class AmountWatches {
    /** Notices a follow-up that lacks an amount which its rule sums. */
    public final class Watch implements AutoCloseable {
        private final Rule rule;
        private @Nullable AtRisk seen;

        private Watch(Rule rule) {
            this.rule = rule;
        }

        /** The first such. For the commit loop's thread. */
        public @Nullable AtRisk seen() {
            return seen;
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

    /** False for a watch of another epoch, and for one that has been closed. */
    public boolean isOpen(Watch watch) {
        return open.contains(watch);
    }

    /** For the commit loop's thread. */
    void onScheduled(long position, byte[] bytes, int at, int length) {
        lastScheduled = position;
        for (Watch watch : open) {
            if (!watch.rule.sum() || watch.seen != null) continue;
            byte[] events = FollowUpMessage.eventsAsAppend(bytes, at, length);
            watch.seen = RuledChanges.of(watch.rule, FlatGroup.read(events, 0, events.length, true))
                    .lackOfAmount(position);
        }
    }
}
