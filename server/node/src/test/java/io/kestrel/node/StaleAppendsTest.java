package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.CallOrder;
import io.kestrel.sequencer.WindowSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An append whose bundle's findings have gone stale is new work to the leader's pool. */
class StaleAppendsTest {
    private static final Event FIRST = Event.of("Sold", "seat:A1");
    private static final Event HELD = Event.of("Held", "seat:A2");
    private static final Event SOLD = Event.of("Sold", "seat:A2");

    @Test
    void inAnOverloadItIsShedAndNeitherItNorItsSuccessorIsWritten(@TempDir Path folder) throws InterruptedException {
        NodeSize size = NodeSize.tiny().withWindow(WindowSize.SMALLEST).withBatching(1, Duration.ZERO);
        Append hold = Append.of(HELD);
        Append sale = Append.of(SOLD);
        var overloadEnds = new CompletableFuture<Boolean>();
        try (var node = new ScriptedNode(folder, size)) {
            var first = node.send(Append.of(FIRST));
            byte[] outdatesTheFindings = node.consensus.nextProposal().batch();
            var stale = send(node, hold, CallOrder.of(1, List.of()));
            await(node.consensus::hasAppendsWaiting);
            var successor = send(node, sale, CallOrder.of(2, List.of(1L)));
            FairPool pool = node.node.workers().resolves();
            try {
                // More than there are threads.
                for (int i = 0; i < 100; i++) {
                    var _ = pool.submit(patientCaller(), overloadEnds::join);
                }
                node.committingAtOnce().consensus.commit(outdatesTheFindings);
                await(() -> {
                    var _ = pool.submit(patientCaller(), overloadEnds::join);
                    return stale.isDone();
                });
            } finally {
                overloadEnds.complete(true);
            }

            assertThat(stale.join()).isEqualTo(Unavailable.overloaded().asRefusal());
            assertThat(successor.join()).isInstanceOf(Refused.class);
            assertThat(first.join()).isInstanceOf(Committed.class);
            await(() -> !pool.hasBacklog());
            assertThat(node.events()).containsExactly(FIRST);
            assertThat(node.commit(hold).duplicate()).isFalse();
            assertThat(node.commit(sale).duplicate()).isFalse();
            assertThat(node.events()).containsExactly(FIRST, HELD, SOLD);
        }
    }

    private static Caller patientCaller() {
        return Caller.within(1, ScriptedNode.PATIENCE.multipliedBy(2));
    }

    private static CompletableFuture<AppendResult> send(ScriptedNode node, Append append, CallOrder order) {
        var caller = new Caller(1, ScriptedNode.caller().deadlineNanos(), Charge.NONE, "", order);
        return node.store().append(Group.of(append), caller).thenApply(List::getFirst);
    }
}
