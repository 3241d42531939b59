package io.kestrel.lab.bench.aged;

import io.kestrel.lab.bench.load.Ids;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.load.RandomKeys;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.TicketEvents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The model's log: the only old events that an on-sale fetches. Each of its seats was once held and released, and a buyer's
 * decision reads that release. Neighbouring seats lie far apart. Thread-safe.
 */
final class LastHolds {
    private static final int SEATS_PER_BATCH = Past.APPENDS_PER_BATCH / 2;
    private static final int BATCHES_PER_WRITE = 64;
    /** Nobody reads the holds. */
    private static final int HOLD_DATA_BYTES = 16;
    /** Measured, for a hold and its release together. */
    private static final int LOG_BYTES_PER_SEAT = 210;
    /** Enough of the warm-up's shows have a past for the code that fetches one to be compiled. */
    private static final int WARM_UP_SHOWS_FOR_EACH_WITH_A_PAST = 8;
    /** A prime, so that stepping by it reaches every seat once. */
    private static final long STEP = 2_147_483_647;

    private final Fans fans;
    private final List<String> shows = new ArrayList<>();
    /** The number of each show's first seat among all, and then their count. */
    private final int[] firstSeats;

    private final Payloads ofHolds = new Payloads(1, HOLD_DATA_BYTES);
    private final Payloads ofReleases = new Payloads(2, OnSalePlan.FULL_DATA_BYTES);

    LastHolds(Fans fans, OnSalePlan plan) {
        this.fans = fans;
        IntStream.Builder sizes = IntStream.builder().add(0);
        for (int rank = 0; rank < plan.shows(); rank++) {
            shows.add(fans.ofOnSale().show(rank));
            sizes.add(Ids.mostSeats(plan, rank));
            if ((rank + 1) % WARM_UP_SHOWS_FOR_EACH_WITH_A_PAST != 0) continue;
            shows.add(fans.ofWarmUp().show(rank));
            sizes.add(Ids.mostSeats(plan, rank));
        }
        firstSeats = sizes.build().toArray();
        Arrays.parallelPrefix(firstSeats, Integer::sum);
    }

    long events() {
        return 2L * seats();
    }

    long logBytes() {
        return (long) seats() * LOG_BYTES_PER_SEAT;
    }

    /** The batches of the first write, the second and so on. There are none after the last seat. */
    List<List<EncodedAppend>> write(long number) {
        var random = new SplittableRandom(number).split();
        long first = number * BATCHES_PER_WRITE * SEATS_PER_BATCH;
        return LongStream.range(first, Math.min(seats(), first + BATCHES_PER_WRITE * SEATS_PER_BATCH))
                .boxed()
                .flatMap(turn -> holdAndRelease((int) (turn * STEP % seats()), random))
                .gather(Gatherers.windowFixed(Past.APPENDS_PER_BATCH))
                .toList();
    }

    private int seats() {
        return firstSeats[shows.size()];
    }

    private Stream<EncodedAppend> holdAndRelease(int seatAmongAll, SplittableRandom random) {
        int found = Arrays.binarySearch(firstSeats, seatAmongAll);
        int show = found >= 0 ? found : -found - 2;
        // Never one of the made-up fans, whose postings would then be out of order.
        String fan = fans.id(random.nextLong(fans.count())) + "g";
        List<String> seat = List.of(Integer.toString(seatAmongAll - firstSeats[show]));
        Function<Payloads, Order> order =
                data -> new Order(fan, shows.get(show), seat, null, data.numbered(random.nextLong(), random), null);
        return Stream.of(
                EncodedAppend.of(RandomKeys.next(random), TicketEvents.held(order.apply(ofHolds))),
                EncodedAppend.of(RandomKeys.next(random), TicketEvents.released(order.apply(ofReleases))));
    }
}
