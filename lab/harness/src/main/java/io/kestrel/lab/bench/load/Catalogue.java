package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.measure.Zipf;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.plan.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/** The shows and the fans of one on-sale. Thread-safe. */
final class Catalogue {
    private static final int STADIUMS = 5;
    private static final double STADIUM_SHARE = 0.03;
    private static final int FANS_PER_BOT = 4_000;

    private final String prefix;
    private final IntFunction<String> fanIds;
    private final int fans;
    private final List<Show> byDemand = new ArrayList<>();
    private final Zipf demand;
    private final Zipf botActivity;

    /** @param prefix starts every id, to keep this run apart from earlier ones on the same log */
    Catalogue(OnSalePlan plan, String prefix) {
        this(plan, Ids.startingWith(prefix), Share.WHOLE);
    }

    Catalogue(OnSalePlan plan, Ids ids, Share share) {
        prefix = ids.prefix();
        fanIds = ids.fans();
        fans = plan.fans();
        demand = new Zipf(plan.shows());
        botActivity = new Zipf(Math.max(1, fans / FANS_PER_BOT));
        var random = new SplittableRandom(plan.seed());
        for (int rank = 0; rank < plan.shows(); rank++) {
            int seats = seats(plan, rank, random::nextInt);
            byDemand.add(new Show(ids.show(rank), seats, share));
        }
    }

    /** @param draw gives a number below its argument */
    static int seats(OnSalePlan plan, int rank, IntUnaryOperator draw) {
        int stadiumSeats = (int) (plan.seats() * STADIUM_SHARE);
        int hallSeats = (plan.seats() - STADIUMS * stadiumSeats) / (plan.shows() - STADIUMS);
        return Math.max(
                Show.LEAST_SEATS, rank < STADIUMS ? stadiumSeats : hallSeats / 2 + draw.applyAsInt(hallSeats + 1));
    }

    String id(String name) {
        return prefix + name;
    }

    /** Rank 0 is most in demand. */
    Show show(int rank) {
        return byDemand.get(rank % byDemand.size());
    }

    /** By demand, sold out or not. */
    Show wantedShow(RandomGenerator random) {
        return byDemand.get(demand.next(random));
    }

    /** By demand, among the shows that still offer this many seats. If hardly any does, this one may not either. */
    Show showWithRoom(int seats, RandomGenerator random) {
        Show show = wantedShow(random);
        for (int tries = 0; tries < 200 && show.offered() < seats; tries++) show = wantedShow(random);
        return show;
    }

    String fan(RandomGenerator random) {
        return fanIds.apply(random.nextInt(fans));
    }

    /** One of a few fans who come back all the time. */
    String bot(RandomGenerator random) {
        return prefix + "bot" + botActivity.next(random);
    }
}
