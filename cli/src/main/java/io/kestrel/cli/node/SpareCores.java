package io.kestrel.cli.node;

import io.kestrel.log.Linux;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.NodeStatus.Role;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For a node that shares its machine with other voters. Starting and catching up take several cores, and the threads that
 * commits need would queue behind those. So until the node is first ready, all of its threads, the JVM's own included, run
 * at Linux's idle priority whenever {@link Deference} says so. No answer depends on it.
 */
final class SpareCores {
    private static final Logger LOG = LoggerFactory.getLogger(SpareCores.class);
    private static final String PROPERTY = "kestrel.sharesCores";
    private static final Duration TICK = Duration.ofMillis(100);
    private static final int TICKS_TO_RESTORE = 20;

    private volatile @Nullable NodeStatus status;

    private SpareCores() {}

    static SpareCores startIfAsked() {
        var spareCores = new SpareCores();
        if (Boolean.getBoolean(PROPERTY) && Linux.isHere())
            Thread.ofPlatform().name("spare-cores").daemon().start(spareCores::run);
        return spareCores;
    }

    /** It is told and does not ask, since asking takes locks that a starved thread may hold. */
    void note(NodeStatus latest) {
        status = latest;
    }

    private void run() {
        if (!mayReturnFromIdle()) {
            LOG.info("This node catches up at full priority. To keep to spare cores it needs 'ulimit -e 20'.");
            return;
        }
        var deference = new Deference(System.nanoTime());
        for (int ticksLeft = TICKS_TO_RESTORE; ticksLeft > 0; LockSupport.parkNanos(TICK.toNanos())) {
            boolean over = ticksLeft < TICKS_TO_RESTORE || isNeeded();
            try {
                setOtherThreadsIdle(!over && deference.shouldDefer(System.nanoTime(), cpuNanos(), progress()));
                if (over) ticksLeft--;
            } catch (IOException | DirectoryIteratorException e) {
                LOG.debug("Cannot list this process's threads, and will try again", e);
            }
        }
    }

    private boolean isNeeded() {
        return status instanceof NodeStatus known && (known.ready() || known.role() == Role.LEADER);
    }

    private Deference.@Nullable Progress progress() {
        return status instanceof NodeStatus known
                        && known.details().get("catchUp") instanceof Map<?, ?> catchUp
                        && known.details().get("indexHead") instanceof Long reached
                        && catchUp.get("goal") instanceof Long goal
                ? new Deference.Progress(reached, goal)
                : null;
    }

    private static long cpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    /** Tried on a thread that is not missed if it stays idle. */
    private static boolean mayReturnFromIdle() {
        return CompletableFuture.supplyAsync(
                        () -> Linux.setIdle(Linux.THIS_THREAD, false)
                                && Linux.setIdle(Linux.THIS_THREAD, true)
                                && Linux.setIdle(Linux.THIS_THREAD, false),
                        Thread.ofPlatform().daemon()::start)
                .join();
    }

    /** A new thread takes its priority from the one that starts it, so one that is starting just now may be missed. */
    private static void setOtherThreadsIdle(boolean idle) throws IOException {
        Path own = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                Path id = thread.getFileName();
                if (!id.equals(own)) Linux.setIdle(Integer.parseInt(id.toString()), idle);
            }
        }
    }
}
