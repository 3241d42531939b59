package io.kestrel.client.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a crowd on one limit's tag from filling every queue between here and the log, where this client's other calls would wait
 * behind it. Its excess waits here, in its order of arrival, before it has read anything. See journal/crowds.md.
 *
 * <p>A crowd may have as many in flight as all other tasks together, and more while answers are as quick as usual. Its least share
 * doubles for as long as its line stands, so a lasting demand is not held back, and a lasting overload is refused like any other.
 */
final class CrowdLines {
    /** So many on one tag are no crowd yet. */
    static final int FEW = 8;

    /** For a long line while answers are slow. Hundreds of other clients may have the same crowd. */
    static final int LEAST = 3;

    /** A line that stands for longer is no burst, and its least share doubles at each review. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MOST_DOUBLINGS = 20;

    /** For so long an idle line keeps the share that it has earned. */
    private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long ALONE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    // For each answer. So the window settles where two answers in three are prompt.
    private static final double GROWTH = 0.25;
    private static final double DECLINE = 0.5;

    private static final Line[] NONE = {};

    /** The tasks that depend on one tag's balance. */
    static final class Line {
        private final String tag;
        private int inFlight;

        /** Null unless a task has had to wait here. */
        private @Nullable Queue<Task> waiting;

        private boolean hasBeenLong;
        private double window = LEAST;
        private double growthSeen;
        private long standingSinceNanos;
        private int doublings;
        private long usedNanos;

        private Line(String tag) {
            this.tag = tag;
        }

        private int waiting() {
            return waiting == null ? 0 : waiting.size();
        }
    }

    final NotInlined<Task> onOffer = new NotInlined<>(this::offer);

    final NotInlined<Long> onReview = new NotInlined<>(this::review);

    private final ConcurrencyLimit limit;
    private final NotInlined<Task> onward;
    private final Map<String, Line> lines = new HashMap<>();
    private final List<Line> standing = new ArrayList<>();
    private final List<Line> remembered = new ArrayList<>();
    private final List<String> tags = new ArrayList<>();

    /** What all answers so far add to a window. Each line takes in its part when it next lets a task go. */
    private double growth;

    private boolean releasing;
    private long reviewedNanos;

    /** When the client last had a call that was of no crowd. */
    private long othersSeenNanos;

    CrowdLines(ConcurrencyLimit limit, long nowNanos) {
        this.limit = limit;
        this.onward = new NotInlined<>(limit::startOrQueue);
        this.reviewedNanos = nowNanos;
        this.othersSeenNanos = nowNanos - ALONE_AFTER_NANOS;
    }

    /** It goes on to the limit, now or in its turn. */
    private void offer(Task task) {
        tags.clear();
        task.addLimitTagsTo(tags);
        if (tags.isEmpty()) noteAnotherCall();
        for (int i = 0; i < tags.size(); i++) {
            Line line = lines.get(tags.get(i));
            if (line == null || (line.waiting() == 0 && hasRoom(line))) continue;
            if (line.waiting == null) {
                line.waiting = new ArrayDeque<>();
                remembered.add(line);
            }
            if (line.waiting.isEmpty()) {
                line.standingSinceNanos = limit.nowNanos();
                line.growthSeen = growth;
                standing.add(line);
            }
            line.waiting.add(task);
            line.hasBeenLong |= line.waiting.size() > FEW;
            return;
        }
        sendOn(task);
    }

    void noteAnotherCall() {
        othersSeenNanos = reviewedNanos;
    }

    void leave(Task task) {
        Line[] own = task.lines;
        if (own == null) return;
        task.lines = null;
        boolean inACrowd = false;
        for (Line line : own) {
            inACrowd |= line.waiting != null || line.inFlight > 1;
            line.usedNanos = reviewedNanos;
            if (--line.inFlight == 0 && line.waiting == null) lines.remove(line.tag);
        }
        if (!inACrowd) noteAnotherCall();
        releaseWaiting();
    }

    void onAnswer(boolean prompt) {
        growth += prompt ? GROWTH : -DECLINE;
    }

    private void review(long nowNanos) {
        reviewedNanos = nowNanos;
        for (Line line : standing) {
            if (nowNanos - line.standingSinceNanos >= BURST_NANOS && line.doublings < MOST_DOUBLINGS) line.doublings++;
        }
        remembered.removeIf(line -> line.inFlight == 0
                && line.waiting() == 0
                && nowNanos - line.usedNanos >= REMEMBERED_NANOS
                && lines.remove(line.tag, line));
        releaseWaiting();
    }

    /** In the line of each of {@link #tags}. */
    private void sendOn(Task task) {
        Line[] own = tags.isEmpty() ? NONE : new Line[tags.size()];
        for (int i = 0; i < own.length; i++) {
            own[i] = lines.computeIfAbsent(tags.get(i), Line::new);
            own[i].inFlight++;
        }
        task.lines = own;
        onward.accept(task);
    }

    private boolean hasRoom(Line line) {
        if (line.inFlight < Math.max(line.hasBeenLong ? 0 : FEW, (int) line.window)) return true;
        // With nobody to protect, it keeps the limit's own queue just long enough for that limit to grow.
        boolean alone = reviewedNanos - othersSeenNanos >= ALONE_AFTER_NANOS;
        return line.inFlight < (long) (alone ? 2 * limit.limit() : LEAST) << line.doublings
                || line.inFlight < othersThan(line);
    }

    private int othersThan(Line crowd) {
        int others = limit.underWay - (crowd.waiting() == 0 ? crowd.inFlight : 0);
        for (int i = 0; i < standing.size(); i++)
            others -= standing.get(i).inFlight + standing.get(i).waiting();
        return others;
    }

    private void releaseWaiting() {
        // A task may end as it starts, which leads back here.
        if (releasing) return;
        releasing = true;
        try {
            for (int i = standing.size() - 1; i >= 0; i--) release(standing.get(i), i);
        } finally {
            releasing = false;
        }
    }

    private void release(Line line, int index) {
        line.window = Math.max(LEAST, Math.min(line.inFlight + 2, line.window + growth - line.growthSeen));
        line.growthSeen = growth;
        while (line.waiting != null && hasRoom(line)) {
            Task next = line.waiting.remove();
            boolean wasLast = line.waiting.isEmpty();
            if (wasLast) standing.remove(index);
            if (!next.isDone()) {
                tags.clear();
                next.addLimitTagsTo(tags);
                sendOn(next);
            }
            if (wasLast) break;
        }
    }
}
