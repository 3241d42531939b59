package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one loop, waiting or not, so that each is ended when its time is up. A task is never looked for here: the sweep
 * that finds the late ones drops those that are over, and most are by their first.
 */
public final class Deadlines {
    /** Under a backlog the sweeps must not take the time that would clear it. */
    private static final long REST_NANOS_A_TASK = 500;

    /** While no deadline is due, a sweep only frees memory. */
    private static final int RESTS_WHILE_NONE_IS_DUE = 40;

    private List<Task> tasks = new ArrayList<>();
    private long sweptNanos;
    private long restNanos;
    private long dueNanos;

    int size() {
        return tasks.size();
    }

    public void add(Task task) {
        if (tasks.isEmpty() || task.deadlineNanos - dueNanos < 0) dueNanos = task.deadlineNanos;
        tasks.add(task);
    }

    public void expire(long nowNanos) {
        long rests = nowNanos - dueNanos >= 0 ? 1 : RESTS_WHILE_NONE_IS_DUE;
        if (tasks.isEmpty() || (restNanos > 0 && nowNanos - sweptNanos < rests * restNanos)) return;
        List<Task> swept = tasks;
        tasks = new ArrayList<>(swept.size());
        List<Task> late = new ArrayList<>();
        for (Task task : swept) {
            if (nowNanos - task.deadlineNanos >= 0) late.add(task);
            else if (!task.done || task.limit != null) add(task);
        }
        sweptNanos = nowNanos;
        restNanos = REST_NANOS_A_TASK * tasks.size();
        giveUp(late, null);
    }

    public void giveUpAll(Task.Owner owner, Refused why) {
        giveUp(tasks.stream().filter(task -> task.owner.equals(owner)).toList(), why);
        tasks.removeIf(task -> task.owner.equals(owner));
    }

    /** Newest first: a decision's own call knows better than the decision what became of it. */
    private static void giveUp(List<Task> late, @Nullable Refused why) {
        for (int i = late.size() - 1; i >= 0; i--) late.get(i).giveUp(why);
    }
}
