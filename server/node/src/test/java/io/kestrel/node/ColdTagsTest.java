package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.PATIENCE;
import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.TagOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ColdTagsTest {
    private static final int SEATS = 200_000;
    /** With no memory for the directory, every seat's first look-up needs the disk. */
    private static final NodeSize SIZE = NodeSize.tiny()
            .withIndex(IndexOptions.TINY
                    .withMemoryBytes(64 << 20)
                    .withFlushAge(Duration.ofHours(1))
                    .withTags(TagOptions.DEFAULT.withMostBytes(0)));

    @Test
    void purchasesAndReadsOfOldSeatsAreAnsweredRightlyWithNoThreadOfAPool(@TempDir Path folder) {
        sellEverySecondSeat(folder);
        var poolsAreFree = new CompletableFuture<Void>();
        try (var node = new ScriptedNode(folder, SIZE).committingAtOnce()) {
            List<CompletableFuture<AppendResult>> purchases;
            List<CompletableFuture<ReadResult>> reads;
            try {
                for (int thread = 0; thread < 100; thread++) {
                    Caller other = Caller.within(100 + thread, PATIENCE.multipliedBy(2));
                    var _ = node.node.workers().resolves().submit(other, poolsAreFree::join);
                    var _ = node.node.workers().reads().submit(other, poolsAreFree::join);
                }
                // A few may still need a pool: on a busy machine, or for a key that the filter cannot rule out.
                purchases = askUntilTenAreAnswered(n -> node.send(buy(seat(3001 * n))));
                reads = askUntilTenAreAnswered(n ->
                        node.store().read(count(seat(3001 * n + 1500)), ScriptedNode.caller()));
            } finally {
                poolsAreFree.complete(null);
            }

            for (int n = 0; n < purchases.size(); n++)
                assertThat(purchases.get(n).join())
                        .isInstanceOf(n % 2 == 0 ? AppendResult.Conflict.class : AppendResult.Committed.class);
            for (int n = 0; n < reads.size(); n++)
                assertThat(reads.get(n).join().first().count()).isEqualTo(n % 2 == 0 ? 1 : 0);
        }
    }

    private static <T> List<CompletableFuture<T>> askUntilTenAreAnswered(IntFunction<CompletableFuture<T>> ask) {
        List<CompletableFuture<T>> asked = new ArrayList<>();
        while (asked.stream().filter(CompletableFuture::isDone).count() < 10) {
            assertThat(asked).as("requests that wait for a pool").hasSizeLessThan(50);
            asked.add(ask.apply(asked.size()));
            asked.getLast()
                    .copy()
                    .completeOnTimeout(null, 250, TimeUnit.MILLISECONDS)
                    .join();
        }
        return asked;
    }

    private static void sellEverySecondSeat(Path folder) {
        try (var node = new ScriptedNode(folder, SIZE).committingAtOnce()) {
            for (int first = 0; first < SEATS / 2; first += 500)
                node.commit(Append.of(IntStream.range(first, first + 500)
                        .mapToObj(n -> Event.of("Sold", seat(2 * n)))
                        .toList()));
            await(() -> node.node.state().indexed().head() == SEATS / 2);
        }
    }

    private static String seat(int number) {
        return "seat:" + number;
    }

    private static Read count(String seat) {
        return Read.of(Selection.count(Query.tagged(seat))).with(Consistency.ANY);
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }
}
