package io.kestrel.lab.torture.load;

import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;

/** Reads, counts, look-ups and statuses of every shape, from every node. */
record Readers(Doors doors, Calls calls, Vocabulary words) {
    void anyErrand(Dice dice) {
        switch (dice.below(10)) {
            case 0 -> calls.askForStatus(doors.anyDirect(dice));
            case 1, 2 -> calls.lookUp(words.usedKey(dice), consistency(dice), dice);
            default ->
                calls.read(
                        new Read(dice.several(1, dice.percent(60) ? 1 : 3, () -> selection(dice)), consistency(dice)),
                        dice);
        }
    }

    Consistency consistency(Dice dice) {
        if (dice.percent(45)) return Consistency.FRESH;
        return dice.percent(50)
                ? Consistency.ANY
                : Consistency.atLeast(Position.of(calls.highestSeen() + (dice.percent(20) ? dice.below(20) : 0)));
    }

    /** A committed position: the start, one from long ago, or one around the edge of the window. */
    Position pastPosition(Dice dice) {
        long head = calls.highestSeen();
        if (dice.percent(15)) return Position.START;
        if (dice.percent(25)) return Position.of(dice.random().nextLong(head + 1));
        return Position.of(Math.max(0, head - dice.below(1 << dice.below(14))));
    }

    private Selection selection(Dice dice) {
        Query query = words.anyQuery(dice);
        Position after = pastPosition(dice);
        if (dice.percent(35)) {
            Selection count = Selection.count(query).after(after);
            return dice.percent(25) ? count.before(pastPosition(dice)) : count;
        }
        Selection events = Selection.events(query).after(after);
        if (dice.percent(35)) events = events.backwards();
        if (dice.percent(25)) return events.before(Position.of(after.value() + dice.below(300)));
        return events.limit(dice.between(1, dice.percent(90) ? 5 : 100));
    }
}
