package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.Query;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** On a made-up index, in which a walk over many events runs out of time. */
class LagCounterTest {
    private static final long LONGEST_WALK = 10_000;

    private final TreeSet<Long> matching = new TreeSet<>();
    private long head;

    private final IndexView view = (IndexView) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {IndexView.class}, (_, method, arguments) -> {
                if (method.getName().equals("head")) return head;
                long after = (long) arguments[1];
                long through = (long) arguments[2];
                if (through - after > LONGEST_WALK) throw new OutOfTimeException();
                var found = matching.subSet(after, false, through, true);
                if (method.getName().equals("count")) return (long) found.size();
                return found.stream().limit(1).mapToLong(each -> each).toArray();
            });

    @Test
    void aFinishedConsumerHasNoLagHoweverCostlyItsQuery() {
        matching.add(1L);
        head = 1_000_000;
        var counter = new LagCounter(TimeUnit.HOURS.toNanos(1));

        assertThat(counter.advance(Query.ALL, progress(1, 1), view).isCounted()).isFalse();

        assertThat(finish(counter, progress(1, 1))).isEqualTo(new LagCounter.Lag(head, 0, true, true));
    }

    @Test
    void aFigureIsExactOrSaysThatItIsNot() {
        for (long seed = 0; seed < 50; seed++) {
            var random = new SplittableRandom(seed);
            var counter = new LagCounter(random.nextBoolean() ? 0 : TimeUnit.HOURS.toNanos(1));
            int oneIn = 100 << random.nextInt(12);
            matching.clear();
            head = 0;
            long frontier = 0;
            long settled = 0;
            for (int step = 0; step < 100; step++) {
                long grown = head + (random.nextInt(4) == 0 ? random.nextInt(100_000) : 0);
                for (long next = head + 1 + random.nextInt(oneIn); next <= grown; next += 1 + random.nextInt(oneIn))
                    matching.add(next);
                head = grown;
                if (random.nextInt(3) == 0) frontier += random.nextLong((head - frontier) / random.nextInt(1, 9) + 1);
                // A replay takes it back.
                if (random.nextInt(3) == 0) settled = random.nextBoolean() ? frontier : random.nextLong(frontier + 1);

                ConsumerProgress progress = progress(frontier, settled);
                requireHonesty(counter.advance(Query.ALL, progress, view), settled);
                if (step % 25 == 0) requireHonesty(finish(counter, progress), settled);
            }
        }
    }

    private void requireHonesty(LagCounter.Lag lag, long settled) {
        var left = matching.tailSet(settled, false);
        long position = left.isEmpty() ? head : left.first() - 1;
        assertThat(lag.events()).isBetween((long) left.size(), lag.isCounted() ? left.size() : Long.MAX_VALUE);
        assertThat(lag.position()).isBetween(lag.hasAge() ? position : settled, position);
    }

    private LagCounter.Lag finish(LagCounter counter, ConsumerProgress progress) {
        for (int calls = 0; calls < 10_000; calls++) {
            LagCounter.Lag lag = counter.advance(Query.ALL, progress, view);
            if (lag.isCounted() && lag.hasAge()) return lag;
        }
        throw new AssertionError("it never finishes");
    }

    private ConsumerProgress progress(long frontier, long settled) {
        long unsettled = matching.subSet(settled, false, frontier, true).size();
        return new ConsumerProgress(frontier, settled, unsettled, 0, 0, 0, 0, 0);
    }
}
