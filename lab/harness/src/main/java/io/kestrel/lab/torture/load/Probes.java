package io.kestrel.lab.torture.load;

import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Calls that the run makes beside its load, to see whether given nodes serve. They are recorded and judged like any others. */
public final class Probes {
    private static final int SEATS = 20;

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final Executor errands;

    Probes(Doors doors, Calls calls, Vocabulary words, Executor errands) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.errands = errands;
    }

    /** Whether it answers a read and a look-up, fresh and not. It draws from none of the round's dice. */
    public boolean answersReads(String node) {
        var dice = new Dice(0);
        Door door = doors.to(node, dice);
        Read latest = Read.of(Selection.latest(Query.tagged(words.show(dice))));
        for (Consistency consistency : List.of(Consistency.FRESH, Consistency.ANY)) {
            if (calls.read(door, latest.with(consistency)).isEmpty()) return false;
            if (!calls.lookUp(door, words.usedKey(dice), consistency)) return false;
        }
        return true;
    }

    /**
     * Lists seats on two tags that nobody has read, and returns a clause on them that holds. Once they have left memory only the
     * index's files can tell so, whereas what the load asks for is mostly cached.
     */
    public Clause listSeats(Dice dice) {
        List<String> tags = List.of(words.unique("hall:"), words.unique("row:"));
        List<Event> seats = dice.several(SEATS, SEATS, () -> words.event(dice, "Viewed", tags));
        calls.sendThrough(doors.anyClient(dice), new Exchange(words.append(dice, seats)), dice);
        return new Clause(new Query(List.of(new Query.Item(List.of(), tags))), Position.START, SEATS);
    }

    /** Offers these nodes one sale after another, without waiting for answers. Returns whether one was acknowledged in time. */
    public boolean sellThrough(List<String> nodes, Clause condition, Duration limit, Dice dice) {
        var sold = new AtomicBoolean();
        return Patience.within(limit, () -> {
            if (sold.get()) return true;
            Door door = doors.to(dice.oneOf(nodes), dice);
            Dice own = dice.split();
            errands.execute(() -> {
                var sale = new Exchange(words.append(own, List.of(words.event(own, "Sold", List.of())), condition));
                if (calls.attempt(sale, door, Calls.TIMEOUT)) sold.set(true);
                calls.settle(sale, own);
                calls.record(sale);
            });
            return false;
        });
    }
}
