package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Picks seats from two pools that overlap, while others name theirs and give them back. So the hall stays nearly full. */
final class Halls {
    private static final String TAKEN = "Seated";
    private static final String FREED = "Unseated";
    private static final int SEATS_A_ROW = 8;

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final RuleKeeper keeper;
    private final Rule rule;
    private final List<String> seats;
    private final List<Pool> pools;
    private volatile boolean isOpen;

    Halls(Doors doors, Calls calls, Vocabulary words, HistoryWriter history) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        String prefix = words.unique("hall:") + ":";
        keeper = new RuleKeeper(doors, calls, words, history, prefix);
        rule = Rule.onPrefix(words.unique("halls-"), prefix, 1, TAKEN).less(FREED);
        seats = IntStream.range(0, 3 * SEATS_A_ROW)
                .mapToObj(seat -> prefix + seat)
                .toList();
        pools = List.of(poolFrom(0), poolFrom(SEATS_A_ROW - 3));
    }

    private Pool poolFrom(int first) {
        int middle = first + SEATS_A_ROW;
        return new Pool(
                words.unique("hall-"),
                rule.name(),
                List.of(seats.subList(first, middle), seats.subList(middle, middle + SEATS_A_ROW)));
    }

    /** Nobody picks until it has succeeded, which it never does while a voter runs a release that has no pools. */
    void open(BooleanSupplier running, Dice dice) {
        if (!keeper.apply(RuleChange.set(rule), dice)) return;
        while (running.getAsBoolean() && !isOpen) {
            isOpen = pools.stream().allMatch(pool -> tryToSet(pool, dice));
            if (!isOpen) dice.pause(20, 400);
        }
    }

    void anyErrand(Dice dice) {
        if (!isOpen) return;
        int roll = dice.below(100);
        if (roll < 25) pick(dice);
        else if (roll < 30) name(TAKEN, dice);
        else if (roll < 99) name(FREED, dice);
        // The leader then loads it again, in the midst of the others.
        else tryToSet(dice.oneOf(pools), dice);
    }

    private void pick(Dice dice) {
        List<Pool> named = dice.percent(50) ? List.of(dice.oneOf(pools)) : dice.percent(50) ? pools : pools.reversed();
        Event seated = Event.of(TAKEN).withData(words.unique("torture/")).forEachPicked();
        Append append = words.append(dice, List.of(seated))
                .picking(new Pick(named.stream().map(Pool::name).toList(), dice.between(1, 4)));
        List<List<String>> rows =
                named.stream().flatMap(pool -> pool.rows().stream()).toList();
        calls.send(Exchange.picking(append, rows, rule), dice);
    }

    private void name(String type, Dice dice) {
        calls.send(
                new Exchange(words.append(dice, List.of(words.event(dice, type, List.of(dice.oneOf(seats)))))), dice);
    }

    private boolean tryToSet(Pool pool, Dice dice) {
        try {
            doors.anyClient(dice).client().withTimeout(Calls.TIMEOUT).admin().setPool(pool);
            return true;
        } catch (UnavailableException | InvalidRequestException notNow) {
            return false;
        }
    }
}
