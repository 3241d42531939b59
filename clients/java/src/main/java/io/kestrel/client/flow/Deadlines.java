package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one loop, waiting or not, so that each is ended when its time is up. They lie in pages, in their order of arrival, and
 * only a page with a deadline that is due is read. So a backlog takes none of the time that would clear it.
 */
public final class Deadlines {
    private static final int PAGE_TASKS = 128;

    /** A slot is used once. */
    static final class Page {
        private final @Nullable Task[] tasks = new Task[PAGE_TASKS];
        private final long[] deadlinesNanos = new long[PAGE_TASKS];
        private int used;
        private int open;

        /** No open task has an earlier deadline. */
        private long dueNanos;

        private void add(Task task) {
            if (open++ == 0 || task.deadlineNanos - dueNanos < 0) dueNanos = task.deadlineNanos;
            tasks[used] = task;
            deadlinesNanos[used] = task.deadlineNanos;
            task.page = this;
            task.slot = used++;
        }

        void remove(Task task) {
            tasks[task.slot] = null;
            task.page = null;
            open--;
        }

        private void addLateTo(List<Task> late, long nowNanos) {
            long leastLeftNanos = Long.MAX_VALUE;
            for (int i = 0; i < used; i++) {
                Task task = tasks[i];
                if (task == null) continue;
                long leftNanos = deadlinesNanos[i] - nowNanos;
                if (leftNanos <= 0) late.add(task);
                leastLeftNanos = Math.min(leastLeftNanos, leftNanos);
            }
            dueNanos = nowNanos + leastLeftNanos;
        }
    }

    private final List<Page> pages = new ArrayList<>();
    private Page newest = new Page();

    public Deadlines() {
        pages.add(newest);
    }

    int size() {
        return pages.stream().mapToInt(page -> page.open).sum();
    }

    int pages() {
        return pages.size();
    }

    /** It stays until it {@linkplain Task#end ends}. */
    public void add(Task task) {
        if (task.page != null) throw new IllegalStateException("a task is watched once");
        if (newest.used == PAGE_TASKS) {
            newest = new Page();
            pages.add(newest);
        }
        newest.add(task);
    }

    public void expire(long nowNanos) {
        pages.removeIf(page -> page.open == 0 && !page.equals(newest));
        List<Task> late = new ArrayList<>(0);
        for (Page page : pages) {
            if (page.open > 0 && nowNanos - page.dueNanos >= 0) page.addLateTo(late, nowNanos);
        }
        giveUp(late, null);
    }

    public void giveUpAll(Task.Owner owner, Refused why) {
        List<Task> own = new ArrayList<>();
        for (Page page : pages) {
            for (Task task : page.tasks) {
                if (task != null && task.owner.equals(owner)) own.add(task);
            }
        }
        giveUp(own, why);
    }

    /** Newest first: a decision's own call knows better than the decision what became of it. */
    private static void giveUp(List<Task> late, @Nullable Refused why) {
        for (int i = late.size() - 1; i >= 0; i--) {
            Task task = late.get(i);
            task.leaveItsPage();
            task.giveUp(why);
        }
    }
}
