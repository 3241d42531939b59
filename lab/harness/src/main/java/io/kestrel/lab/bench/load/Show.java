package io.kestrel.lab.bench.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The seat map that fans pick from. A seat is offered while nobody has it or is asking for it. The map only steers
 * demand; the store alone decides who gets a seat. Thread-safe.
 */
final class Show {
    private final String id;
    /** For each seat, the orders that have it or are asking for it. */
    private final int[] claims;
    /** The seats with no claim come first. */
    private final int[] seats;

    private final int[] indexInSeats;
    /** Written under the lock, but read without it. */
    private final AtomicInteger offered;

    Show(String id, int size) {
        this.id = id;
        claims = new int[size];
        seats = IntStream.range(0, size).toArray();
        indexInSeats = seats.clone();
        offered = new AtomicInteger(size);
    }

    String id() {
        return id;
    }

    static List<String> seatIds(int[] numbers) {
        var ids = new String[numbers.length];
        for (int i = 0; i < ids.length; i++) ids[i] = Integer.toString(numbers[i]);
        return List.of(ids);
    }

    int offered() {
        return offered.get();
    }

    /** Null if too few are on offer. */
    synchronized int @Nullable [] claimOffered(int wanted, RandomGenerator random) {
        if (offered() < wanted) return null;
        int[] picked = new int[wanted];
        for (int i = 0; i < wanted; i++) {
            picked[i] = seats[random.nextInt(offered())];
            claim(picked[i]);
        }
        return picked;
    }

    /** Neighbouring seats, on offer or not. */
    int[] claimBlindly(int wanted, RandomGenerator random) {
        int first = random.nextInt(claims.length - wanted + 1);
        int[] picked = IntStream.range(first, first + wanted).toArray();
        claimAgain(picked);
        return picked;
    }

    synchronized void claimAgain(int[] numbers) {
        for (int seat : numbers) claim(seat);
    }

    synchronized void giveUp(int[] numbers) {
        for (int seat : numbers) {
            if (--claims[seat] > 0) continue;
            swapInto(offered.getAndIncrement(), seat);
        }
    }

    private void claim(int seat) {
        if (claims[seat]++ > 0) return;
        swapInto(offered.decrementAndGet(), seat);
    }

    private void swapInto(int index, int seat) {
        int displaced = seats[index];
        seats[indexInSeats[seat]] = displaced;
        indexInSeats[displaced] = indexInSeats[seat];
        seats[index] = seat;
        indexInSeats[seat] = index;
    }
}
