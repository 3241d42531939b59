package io.kestrel.lab.torture.load;

import io.kestrel.client.ConsumerClient;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.ConsumerCheck;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One consumer of the run's own events, and its workers. They use every node, fail messages, lose them, and use receipts twice or too
 * late. {@link ConsumerCheck} judges what they record.
 */
final class ConsumerLoad {
    private static final String FAN = "fan:";
    private static final int MOST_SHELVED = 20;
    private static final int WORKERS = 3;
    private static final Duration ACK_WITHIN = Duration.ofSeconds(1);
    private static final Duration WAIT = Duration.ofMillis(200);

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final HistoryWriter history;
    private final ConsumerDefinition consumer;
    private final String name;
    private final Set<Position> shelved = ConcurrentHashMap.newKeySet();
    private volatile boolean exists;
    private volatile boolean isUnderWay;
    private volatile long settledThrough;

    /** A strict one's workers acknowledge by appending. The other parks nothing, so the order holds for all messages of both. */
    ConsumerLoad(Doors doors, Calls calls, Vocabulary words, HistoryWriter history, long after, boolean strict) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.history = history;
        this.name = words.unique(strict ? "strict-" : "plain-");
        this.consumer = ConsumerDefinition.of(
                        name,
                        strict
                                ? Query.ofTypes("Held", "Viewed")
                                : Query.ofTypes("Held", "Sold", "Used").or(Query.tagged("zone:1")))
                .after(Position.of(after))
                .orderBy(FAN)
                .ackWithin(ACK_WITHIN)
                .maxAttempts(strict ? 2 : ConsumerLimits.ATTEMPTS)
                .strict(strict);
        this.settledThrough = after;
    }

    /**
     * @param misbehaves may wait. While it says so, the workers make mistakes.
     * @param goesOn until it says no
     */
    List<Runnable> tasks(BooleanSupplier misbehaves, BooleanSupplier goesOn, Dice dice) {
        return IntStream.rangeClosed(0, WORKERS)
                .<Runnable>mapToObj(number -> {
                    Dice own = dice.split();
                    return () -> {
                        while (goesOn.getAsBoolean()) {
                            boolean careless = misbehaves.getAsBoolean();
                            try {
                                if (number == 0 || !exists) administer(own);
                                else work(careless, own);
                            } catch (UnavailableException _) {
                                own.pause(10, 100);
                            } catch (InvalidRequestException e) {
                                history.observe(
                                        Promise.INVALID_IS_TRUE,
                                        false,
                                        "a call about " + name + " was invalid: " + e.getMessage());
                                own.pause(100, 300);
                            }
                        }
                    };
                })
                .toList();
    }

    /** Whether the log has recorded a message that is still open. */
    boolean isUnderWay() {
        return isUnderWay;
    }

    long settledThrough() {
        return settledThrough;
    }

    /** @param end it should have come so far by now */
    void record(long end) {
        history.observe(
                Promise.CONSUMERS_SKIP_NOTHING,
                settledThrough >= end,
                name + " stayed at " + settledThrough + " of " + end);
        history.record(new Fact.Consumed(
                name, Facts.filter(consumer.query()), consumer.after().value(), settledThrough));
    }

    private void administer(Dice dice) {
        ConsumerClient admin = doors.anyDirect(dice).handle().consumers(Calls.TIMEOUT);
        if (!exists) admin.put(consumer.after(doors.anyClient(new Dice(0)).own(consumer.after())));
        exists = true;
        for (ConsumerStatus status : admin.list()) {
            if (!status.definition().name().equals(name)) continue;
            settledThrough = Math.max(settledThrough, status.position().value());
            if (status.parked() > 0) admin.replay(name);
        }
        dice.pause(100, 300);
    }

    private void work(boolean careless, Dice dice) {
        DirectDoor door = doors.anyDirect(dice);
        long start = history.now();
        int most = dice.between(1, consumer.strict() ? 100 : 2_000);
        List<ConsumerMessage> messages =
                new ArrayList<>(door.handle().consumers(Calls.TIMEOUT).receive(name, most, WAIT));
        var call = new Call(door.node(), door.route(), start, history.now());
        for (ConsumerMessage message : messages)
            history.record(new Fact.Received(
                    call, name, message.receipt().token(), orderKeys(message), Facts.seen(message.events())));
        if (careless) messages.removeIf(this::isShelved);
        if (messages.isEmpty()) return;

        int mistake = careless ? dice.below(100) : 100;
        if (mistake < 1) return;
        if (mistake < 2) Patience.pause(ACK_WITHIN.plus(WAIT).plus(WAIT));
        else if (mistake < 12) failButKeepTheReceipts(messages, dice);
        else if (mistake < 22) acknowledge(messages, true, dice);
        else if (mistake < 70) dice.pause(0, 40);
        acknowledge(messages, careless, dice);
    }

    /** A few that hold up no other are left until the faults are over, so that every new leader inherits some. */
    private boolean isShelved(ConsumerMessage message) {
        if (shelved.size() < MOST_SHELVED && orderKeys(message).isEmpty()) shelved.add(message.position());
        return shelved.contains(message.position());
    }

    private void failButKeepTheReceipts(List<ConsumerMessage> messages, Dice dice) {
        DirectDoor door = doors.anyDirect(dice);
        long start = history.now();
        door.handle()
                .consumers(Calls.TIMEOUT)
                .nack(name, receipts(messages), Nack.failed("on purpose", Duration.ofMillis(dice.below(50))));
        var call = new Call(door.node(), door.route(), start, history.now());
        messages.forEach(message -> record(call, message, false, Fact.Redeemed.GIVEN_BACK));
        dice.pause(0, 60);
    }

    private void acknowledge(List<ConsumerMessage> messages, boolean mayAppend, Dice dice) {
        if (mayAppend && consumer.strict() && dice.percent(80)) {
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (ConsumerMessage message : messages) {
                    Dice own = dice.split();
                    threads.execute(() -> appendFor(message, own));
                }
            }
            return;
        }
        DirectDoor door = doors.anyDirect(dice);
        long start = history.now();
        Set<Receipt> stale;
        try {
            stale = Set.copyOf(door.handle().consumers(Calls.timeout(dice)).ack(name, receipts(messages)));
        } catch (UnavailableException _) {
            stale = null;
        }
        var call = new Call(door.node(), door.route(), start, history.now());
        for (ConsumerMessage message : messages)
            record(
                    call,
                    message,
                    false,
                    stale == null
                            ? Fact.Redeemed.PERHAPS
                            : stale.contains(message.receipt()) ? Fact.Redeemed.NO : Fact.Redeemed.YES);
    }

    /** Each has a new key and no condition, so only the receipt keeps it from landing twice. */
    private void appendFor(ConsumerMessage message, Dice dice) {
        Event handled = words.event(
                dice,
                ConsumerCheck.HANDLED,
                List.of(ConsumerCheck.handledTag(name, message.position().value())));
        long start = history.now();
        AppendResult answer =
                calls.send(new Exchange(words.append(dice, List.of(handled)).acknowledging(message.receipt())), dice);
        var call = new Call(Call.ANY_NODE, Call.Route.CLIENT, start, history.now());
        record(
                call,
                message,
                true,
                answer == null
                        ? Fact.Redeemed.PERHAPS
                        : answer instanceof AppendResult.Committed ? Fact.Redeemed.YES : Fact.Redeemed.NO);
    }

    private void record(Call call, ConsumerMessage message, boolean byAppend, Fact.Redeemed outcome) {
        if (outcome == Fact.Redeemed.YES && !isUnderWay && shelved.stream().anyMatch(message.position()::isAfter))
            isUnderWay = true;
        history.record(new Fact.Acknowledgement(
                call, name, message.position().value(), message.receipt().token(), byAppend, outcome));
    }

    private static List<String> orderKeys(ConsumerMessage message) {
        return message.events().stream()
                .flatMap(stored -> stored.event().tags().stream())
                .filter(tag -> tag.startsWith(FAN))
                .distinct()
                .toList();
    }

    private static List<Receipt> receipts(List<ConsumerMessage> messages) {
        return messages.stream().map(ConsumerMessage::receipt).toList();
    }
}
