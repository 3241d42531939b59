package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.model.Event;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.TicketEvents;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What an on-sale's fans and seats did before it. Every hold was released, so each seat is free and each fan may buy,
 * but the store has to look that up. Half of the orders were for shows that are over, whose seats keep adding tags.
 * Thread-safe.
 */
public final class PastOrders {
    private static final int SHOWS_AT_A_TIME = 100;
    private static final int SEATS_IN_PAST_SHOW = 1_000;
    /** A past seat then has about five events, as one in the on-sale has. */
    private static final int APPENDS_PER_PAST_SHOW = 6_000;

    private final Catalogue catalogue;
    private final Payloads payloads;
    private final long[] seatsThroughShow;

    public PastOrders(OnSalePlan plan, int dataBytes) {
        catalogue = new Catalogue(plan, "");
        payloads = new Payloads(~plan.seed(), dataBytes);
        seatsThroughShow = IntStream.range(0, plan.shows())
                .mapToLong(rank -> catalogue.show(rank).offered())
                .toArray();
        Arrays.parallelPrefix(seatsThroughShow, Long::sum);
    }

    /** The events of one or two appends, which leave everything as it was. About {@code appendsBefore} came earlier. */
    public List<List<Event>> next(long appendsBefore, RandomGenerator random) {
        String fan = catalogue.fan(random);
        if (random.nextDouble() < 2 * Mix.ACTIVITY) {
            return List.of(List.of(TicketEvents.activity(
                    fan, catalogue.wantedShow(random).id(), payloads.numbered(random.nextLong(), random))));
        }
        Order order;
        if (random.nextBoolean()) {
            Show show = showOfAnySeat(random);
            order = order(fan, show.id(), show.offered(), random);
        } else {
            long number = appendsBefore / APPENDS_PER_PAST_SHOW + random.nextInt(SHOWS_AT_A_TIME);
            order = order(fan, "past" + number, SEATS_IN_PAST_SHOW, random);
        }
        var release =
                new Order(fan, order.show(), order.seats(), null, payloads.numbered(random.nextLong(), random), null);
        return List.of(TicketEvents.held(order), TicketEvents.released(release));
    }

    private Show showOfAnySeat(RandomGenerator random) {
        long seat = 1 + random.nextLong(seatsThroughShow[seatsThroughShow.length - 1]);
        int found = Arrays.binarySearch(seatsThroughShow, seat);
        return catalogue.show(found >= 0 ? found : -found - 1);
    }

    private Order order(String fan, String show, int seatsInShow, RandomGenerator random) {
        int wanted = Mix.seatsInOrder(random);
        int first = random.nextInt(seatsInShow - wanted + 1);
        List<String> seats = Show.seatIds(IntStream.range(first, first + wanted).toArray(), 0);
        return new Order(fan, show, seats, null, payloads.numbered(random.nextLong(), random), null);
    }
}
