package io.kestrel.lab.torture.load;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Calls that the run makes beside its load, to see whether given nodes serve. They are recorded and judged like any others. */
public final class Probes {
    private static final int SEATS = 20;
    private static final int TAGS = 50;
    private static final int STEPS_INTO_THE_FILES = 16;

    /** For each step. All steps together have twice the tags that a tiny index keeps in memory. */
    private static final int BULKY_EVENTS = 5;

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

    /**
     * A read and a look-up, fresh and not. Each time it is asked it tries those that the node has yet to answer, and says
     * whether none is left. It draws from none of the round's dice.
     */
    public BooleanSupplier readsOf(String node) {
        var dice = new Dice(0);
        Read latest = Read.of(Selection.latest(Query.tagged(words.show(dice))));
        Queue<Predicate<Door>> owed = new ArrayDeque<>();
        for (Consistency consistency : List.of(Consistency.FRESH, Consistency.ANY)) {
            owed.add(door -> calls.read(door, latest.with(consistency)).isPresent());
            owed.add(door -> calls.lookUp(door, words.usedKey(dice), consistency));
        }
        return () -> {
            while (!owed.isEmpty() && owed.element().test(doors.to(node, dice))) owed.remove();
            return owed.isEmpty();
        };
    }

    /** Asks each node for the oldest keys, which are the likeliest to have left its memory. It draws from none of the round's dice. */
    public void lookUpFirstKeys() {
        var dice = new Dice(0);
        for (String node : doors.nodes()) {
            for (String key : calls.firstKeys()) {
                if (!calls.lookUp(doors.to(node, dice), key, Consistency.ANY)) break;
            }
        }
    }

    /** Asks each node for whole counts of tags, which come from their summaries. It draws from none of the round's dice. */
    public void countTags() {
        var dice = new Dice(0);
        for (String node : doors.nodes()) {
            List<Selection> counts = dice.several(TAGS, TAGS, () -> Selection.count(Query.tagged(words.anyTag(dice))));
            calls.read(doors.to(node, dice), new Read(counts, Consistency.ANY));
        }
    }

    /**
     * Makes sales, and lets other events push them out of a tiny index's memory. Meanwhile it keeps asking each node for their keys
     * and tags, so that the filters and summaries of the index's files must answer too, however short the round was.
     */
    public void followSalesIntoTheFiles() {
        var dice = new Dice(0);
        List<String> keys = new ArrayList<>();
        List<Selection> counts = new ArrayList<>();
        for (int step = 0; step < STEPS_INTO_THE_FILES; step++) {
            String seat = words.unique("aged:");
            Append sale =
                    words.append(dice, dice.several(SEATS, SEATS, () -> words.event(dice, "Sold", List.of(seat))));
            List<Event> others = dice.several(BULKY_EVENTS, BULKY_EVENTS, () -> bulkyEvent(dice));
            keys.add(sale.key());
            counts.add(Selection.count(Query.tagged(seat)));
            for (Append append : List.of(sale, words.append(dice, others))) calls.send(new Exchange(append), dice);
            for (String node : doors.nodes()) {
                Door door = doors.to(node, dice);
                if (calls.read(door, new Read(List.copyOf(counts), Consistency.FRESH))
                        .isEmpty()) continue;
                keys.forEach(key -> calls.lookUp(door, key, Consistency.ANY));
            }
        }
    }

    private Event bulkyEvent(Dice dice) {
        return words.event(dice, "Viewed", dice.several(TAGS, TAGS, () -> words.unique("bulk:") + "x".repeat(500)));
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

    /**
     * Sells new seats through one node. Then it offers another node, all at once, a rival for each seat and each sale again. It
     * returns when every attempt has ended, and settles them in the background.
     */
    public void sellTwice(String prefix, int count, String seller, Runnable between, String rival, Dice dice) {
        List<String> seats = dice.several(count, count, () -> words.unique(prefix));
        List<Exchange> orders = new ArrayList<>();
        seats.forEach(seat -> orders.add(saleOf(seat, dice)));
        attemptAtOnce(orders, doors.to(seller, dice));
        between.run();

        seats.forEach(seat -> orders.add(saleOf(seat, dice)));
        attemptAtOnce(dice.shuffled(orders), doors.to(rival, dice));
        for (Exchange order : orders) {
            Dice own = dice.split();
            errands.execute(() -> {
                calls.settle(order, own);
                calls.record(order);
            });
        }
    }

    private Exchange saleOf(String seat, Dice dice) {
        List<Event> sale = List.of(words.event(dice, "Sold", List.of(seat)));
        return new Exchange(words.append(dice, sale, Clause.noneEver(Query.tagged(seat))));
    }

    private void attemptAtOnce(List<Exchange> orders, Door door) {
        orders.stream()
                .map(order -> CompletableFuture.runAsync(() -> calls.attempt(order, door, Calls.TIMEOUT), errands))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Whether a fresh read gets an answer that covers all that is known. It draws from none of the round's dice. */
    public boolean readsUpToDate(String node) {
        long known = calls.highestSeen();
        return calls.read(doors.to(node, new Dice(0)), Read.of(Selection.latest(Query.ALL)))
                .filter(read -> read.head().value() >= known)
                .isPresent();
    }

    void sendAGroup(Door door, Dice dice) {
        List<Append> members =
                dice.several(2, 2, () -> words.append(dice, List.of(words.event(dice, "Viewed", List.of()))));
        calls.sendThrough(door, new Exchange(new Group(Condition.NONE, members), -1), dice);
    }

    /** Its batch is too large for the leader to compress on the spot. It is sent and settled in the background. */
    public void sendALargeOrder(String node, Dice dice) {
        Door door = doors.to(node, dice);
        Dice own = dice.split();
        List<Event> events = own.several(200, 300, () -> words.event(own, "Viewed", List.of()));
        errands.execute(() -> calls.sendThrough(door, new Exchange(words.append(own, events)), own));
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
