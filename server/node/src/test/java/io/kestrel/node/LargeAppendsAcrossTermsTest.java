package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.Noise;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Clause;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large appends that wait for their turn while their leader loses office. */
class LargeAppendsAcrossTermsTest {
    private static final String SEAT = "seat:A1";
    private static final int RIVALS = 6;
    private static final Data POSTER = Data.wrap(Noise.bytes(0, 1 << 20));

    @Test
    void eachIsAnsweredTrulyAndGivesItsRoomBack(@TempDir Path folder) throws InterruptedException {
        try (var node = new ScriptedNode(folder, NodeSize.of(1L << 29, 2))) {
            List<Append> rivals =
                    IntStream.range(0, RIVALS).mapToObj(_ -> buy()).toList();
            // They take turns only in the company of small ones.
            node.send(Append.of(Event.of("Viewed")));
            node.consensus.commit(node.consensus.nextProposal().batch());
            var answers = rivals.stream()
                    .map(rival -> sendCharged(node, rival, Duration.ofMinutes(1)))
                    .toList();
            var overdue = sendCharged(node, buy(), Duration.ofMillis(20));
            node.consensus.nextProposal();
            overdue.join();

            node.consensus.stepDown();

            assertThat(answers).map(CompletableFuture::join).noneMatch(LargeAppendsAcrossTermsTest::isFinal);
            ScriptedNode.await(() -> node.store().memory().usedBytes() == 0);
            node.consensus.lead();
            node.committingAtOnce().commit(Append.of(Event.of("Viewed")));
            List<AppendResult> settled = rivals.stream().map(node::send).toList().stream()
                    .map(CompletableFuture::join)
                    .toList();
            assertThat(settled).allMatch(LargeAppendsAcrossTermsTest::isFinal);
            assertThat(settled).filteredOn(Committed.class::isInstance).hasSize(1);
            assertThat(node.read(Selection.count(Query.tagged(SEAT))).first().count())
                    .isEqualTo(1);
        }
    }

    private static Append buy() {
        return Append.of(Event.of("Sold", SEAT).withData(POSTER))
                .onlyIf(Clause.noneAfter(Query.tagged(SEAT), Position.START));
    }

    private static boolean isFinal(AppendResult answer) {
        return answer instanceof Committed || answer instanceof Conflict;
    }

    private static CompletableFuture<AppendResult> sendCharged(ScriptedNode node, Append append, Duration timeout) {
        return node.send(
                append,
                Caller.within(1, timeout),
                node.store().memory().newGroup(true).newShare());
    }
}
