package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.ClosedIndexCheck;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.heal.FolderCheck;
import io.kestrel.sequencer.WindowSize;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rule changes and closed keys take no position, but they take room, and must reach the disk like events. */
class BatchesWithoutEventsTest {
    private static final int LARGEST_RULE_BYTES = (Limits.RULE_TYPES + 2) * Limits.NAME_BYTES;

    @TempDir
    Path folder;

    @Test
    void largeRulesThatComeAtOnceKeepToTheSizeOfABatch() throws InterruptedException {
        NodeSize size = NodeSize.tiny().withWindow(WindowSize.of(1 << 14)).withBatching(1, Duration.ZERO);
        try (var node = new ScriptedNode(folder, size)) {
            node.send(Append.of(Event.of("Sold", "seat:A1")));
            byte[] fillsThePipeline = node.consensus.nextProposal().batch();
            List<CompletableFuture<Position>> changes = IntStream.range(0, 60)
                    .mapToObj(number -> set(node, largestRule("rule-" + number)))
                    .toList();
            node.consensus.commit(fillsThePipeline);

            for (long made = 0; made < changes.size(); ) {
                byte[] batch = node.consensus.nextProposal().batch();
                assertThat(batch.length).isLessThan(size.commit().batchBytes() + LARGEST_RULE_BYTES);
                node.consensus.commit(batch);
                made += Batch.parse(batch).controlRecords().stream()
                        .filter(ControlRecord.RuleAdded.class::isInstance)
                        .count();
            }
            changes.forEach(CompletableFuture::join);
        }
    }

    @Test
    void theIndexSavesNoRuleChangeThatItsOwnLogLacks() throws IOException {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.commit(Append.of(Event.of("Sold", "seat:A1")));
            node.consensus.diskStalled = true;
            setAndIndex(node);
        }

        assertThat(FolderCheck.of(folder, _ -> {}).problems()).noneMatch(problem -> problem.contains("index"));
    }

    @Test
    void itSavesOneThatTheLogHas() {
        ChainHead end;
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.commit(Append.of(Event.of("Sold", "seat:A1")));
            node.consensus.diskStalled = true;
            end = setAndIndex(node);
            node.consensus.writeToDisk();
        }

        assertThat(ClosedIndexCheck.headOf(folder.resolve("index"))).isEqualTo(end);
    }

    private static ChainHead setAndIndex(ScriptedNode node) {
        set(node, Rule.onPrefix("one-a-seat", "seat:", 1, "Sold")).join();
        var state = node.node.state();
        ChainHead end = state.applied().head();
        await(() -> state.indexed().view().end().chain().equals(end));
        return end;
    }

    private static CompletableFuture<Position> set(ScriptedNode node, Rule rule) {
        return node.node.administration().changeRule(RuleChange.set(rule), caller());
    }

    private static Rule largestRule(String name) {
        String[] types = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj(number -> (1000 + number) + "x".repeat(Limits.NAME_BYTES - 4))
                .toArray(String[]::new);
        return Rule.onTag(name, "t".repeat(Limits.NAME_BYTES), 1, types);
    }
}
