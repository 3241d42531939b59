package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CostlyAppendsSettleTest {
    private ScriptedNode node;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new ScriptedNode(folder, NodeSize.of(1L << 30, 2)).committingAtOnce();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    /** All its timeouts together are a fraction of what the count takes. */
    @Test
    void aConditionIsCountedBetweenItsResendsToo() {
        List<Event> sides = List.of(tagged("Seen", "left", 32), tagged("Seen", "right", 32));
        for (int batch = 0; batch < 10; batch++)
            node.commit(Append.of(
                    IntStream.range(0, 10_000).mapToObj(i -> sides.get(i % 2)).toList()));
        node.read(Selection.count(Query.ALL));
        var neverMeet = new Query(IntStream.range(0, 1000)
                .mapToObj(i -> new Query.Item(List.of(), List.of("left" + i / 32, "right" + i % 32)))
                .toList());
        Group sale = Group.of(Append.of(Event.of("Sold")).onlyIf(new Clause(neverMeet, Position.START, 1)));

        AppendResult answer = null;
        for (int attempt = 0; attempt < 40 && !(answer instanceof Committed); attempt++) {
            answer = node.store()
                    .append(sale, Caller.within(1, Duration.ofMillis(30)))
                    .join()
                    .getFirst();
            LockSupport.parkNanos(Duration.ofMillis(100L * attempt).toNanos());
        }

        assertThat(answer).isInstanceOf(Committed.class);
    }

    @Test
    void anAppendIsJudgedThoughRivalsKeepChangingAllOfItsManyBalances() {
        IntStream.range(0, 2000)
                .mapToObj(rule -> node.node
                        .administration()
                        .changeRule(RuleChange.set(Rule.onPrefix("r" + rule, "f", 9, "Sold")), caller()))
                .forEach(CompletableFuture::join);
        var enough = new AtomicBoolean();
        List<CompletableFuture<Void>> rivals = IntStream.range(2, 10)
                .mapToObj(client -> CompletableFuture.runAsync(
                        () -> {
                            while (!enough.get()) {
                                Group look = Group.of(onEveryTag("Seen"));
                                node.store()
                                        .append(look, Caller.within(client, ScriptedNode.PATIENCE))
                                        .join();
                            }
                        },
                        Thread.ofPlatform()::start))
                .toList();
        try {
            ScriptedNode.await(() -> node.node.state().applied().head().position() > 0);

            assertThat(node.send(onEveryTag("Sold")).join()).isInstanceOf(Committed.class);
        } finally {
            enough.set(true);
            rivals.forEach(CompletableFuture::join);
        }
        assertThat(node.send(onEveryTag("Seen")).join()).isInstanceOf(Committed.class);
    }

    private static Append onEveryTag(String type) {
        return Append.of(IntStream.range(0, 5)
                .mapToObj(event -> tagged(type, "f" + event + ":", 50))
                .toList());
    }

    private static Event tagged(String type, String prefix, int tags) {
        return Event.of(
                type, IntStream.range(0, tags).mapToObj(tag -> prefix + tag).toArray(String[]::new));
    }
}
