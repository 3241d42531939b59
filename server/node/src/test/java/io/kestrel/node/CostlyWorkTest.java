package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.config.NodeSize;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small requests that cause much work. That is measured in allocated bytes, which busy cores do not change. */
class CostlyWorkTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int MIB = 1 << 20;

    private final Random random = new Random(1);
    private ScriptedNode node;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new ScriptedNode(folder, NodeSize.of(512L * MIB, 2).withRecentBytes(MIB)).committingAtOnce();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void balancesUnderManyRulesAreNotCountedOnTheSendersThread() {
        IntStream.range(0, 1000)
                .mapToObj(rule -> node.node
                        .administration()
                        .changeRule(RuleChange.set(Rule.onPrefix("r" + rule, "f", 9, "Sold")), caller()))
                .forEach(CompletableFuture::join);
        node.commit(Append.of(Event.of("Sold", "f")));
        Append wide = Append.of(IntStream.range(0, 250)
                .mapToObj(tag -> Event.of("Sold", "f" + tag))
                .toList());

        long before = THREADS.getCurrentThreadAllocatedBytes();
        CompletableFuture<AppendResult> answer = node.send(wide);

        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(5L * MIB);
        assertThat(answer.join()).isInstanceOf(Committed.class);
    }

    @Test
    void aResentGroupReadsEachBatchOnce() {
        node.commit(Append.of(Event.of("Held")).followedBy(FollowUp.after(Duration.ofHours(1), Event.of("Released"))));
        List<Append> sales = IntStream.range(0, 400)
                .mapToObj(_ -> Append.of(Event.of("Sold")))
                .toList();
        for (int batch = 0; batch < 4; batch++) {
            List<Append> members = new ArrayList<>(List.of(Append.of(picture(), picture())));
            for (int sale = batch; sale < sales.size(); sale += 4) members.add(sales.get(sale));
            node.store().append(new Group(Condition.NONE, members), caller()).join();
        }

        long before = THREADS.getTotalThreadAllocatedBytes();
        List<AppendResult> answers =
                node.store().append(new Group(Condition.NONE, sales), caller()).join();

        assertThat(THREADS.getTotalThreadAllocatedBytes() - before).isLessThan(300L * MIB);
        assertThat(answers).hasOnlyElementsOfType(Committed.class);
    }

    @Test
    void largeFollowUpsAreNotReadAgainAtEachTurn() {
        int count = 40;
        var unless = new Query(IntStream.range(0, 1000)
                .mapToObj(item -> new Query.Item(List.of(), List.of("%01024d".formatted(item))))
                .toList());
        long dueNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
        for (int hold = 0; hold < count; hold++) {
            Duration left = Duration.ofMillis(Math.max(1, (dueNanos - System.nanoTime()) / 1_000_000));
            node.commit(Append.of(Event.of("Held"))
                    .followedBy(FollowUp.after(left, Event.of("Released")).unless(unless)));
        }

        await(() -> node.node.state().applied().head().position() == 2L * count);

        Thread timer = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("kestrel-follow-up-timer"))
                .max(Comparator.comparingLong(Thread::threadId))
                .orElseThrow();
        assertThat(THREADS.getThreadAllocatedBytes(timer.threadId())).isLessThan((long) count * MIB);
    }

    private Event picture() {
        byte[] noise = new byte[MIB];
        random.nextBytes(noise);
        return Event.of("Picture").withData(Data.wrap(noise));
    }
}
