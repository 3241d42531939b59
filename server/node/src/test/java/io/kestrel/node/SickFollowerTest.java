package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.io.PendingReads;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.node.api.Caller;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three whole nodes. A follower that cannot serve must say so, and must not keep its clients waiting. */
class SickFollowerTest {
    private final CompletableFuture<Void> cure = new CompletableFuture<>();
    private volatile String ailment = "";
    private WholeNodes nodes;
    private int sales;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                if (ailment.equals("has not returned")) cure.join();
                if (ailment.equals("is full") && needsSpace && !cure.isDone())
                    throw new IOException("No space left on device");
            }
        };
        nodes = new WholeNodes(root);
        nodes.mount("n3", new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("sick")));
        nodes.found();
        await(() -> {
            nodes.node("n1")
                    .administration()
                    .transferLeadership("n1")
                    .exceptionally(_ -> null)
                    .join();
            return nodes.leader().equals("n1");
        });
    }

    @AfterEach
    void stop() {
        cure.complete(null);
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"is full", "has not returned"})
    void oneWhoseDiskTakesNoWritesIsNotReadyOnceItLacksACommit(String how) {
        ailment = how;
        var waiting = nodes.node("n3")
                .store()
                .snapshot(Consistency.atLeast(Position.of(1_000_000)), Caller.within(1, Duration.ofHours(1)));

        await(() -> {
            nodes.sellThrough("n1", "seat:" + ++sales);
            return !nodes.status("n3").ready();
        });

        assertThat(nodes.status("n3").waitingFor()).contains(how);
        await(waiting::isCompletedExceptionally);
        cure.complete(null);
        await(() -> nodes.status("n3").ready());
        assertThat(nodes.status("n3").head().value()).isEqualTo(sales);
    }

    @Test
    void norIsOneWhoseReadHangs() {
        PendingReads reads = nodes.node("n3").state().log().pendingReads();
        int hung = reads.begin();
        await(() -> !nodes.status("n3").ready());
        assertThat(nodes.status("n3").waitingFor()).contains("a read from its disk");

        reads.end(hung);
        await(() -> nodes.status("n3").ready());
    }

    @Test
    void oneWithoutALeaderSendsLoadBalancersAwayAndStillAnswersReadsThatMayLag() {
        assertThat(nodes.node("n3").store().ping().servesEveryCall()).isTrue();
        nodes.stop("n2");
        nodes.stop("n1");

        await(() -> !nodes.node("n3").store().ping().servesEveryCall());
        assertThat(nodes.status("n3").ready()).isTrue();

        nodes.start("n1");
        await(() -> nodes.node("n3").store().ping().servesEveryCall());
    }
}
