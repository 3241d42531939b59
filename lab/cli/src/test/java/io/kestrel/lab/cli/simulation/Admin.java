package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Facts;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Sets, changes and removes the rules. It sends a change until it is acknowledged, and now and then once more, much later. */
final class Admin {
    private static final int REQUEST_BYTES = 2048;
    private static final int SLACK_RULES = 25;

    private final World world;
    private final Doors doors;
    private final Set<String> beingChanged = new HashSet<>();
    private int changes;

    Admin(World world, Doors doors) {
        this.world = world;
        this.doors = doors;
    }

    boolean isIdle() {
        return beingChanged.isEmpty();
    }

    void changeARule() {
        Rule rule = world.dice.oneIn(2)
                ? Rule.onPrefix("seats", "seat:", world.dice.among(1, 1, 2), "Held")
                        .less("Released")
                : Rule.onPrefix("cards", "card:", world.dice.among(100, 300), "Loaded")
                        .less("Spent")
                        .summing();
        change(rule);
    }

    /** With enough of these, a seat has too many balances to go the quick way. */
    void changeASlackRule() {
        change(Rule.onPrefix("slack-" + world.dice.below(SLACK_RULES), "seat:", 1_000_000, "Held"));
    }

    private void change(Rule rule) {
        if (!beingChanged.add(rule.name())) return;
        var change = new RuleChange(
                rule.name(), world.dice.oneIn(5) ? null : rule, "change-" + ++changes, world.dice.oneIn(3));
        long sentMicros = world.time.micros();
        sendUntilAcknowledged(change, reply -> {
            var call = new Call(
                    Call.ANY_NODE, Call.Route.CLIENT, sentMicros, reply.call().end());
            long holdsAfter = Objects.requireNonNull(reply.result()).value();
            world.facts.add(new Fact.RuleChange(
                    call, rule.name(), change.rule() == null ? null : Facts.rule(rule), true, holdsAfter));
            beingChanged.remove(rule.name());
            if (world.strikes(2)) world.time.after(world.dice.millis(1, 1000), () -> send(change, _ -> {}));
        });
    }

    private void sendUntilAcknowledged(RuleChange change, Consumer<Doors.Reply<Position>> then) {
        send(change, reply -> {
            if (reply.failure() == null) then.accept(reply);
            else world.time.after(world.dice.millis(5, 100), () -> sendUntilAcknowledged(change, then));
        });
    }

    private void send(RuleChange change, Consumer<Doors.Reply<Position>> onReply) {
        Doors.Connection to = doors.connect();
        world.tell(() -> change + " goes to " + to.node().machine);
        doors.<Position>call(
                to, REQUEST_BYTES, null, caller -> to.node().appends.changeRule(change, caller), reply -> {
                    world.tell(() -> change.key() + " hears " + reply);
                    world.require(
                            Promise.INVALID_IS_TRUE,
                            !(reply.failure() instanceof InvalidRequestException),
                            () -> change + " got " + reply);
                    onReply.accept(reply);
                });
    }
}
