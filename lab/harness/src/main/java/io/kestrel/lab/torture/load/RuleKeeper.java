package io.kestrel.lab.torture.load;

import io.kestrel.client.Admin;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An admin who keeps changing one rule on a few tags, and appends on them straight after each change. Now and then it
 * moves on to another name and other tags, so that rules also meet balances that have no history.
 */
final class RuleKeeper {
    private static final int TAGS = 3;

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final HistoryWriter history;
    private final String family;
    private volatile String lot;

    /** @param family begins each of its tags */
    RuleKeeper(Doors doors, Calls calls, Vocabulary words, HistoryWriter history, String family) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.history = history;
        this.family = family;
        lot = words.unique("");
    }

    /** One of the tags that it is busy with. */
    String tag(Dice dice) {
        return prefix() + dice.below(TAGS);
    }

    /** @param probe appends on a tag */
    void run(BooleanSupplier running, Consumer<String> probe, Dice dice) {
        List<RuleChange> applied = new ArrayList<>();
        while (running.getAsBoolean()) {
            boolean last = dice.percent(10);
            String name = "keep-" + lot + "-few";
            RuleChange change =
                    last || dice.percent(15) ? RuleChange.remove(name) : RuleChange.set(anyRule(name, dice));
            boolean known;
            if (dice.percent(20)) {
                known = applyThroughClient(change, dice);
            } else {
                known = apply(change, dice);
                if (known) applied.add(change);
            }
            // A copy that was held up for this long must not undo what came after it.
            if (!applied.isEmpty() && dice.percent(20))
                calls.attempt(applied.get(Math.max(0, applied.size() - dice.between(2, 4))), dice);
            probe.accept(change.rule() instanceof Rule rule && !rule.isPrefix() ? rule.tag() : tag(dice));
            if (dice.percent(40)) calls.listRules(dice);
            dice.pause(10, 400);
            // After a change that may still take effect, little can be said of this name.
            if (last || !known) lot = words.unique("");
        }
    }

    /** Sends the change, with its key, until some node acknowledges it. */
    boolean apply(RuleChange change, Dice dice) {
        long start = history.now();
        Optional<Position> holdsAfter = calls.attempt(change, dice);
        while (holdsAfter.isEmpty() && !calls.isGivingUp()) {
            dice.pause(20, 400);
            holdsAfter = calls.attempt(change, dice);
        }
        record(change, Call.Route.DIRECT, start, holdsAfter.orElse(null));
        return holdsAfter.isPresent();
    }

    private boolean applyThroughClient(RuleChange change, Dice dice) {
        Admin admin = doors.anyClient(dice).client().withTimeout(Calls.TIMEOUT).admin();
        long start = history.now();
        Position holdsAfter;
        try {
            holdsAfter = change.rule() instanceof Rule rule ? admin.setRule(rule) : admin.removeRule(change.name());
        } catch (UnavailableException mayStillTakeEffect) {
            holdsAfter = null;
        }
        record(change, Call.Route.CLIENT, start, holdsAfter);
        return holdsAfter != null;
    }

    private void record(RuleChange change, Call.Route route, long start, @Nullable Position holdsAfter) {
        history.record(new Fact.RuleChange(
                new Call(Call.ANY_NODE, route, start, history.now()),
                change.name(),
                change.rule() instanceof Rule rule ? Facts.rule(rule) : null,
                holdsAfter != null,
                holdsAfter == null ? null : holdsAfter.value()));
    }

    private Rule anyRule(String name, Dice dice) {
        boolean onPrefix = dice.percent(70);
        List<String> taken = dice.percent(70) ? Quotas.TAKING : List.of(dice.oneOf(Quotas.TAKING));
        List<String> returned = dice.percent(70) ? Quotas.RETURNING : Quotas.RETURNING.subList(0, dice.below(2));
        return new Rule(name, onPrefix ? prefix() : tag(dice), onPrefix, taken, returned, dice.below(7));
    }

    private String prefix() {
        return family + lot + ":";
    }
}
