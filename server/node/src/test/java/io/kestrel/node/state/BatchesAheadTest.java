package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class BatchesAheadTest {
    @Test
    void everyBatchComesOnceAndInOrderThoughReadsFailAndTheLogPauses() {
        List<Batch> all = new ArrayList<>();
        for (ChainHead head = ChainHead.EMPTY;
                all.size() < 500;
                head = all.getLast().head()) {
            Event event = Event.of("Noted").withData(Data.wrap(new byte[50_000]));
            all.add(Batch.seal(head, 1, 0, List.of(EncodedAppend.of("key" + all.size(), List.of(event)))));
        }
        Queue<Batch> unread = new ArrayDeque<>(all);
        var random = new SplittableRandom(1);
        var batches = new BatchPrefetcher(
                () -> {
                    if (random.nextInt(5) == 0) throw new IllegalStateException("damaged");
                    return random.nextInt(20) == 0 ? null : unread.poll();
                },
                () -> random.nextInt(4) > 0,
                ForkJoinPool.commonPool());

        List<Batch> given = new ArrayList<>();
        int failures = 0;
        for (int turn = 0; turn < 5_000; turn++) {
            try {
                if (batches.next() instanceof Batch next) given.add(next);
            } catch (IllegalStateException e) {
                failures++;
            }
        }

        assertThat(given).isEqualTo(all);
        assertThat(failures).isPositive();
    }
}
