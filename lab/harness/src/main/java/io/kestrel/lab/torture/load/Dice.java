package io.kestrel.lab.torture.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One thread's seeded choices. */
public record Dice(SplittableRandom random) {
    public Dice(long seed) {
        this(new SplittableRandom(seed));
    }

    public Dice split() {
        return new Dice(random.split());
    }

    public boolean percent(int chance) {
        return random.nextInt(100) < chance;
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    /** Both ends included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    public <T> List<T> shuffled(Collection<T> things) {
        var copy = new ArrayList<>(things);
        Collections.shuffle(copy, random);
        return copy;
    }

    public <T> List<T> several(int least, int most, Supplier<T> make) {
        return Stream.generate(make).limit(between(least, most)).toList();
    }

    public void pause(int leastMillis, int mostMillis) {
        Patience.pause(Duration.ofMillis(between(leastMillis, mostMillis)));
    }
}
