package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InOrderTest {
    private static final List<Integer> PARTS = IntStream.range(0, 50).boxed().toList();

    private static void failAtOne(int piece) {
        if (piece == 2345) throw new IllegalStateException("at " + piece);
    }

    @Test
    void everyPieceComesOnceAndInOrder() {
        List<Integer> taken = new ArrayList<>();
        assertThat(run(_ -> {}, taken::add)).isEqualTo(PARTS);
        assertThat(taken).isEqualTo(IntStream.range(0, 5000).boxed().toList());
    }

    @Test
    void aFailureOnEitherSideEndsThePartsThatWaitForRoom() {
        assertThatThrownBy(() -> run(InOrderTest::failAtOne, _ -> {})).hasMessage("at 2345");
        assertThatThrownBy(() -> run(_ -> {}, InOrderTest::failAtOne)).hasMessage("at 2345");
    }

    @Test
    void aLaterPartMayUseAllTheRoomWhileTheFirstIsStillAtWork() {
        var secondIsDone = new CompletableFuture<Integer>().orTimeout(1, TimeUnit.MINUTES);
        List<Integer> taken = new ArrayList<>();
        InOrder.<Integer, Integer, Object>run(
                List.of(0, 1),
                4,
                100,
                (part, pieces) -> {
                    IntStream.range(0, 100 * part).forEach(pieces::accept);
                    return part == 0 ? secondIsDone.join() : secondIsDone.complete(part);
                },
                taken::add);
        assertThat(taken).hasSize(100);
    }

    private static List<Integer> run(IntConsumer onMade, Consumer<Integer> taker) {
        return InOrder.<Integer, Integer, Integer>run(
                PARTS,
                4,
                1,
                (part, pieces) -> {
                    IntStream.range(100 * part, 100 * part + 100).forEach(onMade.andThen(pieces::accept));
                    return part;
                },
                taker);
    }
}
