package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds that release themselves, and payments that are timed to meet their expiry. */
record Holds(Calls calls, Vocabulary words, HistoryWriter history) {
    /** Short, so that a lull in the load is one in the log too. At this rate some are pending at every fault. */
    private static final int LONGEST_MILLIS = 500;

    void raceAnExpiry(Dice dice) {
        String seat = words.unique("held:");
        List<String> tags = List.of(seat, words.show(dice), words.fan(dice));
        int afterMillis = dice.between(1, LONGEST_MILLIS);
        FollowUp expiry = FollowUp.after(
                Duration.ofMillis(afterMillis), dice.several(1, 3, () -> words.event(dice, "Released", tags)));
        if (dice.percent(95)) expiry = expiry.unless(unless(seat, tags, dice));
        List<Event> held = dice.several(1, 2, () -> words.event(dice, "Held", tags));

        history.record(new Fact.Scheduled(
                Facts.digest(held.getLast()),
                history.now(),
                afterMillis,
                expiry.events().stream().mapToLong(Facts::digest).toArray(),
                expiry.unless() == null ? null : Facts.filter(expiry.unless())));
        AppendResult answer = calls.send(new Exchange(words.append(dice, held).followedBy(expiry)), dice);
        if (!(answer instanceof AppendResult.Committed hold) || dice.percent(25)) return;

        dice.pause(Math.max(0, afterMillis - 60), afterMillis + 10);
        Clause stillHeld = Clause.noneAfter(Query.tagged(seat), hold.last());
        calls.send(new Exchange(words.append(dice, List.of(words.event(dice, "Sold", tags)), stillHeld)), dice);
    }

    private Query unless(String seat, List<String> tags, Dice dice) {
        int roll = dice.below(10);
        if (roll < 6) return Query.tagged(seat);
        return roll < 9 ? Query.of(new Query.Item(List.of("Sold"), tags)) : words.anyQuery(dice);
    }

    /** Whether a node's status shows that no follow-up will add to the log any more. */
    static boolean areOver(NodeStatus status) {
        return status.ready()
                && status.details().get("followUps") instanceof Map<?, ?> followUps
                && number(followUps.get("pending")) == 0;
    }

    private static long number(@Nullable Object detail) {
        return detail instanceof Number number ? number.longValue() : -1;
    }
}
