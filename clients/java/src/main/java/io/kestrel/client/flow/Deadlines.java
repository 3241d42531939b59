package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The tasks that are under way, waiting or not, so that each is ended when its time is up. */
public final class Deadlines {
    /** Under a backlog some deadline is always due, so each tick looks at only so many that are not. */
    private static final int MOST_PASSED_OVER = 16_384;

    private @Nullable Task oldest;
    private @Nullable Task newest;
    private int size;
    private long earliestNanos;

    /** Where the last look stopped short, and the earliest deadline that it had passed over. */
    private @Nullable Task resumeAt;

    private long earliestPassedNanos;

    public int size() {
        return size;
    }

    public void add(Task task) {
        if (size++ == 0 || task.deadlineNanos - earliestNanos < 0) earliestNanos = task.deadlineNanos;
        task.list = this;
        task.older = newest;
        if (newest == null) oldest = task;
        else newest.newer = task;
        newest = task;
    }

    void remove(Task task) {
        if (task.equals(resumeAt)) resumeAt = task.newer;
        if (task.older == null) oldest = task.newer;
        else task.older.newer = task.newer;
        if (task.newer == null) newest = task.older;
        else task.newer.older = task.older;
        task.list = null;
        task.older = null;
        task.newer = null;
        size--;
    }

    public void expire(long nowNanos) {
        if (size == 0 || nowNanos - earliestNanos < 0) return;
        List<Task> late = new ArrayList<>();
        Task task = resumeAt == null ? oldest : resumeAt;
        if (resumeAt == null) earliestPassedNanos = nowNanos + TimeUnit.HOURS.toNanos(1);
        for (int passed = 0; task != null && passed < MOST_PASSED_OVER; task = task.newer) {
            if (nowNanos - task.deadlineNanos >= 0) {
                late.add(task);
            } else {
                passed++;
                if (task.deadlineNanos - earliestPassedNanos < 0) earliestPassedNanos = task.deadlineNanos;
            }
        }
        resumeAt = task;
        if (task == null) earliestNanos = earliestPassedNanos;
        giveUp(late, null);
    }

    public void giveUpAll(Refused why) {
        List<Task> all = new ArrayList<>(size);
        for (Task task = oldest; task != null; task = task.newer) all.add(task);
        giveUp(all, why);
    }

    /** Newest first: a decision's own call knows better than the decision what became of it. */
    private static void giveUp(List<Task> tasks, @Nullable Refused why) {
        for (int i = tasks.size() - 1; i >= 0; i--) tasks.get(i).giveUp(why);
    }
}
