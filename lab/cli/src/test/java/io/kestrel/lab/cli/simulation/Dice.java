package io.kestrel.lab.cli.simulation;

import java.util.List;
import java.util.SplittableRandom;

/** All the chance of one run. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    long any() {
        return random.nextLong();
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    boolean oneIn(int odds) {
        return odds > 0 && random.nextInt(odds) == 0;
    }

    /** In nanoseconds. Each order of magnitude is as likely as the others, since races hide in all of them. */
    long micros(long least, long most) {
        int doublings = Long.SIZE - Long.numberOfLeadingZeros((most - 1) / least);
        long floor = least << random.nextInt(doublings);
        return random.nextLong(1000 * floor, 1000 * Math.min(2 * floor, most));
    }

    long millis(long least, long most) {
        return micros(1000 * least, 1000 * most);
    }

    <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    int among(int... choices) {
        return choices[below(choices.length)];
    }
}
