package io.kestrel.index.bench;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.BiConsumer;

/** Seals batches on threads of its own, so that making them is not measured as indexing them. */
final class Feed {
    private static final int APPENDS_PER_BATCH = 200;

    private final BlockingQueue<List<EncodedAppend>> encoded = new ArrayBlockingQueue<>(4);
    private final BlockingQueue<Batch> sealed = new ArrayBlockingQueue<>(16);
    private ChainHead head;

    private interface Step {
        void run() throws InterruptedException;
    }

    Feed(ChainHead start, long seats, BiConsumer<TicketTraffic, List<EncodedAppend>> workload) {
        head = start;
        for (int n = 0; n < 2; n++) {
            var traffic = new TicketTraffic(seats);
            forever(() -> {
                List<EncodedAppend> appends = new ArrayList<>();
                while (appends.size() < APPENDS_PER_BATCH) workload.accept(traffic, appends);
                encoded.put(appends);
            });
        }
        forever(() -> {
            Batch batch = Batch.seal(head, 1, System.currentTimeMillis(), encoded.take());
            head = batch.head();
            sealed.put(batch);
        });
    }

    Batch next() throws InterruptedException {
        return sealed.take();
    }

    private static void forever(Step step) {
        Thread.ofPlatform().name("feed").daemon().start(() -> {
            try {
                while (true) step.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
