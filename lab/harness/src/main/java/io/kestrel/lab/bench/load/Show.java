package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.plan.Share;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The seat map that fans pick from. A seat is offered while nobody has it or is asking for it. The map only steers
 * demand; the store alone decides who gets a seat. Thread-safe with no lock, which on a full machine would make every server
 * wait for one that has lost its core.
 */
final class Show {
    /** Random tries before the offered seats are counted off instead. */
    private static final int TRIES = 4;

    /** The largest order. */
    static final int LEAST_SEATS = 6;

    private final String id;
    private final int firstSeat;

    /** For each seat, the orders that have it or are asking for it. */
    private final AtomicIntegerArray claims;

    /** A bit for each seat with no claim. Each change flips it, so changes may arrive in any order. */
    private final AtomicLongArray free;

    private final AtomicInteger offered;

    Show(String id, int size) {
        this(id, size, Share.WHOLE);
    }

    /** Only that share's section of a show with so many seats. A map cannot span machines, so each sells its own section. */
    Show(String id, int seats, Share share) {
        this.id = id;
        int size = Math.max(LEAST_SEATS, seats / share.count());
        firstSeat = Math.max(0, share.index()) * size;
        claims = new AtomicIntegerArray(size);
        var all = new BitSet(size);
        all.set(0, size);
        free = new AtomicLongArray(all.toLongArray());
        offered = new AtomicInteger(size);
    }

    String id() {
        return id;
    }

    /** Of seats that were claimed here. */
    List<String> idsOf(int[] numbers) {
        return seatIds(numbers, firstSeat);
    }

    static List<String> seatIds(int[] numbers, int firstSeat) {
        var ids = new String[numbers.length];
        for (int i = 0; i < ids.length; i++) ids[i] = Integer.toString(firstSeat + numbers[i]);
        return List.of(ids);
    }

    int offered() {
        return offered.get();
    }

    /** Each of those on offer is as likely as any other. Null if there are too few. */
    int @Nullable [] claimOffered(int wanted, RandomGenerator random) {
        int[] picked = new int[wanted];
        int have = 0;
        // Bounded, since a thread that has lost its core half way through a change leaves the map a little wrong.
        for (int misses = 0; have < wanted && misses < TRIES; ) {
            int left = offered();
            if (left < wanted - have) break;
            int seat = anyOffered(left, random);
            if (seat >= 0 && claims.compareAndSet(seat, 0, 1)) {
                flip(seat, -1);
                picked[have++] = seat;
            } else {
                misses++;
            }
        }
        if (have < wanted) {
            giveUp(Arrays.copyOf(picked, have));
            return null;
        }
        return picked;
    }

    /** Neighbouring seats, on offer or not. */
    int[] claimBlindly(int wanted, RandomGenerator random) {
        int first = random.nextInt(claims.length() - wanted + 1);
        int[] picked = new int[wanted];
        for (int i = 0; i < wanted; i++) picked[i] = first + i;
        claimAgain(picked);
        return picked;
    }

    void claimAgain(int[] numbers) {
        for (int seat : numbers) {
            if (claims.getAndIncrement(seat) == 0) flip(seat, -1);
        }
    }

    void giveUp(int[] numbers) {
        for (int seat : numbers) {
            if (claims.decrementAndGet(seat) == 0) flip(seat, 1);
        }
    }

    /** -1 if other threads have just taken the seat or seats that it would have been. */
    private int anyOffered(int left, RandomGenerator random) {
        for (int i = 0; i < TRIES; i++) {
            int seat = random.nextInt(claims.length());
            if (claims.get(seat) == 0) return seat;
        }
        int toSkip = random.nextInt(left);
        for (int word = 0; word < free.length(); word++) {
            long bits = free.get(word);
            if (toSkip < Long.bitCount(bits))
                return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << toSkip, bits));
            toSkip -= Long.bitCount(bits);
        }
        return -1;
    }

    private void flip(int seat, int change) {
        free.accumulateAndGet(seat / Long.SIZE, 1L << seat, (bits, bit) -> bits ^ bit);
        offered.addAndGet(change);
    }
}
