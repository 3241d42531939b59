package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Buyers who read, append on one plain condition, and start again the moment they lose. */
class CrowdTest {
    private static final int BUYERS = 400;

    private final AtomicInteger attempts = new AtomicInteger();

    static Stream<Arguments> contests() {
        return Stream.of(
                Arguments.of(Query.tagged("promo:X"), "promo:X"),
                Arguments.of(Query.ofTypes("Used"), "type Used"),
                Arguments.of(Query.ALL, "(everything)"));
    }

    @ParameterizedTest
    @MethodSource("contests")
    void losersTakeTurnsWhateverTheyContestAndOperatorsSeeTheirQueue(
            Query contested, String name, @TempDir Path folder) {
        try (ScriptedNode node = new ScriptedNode(folder, NodeSize.of(1L << 30, 2)).committingAtOnce()) {
            List<CompletableFuture<AppendResult>> sales = IntStream.range(0, BUYERS)
                    .mapToObj(buyer -> buy(node, buyer, contested, Position.START))
                    .toList();

            ScriptedNode.await(() -> hottest(node)
                    .anyMatch(tag -> name.equals(tag.get("tag"))
                            && tag.get("waiting") instanceof Integer waiting
                            && waiting > 0));

            assertThat(sales).map(CompletableFuture::join).allMatch(AppendResult.Committed.class::isInstance);
            assertThat(attempts.get() / BUYERS)
                    .as("attempts a sale; about 200 without turns")
                    .isLessThan(25);
        }
    }

    private CompletableFuture<AppendResult> buy(ScriptedNode node, int buyer, Query contested, Position readAt) {
        attempts.incrementAndGet();
        return node.send(Append.of(Event.of("Used", "promo:X", "fan:" + buyer))
                        .onlyIf(Clause.noneAfter(contested, readAt)))
                .thenCompose(answer -> answer instanceof AppendResult.Conflict
                        ? node.store()
                                .read(Read.of(Selection.count(contested)), ScriptedNode.caller())
                                .thenCompose(read -> buy(node, buyer, contested, read.head()))
                        : CompletableFuture.completedFuture(answer));
    }

    private static Stream<Map<?, ?>> hottest(ScriptedNode node) {
        return node.store().status().details().get("hottestTags") instanceof List<?> tags
                ? tags.stream().map(tag -> (Map<?, ?>) tag)
                : Stream.empty();
    }
}
