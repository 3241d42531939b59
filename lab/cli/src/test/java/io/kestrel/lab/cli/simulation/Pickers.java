package io.kestrel.lab.cli.simulation;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.api.Caller;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Picks from a few small pools that overlap, among returns, holds that expire, sales that name their seat, and changes of pools and rules. */
final class Pickers {
    private static final int REQUEST_BYTES = 4096;
    private static final int SEATS = 40;
    private static final List<String> POOLS = List.of("stalls", "circle", "boxes");

    /** All that one key's sender has heard. */
    static final class Sent {
        final Append append;

        /** The log had come so far when it was first sent. */
        final long floor;

        final List<AppendResult> answers = new ArrayList<>();

        /** Nothing else was under way, so it must get the very first run. */
        final boolean wasAlone;

        Sent(Append append, long floor, boolean wasAlone) {
            this.append = append;
            this.floor = floor;
            this.wasAlone = wasAlone;
        }
    }

    final Map<String, Sent> byKey = new LinkedHashMap<>();

    /** By the key that the log closes for each. */
    final Map<String, PoolChange> poolChanges = new HashMap<>();

    private final World world;
    private final Cluster cluster;
    private final Doors doors;
    private final Dice dice;
    private final List<String> taken = new ArrayList<>();
    private int made;
    private int open;
    private boolean isAlone;

    Pickers(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        this.doors = new Doors(world, cluster);
        this.dice = world.dice;
    }

    boolean areDone() {
        return open == 0;
    }

    void setUp() {
        change(RuleChange.set(seatRule(1)));
        POOLS.forEach(name -> change(new PoolChange(name, randomPool(name), nextKey())));
    }

    void plan() {
        for (int left = world.plan.errands(); left > 0; ) {
            long atNanos = Math.floorMod(dice.any(), world.plan.lengthNanos());
            for (int burst = dice.among(1, 2, 4, 10, 30); burst > 0; burst--, left--)
                world.time.after(atNanos + dice.micros(10, 3000), this::runErrand);
        }
    }

    /** Once nothing else is under way. */
    void runErrandAlone() {
        isAlone = true;
        runErrand();
    }

    private void runErrand() {
        int kind = dice.below(100);
        if (kind < 50) pick();
        else if (kind < 82)
            send(Append.of(Event.of("Freed", taken.isEmpty() ? seat() : taken.remove(dice.below(taken.size())))));
        else if (kind < 90)
            send(Append.of(Event.of(dice.pick(List.of("Taken", "Taken", "Blocked", "Unblocked")), seat())));
        else if (kind < 95) changeARule();
        else changeAPool();
    }

    private void pick() {
        String guest = "guest:" + dice.below(30);
        List<Event> events = new ArrayList<>();
        if (dice.oneIn(8)) events.add(Event.of(dice.pick(List.of("Noted", "Taken", "Freed")), seat()));
        events.add(Event.of(dice.oneIn(40) ? "Noted" : "Taken", guest)
                .withData("order " + made)
                .forEachPicked());
        if (dice.oneIn(6))
            events.add(Event.of(dice.oneIn(3) ? "Taken" : "Noted").forEachPicked());

        List<String> pools = Stream.generate(() -> dice.pick(POOLS))
                .limit(dice.among(1, 1, 2, 3))
                .distinct()
                .toList();
        Append append = Append.of(events).picking(new Pick(pools, dice.among(1, 1, 2, 2, 3, 4, 6, 11)));
        if (!isAlone && dice.oneIn(3))
            append = append.followedBy(FollowUp.after(
                    Duration.ofMillis(1 + dice.below((int) Shoppers.LONGEST_DELAY_MILLIS)),
                    Event.of("Freed", guest).forEachPicked()));
        if (dice.oneIn(12)) append = append.onlyIf(new Clause(Query.tagged(guest), Position.START, 0));
        send(append);
    }

    private void changeARule() {
        Rule rule = switch (dice.below(4)) {
            case 0 -> Rule.onPrefix("blocked", "pew:", 1, "Taken", "Blocked").less("Freed", "Unblocked");
            case 1 -> Rule.onPrefix("a-guest", "guest:", 5, "Taken").less("Freed");
            case 2 -> Rule.onTag("one-pew", seat(), 0, "Taken");
            default -> seatRule(dice.among(1, 1, 2));
        };
        change(dice.oneIn(rule.name().equals("pews") ? 10 : 2) ? RuleChange.remove(rule.name()) : RuleChange.set(rule));
    }

    private static Rule seatRule(int atMost) {
        return Rule.onPrefix("pews", "pew:", atMost, "Taken").less("Freed");
    }

    private void changeAPool() {
        String name = dice.pick(POOLS);
        change(new PoolChange(name, dice.oneIn(10) ? null : randomPool(name), nextKey()));
    }

    private Pool randomPool(String name) {
        List<List<String>> rows = new ArrayList<>();
        int next = dice.below(SEATS);
        for (int left = dice.among(1, 2, 4); left > 0; left--) {
            List<String> row = new ArrayList<>();
            for (int length = dice.among(2, 5, 10); length > 0; length--) row.add("pew:" + next++ % SEATS);
            rows.add(row);
        }
        if (dice.oneIn(10)) rows.add(List.of("stool:1", "stool:2"));
        return new Pool(name, "pews", rows);
    }

    private String seat() {
        return "pew:" + dice.below(SEATS);
    }

    private String nextKey() {
        return "pickers-" + made++;
    }

    void change(RuleChange unkeyed) {
        var change = new RuleChange(unkeyed.name(), unkeyed.rule(), nextKey(), true);
        untilDone((node, caller) -> node.appends.changeRule(change, caller), _ -> true);
    }

    void change(PoolChange change) {
        poolChanges.put(new PoolWrite(change).logKey(), change);
        untilDone((node, caller) -> node.appends.changePool(change, caller), _ -> true);
    }

    Sent send(Append unkeyed) {
        Append append = unkeyed.withKey(nextKey());
        Limits.validate(append);
        var sent = new Sent(append, cluster.head().position(), isAlone);
        byKey.put(append.key(), sent);

        // A second copy races the first, or comes when the pool may have changed.
        if (world.strikes(5)) {
            open++;
            world.time.after(dice.micros(10, 1_000_000), () -> {
                open--;
                settle(sent);
            });
        }
        // Its own copy is no rival, so a pick that is otherwise alone must still get the first run.
        if (isAlone && dice.oneIn(2)) settle(sent);
        settle(sent);
        return sent;
    }

    private void settle(Sent sent) {
        FlatGroup group = FlatGroup.of(Group.of(sent.append));
        untilDone(
                (node, caller) -> node.appends.append(group, caller),
                answers -> {
                    AppendResult answer = answers.getFirst();
                    world.tell(() -> sent.append.key() + " hears " + answer);
                    sent.answers.add(answer);
                    if (answer instanceof Committed done && sent.append.extras().followUp() == null)
                        taken.addAll(done.picked());
                    // A sender that gives up after Refused must find nothing in the log.
                    return answer instanceof Refused ? world.strikes(3) : !(answer instanceof Unknown);
                },
                () -> sent.answers.add(new Unknown("no answer came")));
    }

    private <T> void untilDone(BiFunction<Node, Caller, CompletableFuture<T>> request, Predicate<T> isLast) {
        untilDone(request, isLast, () -> {});
    }

    private <T> void untilDone(
            BiFunction<Node, Caller, CompletableFuture<T>> request, Predicate<T> isLast, Runnable onFailure) {
        open++;
        Doors.Connection to = doors.connect();
        doors.<T>call(to, REQUEST_BYTES, null, caller -> request.apply(to.node(), caller), reply -> {
            if (reply.result() == null) onFailure.run();
            if (reply.result() != null && isLast.test(reply.result())) {
                open--;
                return;
            }
            world.time.after(dice.millis(5, 100), () -> {
                open--;
                untilDone(request, isLast, onFailure);
            });
        });
    }
}
