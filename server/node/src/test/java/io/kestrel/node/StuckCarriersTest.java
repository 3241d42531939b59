package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK's hang: every carrier waits in the loading of a class, for a virtual thread that has no carrier. */
class StuckCarriersTest {
    private static final CompletableFuture<Boolean> LOCK_RELEASED = new CompletableFuture<>();

    /** Whoever initialises it, or waits for that, keeps its carrier. */
    private static final class BeingLoaded {
        static final boolean LOADED = LOCK_RELEASED.join();
    }

    @Test
    void theThreadThatAllOthersWaitForStillGetsToRun(@TempDir Path root) throws IOException {
        var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        try (var _ = new InProcessVoters(root, 1)) {
            int carriers = scheduler.getParallelism();
            List<Thread> loading = Stream.generate(() -> Thread.startVirtualThread(
                            () -> assertThat(BeingLoaded.LOADED).isTrue()))
                    .limit(3L * carriers)
                    .toList();
            try {
                await(() -> scheduler.getMountedVirtualThreadCount() >= carriers);
                Thread.startVirtualThread(() -> LOCK_RELEASED.complete(true));

                await(() -> loading.stream().noneMatch(Thread::isAlive));
                await(() -> scheduler.getParallelism() <= carriers);
            } finally {
                LOCK_RELEASED.complete(true);
            }
        }
    }
}
