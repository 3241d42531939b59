package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tasks that are under way, waiting or not, so that each is ended when its time is up. */
public final class Deadlines {
    /** Under a backlog some deadline is always due, and the walks must not take the time that would clear it. */
    private static final long REST_NANOS_A_TASK = 1_000;

    final Set<Task> tasks = new LinkedHashSet<>();
    private long dueNanos;

    public int size() {
        return tasks.size();
    }

    public void add(Task task) {
        if (tasks.isEmpty() || task.deadlineNanos - dueNanos < 0) dueNanos = task.deadlineNanos;
        task.deadlines = this;
        tasks.add(task);
    }

    public void expire(long nowNanos) {
        if (tasks.isEmpty() || nowNanos - dueNanos < 0) return;
        List<Task> late = new ArrayList<>();
        long leftNanos = Long.MAX_VALUE / 2;
        for (Task task : tasks) {
            if (nowNanos - task.deadlineNanos >= 0) late.add(task);
            else leftNanos = Math.min(leftNanos, task.deadlineNanos - nowNanos);
        }
        dueNanos = nowNanos + Math.max(leftNanos, REST_NANOS_A_TASK * tasks.size());
        giveUp(late, null);
    }

    public void giveUpAll(Refused why) {
        giveUp(List.copyOf(tasks), why);
    }

    /** Newest first: a decision's own call knows better than the decision what became of it. */
    private static void giveUp(List<Task> late, @Nullable Refused why) {
        for (int i = late.size() - 1; i >= 0; i--) late.get(i).giveUp(why);
    }
}
