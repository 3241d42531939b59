package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.io.PageLoad;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ColdLookUpsTest {
    private enum End {
        DONE,
        POOL
    }

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    /** Nothing is late until a test says so. */
    private final AtomicLong sweepNanos = new AtomicLong(System.nanoTime());

    private final Deadlines deadlines = new Deadlines(NodeEnvironment.SYSTEM, sweepNanos::get, fatal::add);
    private ColdLookUps lookUps = new ColdLookUps(1, deadlines, fatal::add);
    private final MemoryAccount memory = new MemoryAccount(1 << 30, 0);
    private final MemoryAccount.Share share = memory.newGroup(false).newShare();

    private final CompletableFuture<Void> diskAnswers = new CompletableFuture<>();
    private final CompletableFuture<Void> diskIsAwaited = new CompletableFuture<>();
    private final AtomicInteger underWay = new AtomicInteger();
    private final AtomicInteger mostUnderWay = new AtomicInteger();
    private final List<Request> ended = new CopyOnWriteArrayList<>();
    private volatile boolean pagesAreDamaged;

    @AfterEach
    void eachRequestEndedOnceAndHoldsNoMemory() {
        diskAnswers.complete(null);
        lookUps.close();
        deadlines.close();
        assertThat(fatal).isEmpty();
        assertThat(ended).doesNotHaveDuplicates();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void readsOverlapUpToABatchAndAFloodHoldsUpNoOtherClient() {
        diskAnswers.complete(null);
        List<Request> flood =
                IntStream.range(0, 500).mapToObj(n -> new Request(1, 1 + n % 3)).toList();
        var modest = new Request(2, 1);

        // From the loop's own thread, so that all are there by its next turn.
        var first = new Request(3, 1);
        var offered = first.end.thenRun(() -> {
            flood.forEach(Request::offer);
            modest.offer();
        });
        first.offer();
        offered.join();

        assertThat(flood).allMatch(request -> request.end.join() == End.DONE);
        assertThat(ended.indexOf(modest)).isBetween(1, 2);
        assertThat(mostUnderWay).hasValue(ColdLoop.BATCH);
    }

    @Test
    void aSecondThreadTakesWhatTheFirstHasNoTimeFor() {
        lookUps.close();
        lookUps = new ColdLookUps(2, deadlines, fatal::add);
        diskAnswers.complete(null);
        var first = new Request(1, 1);
        var beyondABatch = new Request(1, 1);

        // The first thread is busy with this until the second has served that request.
        var served = first.end.thenApply(_ -> {
            for (int i = 0; i < ColdLoop.BATCH; i++) new Request(1, 1).offer();
            beyondABatch.offer();
            beyondABatch.end.join();
            return List.copyOf(ended);
        });
        first.offer();

        assertThat(served).succeedsWithin(Duration.ofSeconds(50)).isEqualTo(List.of(first, beyondABatch));
    }

    @Test
    void aRequestThatLacksManyPagesGoesToThePool() {
        diskAnswers.complete(null);
        var few = new Request(1, ColdLoop.MOST_LOADS_OF_A_REQUEST);
        var many = new Request(1, ColdLoop.MOST_LOADS_OF_A_REQUEST + 1);
        few.offer();
        many.offer();

        assertThat(few.end.join()).isEqualTo(End.DONE);
        assertThat(many.end.join()).isEqualTo(End.POOL);
    }

    @Test
    void soDoesOneWhosePageIsDamaged() {
        pagesAreDamaged = true;
        diskAnswers.complete(null);
        var request = new Request(1, 1);
        request.offer();

        assertThat(request.end.join()).isEqualTo(End.POOL);
    }

    @Test
    void whileAReadHangsAllGoToThePool() throws InterruptedException {
        var hung = new Request(1, 1);
        hung.offer();
        diskIsAwaited.join();
        int behind = 0;
        for (; new Request(2, 1).offer(); behind++) Thread.sleep(10);

        sweepNanos.addAndGet(Duration.ofHours(1).toNanos());

        while (ended.size() <= behind) Thread.sleep(10);
        assertThat(ended).contains(hung).allMatch(request -> request.end.join() == End.POOL);
    }

    private final class Request implements ColdLookUps.Request, PageLoad {
        final CompletableFuture<End> end = new CompletableFuture<>();
        private final long client;
        private int missingPages;

        Request(long client, int missingPages) {
            this.client = client;
            this.missingPages = missingPages;
        }

        boolean offer() {
            Charge charge = Objects.requireNonNull(share.tryCharge(100));
            Caller caller = Caller.within(client, Duration.ofMinutes(1)).holding(charge);
            boolean taken = lookUps.offer(new OutOfTimeException(this), caller, this);
            charge.release();
            return taken;
        }

        @Override
        public void start() {
            mostUnderWay.accumulateAndGet(underWay.incrementAndGet(), Math::max);
        }

        @Override
        public void finish() throws IOException {
            diskIsAwaited.complete(null);
            diskAnswers.join();
            underWay.decrementAndGet();
            if (pagesAreDamaged) throw new IOException("damaged");
            missingPages--;
        }

        @Override
        public void tryAgain() {
            if (missingPages > 0) throw new OutOfTimeException(this);
            ended.add(this);
            end.complete(End.DONE);
        }

        @Override
        public void goToPool(Caller hurried) {
            ended.add(this);
            end.complete(End.POOL);
        }
    }
}
