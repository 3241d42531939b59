package io.kestrel.lab.bench.aged;

import io.kestrel.lab.bench.measure.Proc;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The reads that a process has asked of the system, whether or not the page cache had the answer. Linux counts them with
 * those of sockets, so only threads that have reached the disk are taken. That makes it an estimate.
 */
record FileReads(Map<String, Counts> byThread) {
    /** @param diskBytes what had to come from the disk */
    record Counts(double calls, double diskBytes) {}

    static FileReads now(long pid) {
        Map<String, Counts> threads = new HashMap<>();
        File[] tasks = Proc.of(pid).resolve("task").toFile().listFiles();
        for (File task : tasks == null ? new File[0] : tasks) {
            Path io = task.toPath().resolve("io");
            threads.put(task.getName(), new Counts(Proc.number(io, "syscr"), Proc.number(io, "read_bytes")));
        }
        return new FileReads(threads);
    }

    /** A thread that has ended meanwhile is left out. */
    double callsSince(FileReads earlier) {
        double calls = 0;
        for (Map.Entry<String, Counts> thread : byThread.entrySet()) {
            Counts before = earlier.byThread.getOrDefault(thread.getKey(), new Counts(0, 0));
            if (thread.getValue().diskBytes > before.diskBytes) calls += thread.getValue().calls - before.calls;
        }
        return calls;
    }
}
