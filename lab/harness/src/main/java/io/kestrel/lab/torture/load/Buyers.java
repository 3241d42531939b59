package io.kestrel.lab.torture.load;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The appends: rivals for few seats, limits, conditions of every shape, groups, resends and mistakes. */
record Buyers(Doors doors, Calls calls, Vocabulary words, Readers readers) {
    private static final int USES_OF_A_CODE = 25;
    private static final Position FAR_BEYOND_THE_HEAD = Position.of(1L << 49);

    void anyErrand(Dice dice) {
        int roll = dice.below(100);
        if (roll < 25) competeForASeat(dice);
        else if (roll < 40) useOrReturnACode(dice);
        else if (roll < 58) appendOnAnyCondition(dice);
        else if (roll < 68) sendAGroup(dice);
        else if (roll < 72) resendAnOldRequest(dice);
        else if (roll < 76) reuseAKey(dice);
        else if (roll < 77) guardBeyondTheHead(dice);
        else appendAndReadBack(dice);
    }

    /** The main job's purchase, which seldom conflicts. It makes up the bulk of a high rate. */
    void buyAFreeSeat(Dice dice) {
        String seat = words.unique("seat:");
        String fan = "member:" + dice.below(4_000_000);
        Query ofFan = Query.typeAndTags("Bought", fan);
        Read read = Read.of(Selection.count(ofFan)).with(dice.percent(20) ? Consistency.FRESH : Consistency.ANY);
        Door door = doors.anyGrpc(dice);
        Position after =
                dice.percent(50) ? calls.read(door, read).map(ReadResult::head).orElse(Position.START) : Position.START;
        List<Event> events = List.of(words.event(dice, "Bought", List.of(seat, fan, "stadium:" + dice.below(3_000))));
        Append append = Append.of(events).onlyIf(Clause.noneEver(Query.tagged(seat)), new Clause(ofFan, after, 5));
        calls.sendThrough(door, new Exchange(append), dice);
    }

    /** One of a crowd on one code. Returns once it has bought, or has seen that the code is used up. */
    boolean joinAStorm(String code, int limit, boolean tolerant, Dice dice) {
        Query uses = Query.tagged(code);
        while (!calls.isGivingUp()) {
            ReadResult read = calls.read(Read.of(Selection.count(uses)).with(readers.consistency(dice)), dice)
                    .orElse(null);
            if (read == null) {
                dice.pause(50, 500);
                continue;
            }
            long left = limit - read.first().count();
            if (left <= 0) return true;
            Append append = words.append(
                    dice,
                    List.of(words.event(dice, "Used", List.of(code, words.fan(dice)))),
                    new Clause(uses, read.head(), tolerant ? left - 1 : 0));
            AppendResult answer = calls.send(new Exchange(append), dice);
            if (answer instanceof AppendResult.Committed) return true;
            if (answer == null) dice.pause(50, 500);
        }
        return false;
    }

    private void competeForASeat(Dice dice) {
        String seat = words.hotSeat(dice);
        decide(dice, List.of(Selection.latest(Query.tagged(seat))), read -> {
            boolean sold = read.first().events().stream()
                    .anyMatch(last -> last.event().type().equals("Sold"));
            Event event =
                    words.event(dice, sold ? "Released" : "Sold", List.of(seat, words.show(dice), words.fan(dice)));
            return new Exchange(words.append(dice, List.of(event), Clause.noneAfter(Query.tagged(seat), read.head())));
        });
    }

    private void useOrReturnACode(Dice dice) {
        String code = "code:" + dice.below(2);
        String fan = words.fan(dice);
        Query uses = Query.typeAndTags("Used", code);
        Query returns = Query.typeAndTags("Returned", code);
        decide(dice, List.of(Selection.count(uses), Selection.count(returns)), read -> {
            long live = read.first().count() - read.matches().get(1).count();
            List<Event> wanted = dice.several(1, 3, () -> words.event(dice, "Used", List.of(code, fan)));
            long spare = USES_OF_A_CODE - live - wanted.size();
            if (spare >= 0) {
                return new Exchange(words.append(
                        dice,
                        wanted,
                        Clause.noneAfter(Query.tagged(code, fan), read.head()),
                        new Clause(uses, read.head(), spare)));
            }
            List<Event> returned = dice.several(1, 3, () -> words.event(dice, "Returned", List.of(code, fan)));
            return new Exchange(words.append(
                    dice, returned, new Clause(returns, read.head(), Math.max(0, live - returned.size()))));
        });
    }

    /** Tolerates about as many as match already, so that a count that is off by one changes the answer. */
    private void appendOnAnyCondition(Dice dice) {
        List<Selection> counts = dice.several(
                1,
                dice.percent(60) ? 1 : 3,
                () -> Selection.count(words.anyQuery(dice)).after(readers.pastPosition(dice)));
        decide(dice, counts, read -> {
            Clause[] clauses = IntStream.range(0, counts.size())
                    .mapToObj(i -> {
                        long margin = dice.percent(70) ? dice.between(-1, 2) : dice.below(50);
                        return new Clause(
                                counts.get(i).query(),
                                counts.get(i).after(),
                                Math.max(0, read.matches().get(i).count() + margin));
                    })
                    .toArray(Clause[]::new);
            return new Exchange(words.append(dice, someEvents(dice), clauses));
        });
    }

    private void sendAGroup(Dice dice) {
        String tag = "block:" + dice.below(20);
        Query block = Query.tagged(tag);
        decide(dice, List.of(Selection.count(block)), read -> {
            List<Append> members = new ArrayList<>(dice.several(2, 6, () -> {
                List<Event> events =
                        dice.several(1, 3, () -> words.event(dice, "Held", List.of(tag, words.anyTag(dice))));
                if (dice.percent(60)) return words.append(dice, events);
                // A member's own clause does see the members before it.
                return words.append(
                        dice,
                        events,
                        new Clause(dice.percent(50) ? block : words.anyQuery(dice), read.head(), dice.below(8)));
            }));
            int odd = dice.below(members.size());
            if (dice.percent(5)) members.set(odd, members.get(odd).withKey(otherKeyThan(members, dice)));
            Optional<Append> repeat = dice.percent(15)
                    ? calls.resendAnOldRequest(dice).flatMap(Buyers::committedAppend)
                    : Optional.empty();
            repeat = repeat.filter(
                    old -> members.stream().noneMatch(member -> member.key().equals(old.key())));
            repeat.ifPresent(old -> members.set(odd, old));
            return new Exchange(
                    new Group(Condition.of(Clause.noneAfter(block, read.head())), members),
                    repeat.isPresent() ? odd : -1);
        });
    }

    private String otherKeyThan(List<Append> members, Dice dice) {
        String key = words.usedKey(dice);
        return members.stream().anyMatch(member -> member.key().equals(key)) ? Keys.next() : key;
    }

    /** None with a pick, since that cannot be in a group. */
    private static Optional<Append> committedAppend(Exchange old) {
        return old.outcome() instanceof AppendResult.Committed done
                        && done.picked().isEmpty()
                ? Optional.of(old.group().members().getFirst())
                : Optional.empty();
    }

    private void resendAnOldRequest(Dice dice) {
        calls.resendAnOldRequest(dice)
                .ifPresent(
                        old -> calls.lookUp(old.group().members().getFirst().key(), readers.consistency(dice), dice));
    }

    private void reuseAKey(Dice dice) {
        Append append = Append.of(someEvents(dice)).withKey(words.usedKey(dice));
        if (dice.percent(40))
            append = append.onlyIf(Clause.noneAfter(words.anyQuery(dice), readers.pastPosition(dice)));
        calls.send(new Exchange(append), dice);
    }

    private void guardBeyondTheHead(Dice dice) {
        calls.send(
                new Exchange(words.append(
                        dice, someEvents(dice), Clause.noneAfter(words.anyQuery(dice), FAR_BEYOND_THE_HEAD))),
                dice);
    }

    /** A read straight after an acknowledgement is the hardest one to keep fresh. */
    private void appendAndReadBack(Dice dice) {
        List<Event> events =
                dice.below(400) == 0 ? dice.several(100, 600, () -> words.anyEvent(dice)) : someEvents(dice);
        if (calls.send(new Exchange(words.append(dice, events)), dice) instanceof AppendResult.Committed committed
                && dice.percent(50)) {
            Consistency consistency = dice.percent(70) ? Consistency.FRESH : Consistency.atLeast(committed.last());
            calls.read(Read.of(Selection.latest(Query.ALL)).with(consistency), dice);
        }
    }

    private void decide(Dice dice, List<Selection> selections, Function<ReadResult, Exchange> decision) {
        calls.read(new Read(selections, readers.consistency(dice)), dice)
                .map(decision)
                .ifPresent(exchange -> calls.send(exchange, dice));
    }

    private List<Event> someEvents(Dice dice) {
        return dice.several(1, dice.percent(60) ? 1 : 5, () -> words.anyEvent(dice));
    }
}
