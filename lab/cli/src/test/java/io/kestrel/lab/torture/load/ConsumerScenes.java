package io.kestrel.lab.torture.load;

import io.kestrel.client.ConsumerClient;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.ConsumerCheck;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.torture.Stage;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Event;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The scenes about a consumer. Each has one of its own, whose receipts outlast the scene. */
public final class ConsumerScenes {
    private static final String FAN = "fan:";
    private static final Duration WAIT = Duration.ofMillis(200);

    private final Stage stage;
    private final Cast cast;
    private final String name;
    private final ConsumerDefinition consumer;
    private final List<ConsumerMessage> received = new ArrayList<>();
    private long furthestListed = -1;

    public ConsumerScenes(Stage stage) {
        this.stage = stage;
        cast = stage.cast();
        name = cast.words.unique("scene-");
        consumer = ConsumerDefinition.of(name, Query.tagged(name)).orderBy(FAN).ackWithin(Duration.ofMinutes(10));
        stage.await("the consumer exists", this::put);
    }

    /** The acknowledgement of the second message makes the log record the first as open. */
    public void openMessageAtARestart() {
        sell();
        long last = sell();
        awaitMessages(2);
        acknowledge(received.getLast());
        received.clear();
        stage.reach(() -> {
            stage.restart();
            stage.await("the consumer has passed both", () -> {
                receive().forEach(this::acknowledge);
                return settledThrough() >= last;
            });
        });
        end();
    }

    public void twoMessagesOnOneKey() {
        stage.reach(() -> {
            sell(FAN + 1);
            sell(FAN + 1);
            awaitMessages(1);
            stage.awaitTheBug("the second message comes too", () -> {
                receive();
                return received.size() == 2;
            });
        });
        end();
    }

    public void receiptUsedAfterGivingBack() {
        sell();
        awaitMessages(1);
        ConsumerMessage first = received.getFirst();
        long start = cast.history.now();
        client().nack(name, List.of(first.receipt()), Nack.failed("on purpose", Duration.ZERO));
        record(callSince(start), first, false, Fact.Redeemed.GIVEN_BACK);
        awaitMessages(2);
        stage.reach(() -> acknowledge(first));
        end();
    }

    /** Each has a new key and no condition, so only the receipt keeps the second out. */
    public void receiptInTwoAppends() {
        sell();
        awaitMessages(1);
        ConsumerMessage message = received.getFirst();
        appendFor(message);
        stage.reach(() -> appendFor(message));
        end();
    }

    private boolean put() {
        try {
            client().put(consumer);
            return true;
        } catch (UnavailableException _) {
            return false;
        }
    }

    /** Returns its position. */
    private long sell(String... orderKeys) {
        List<String> tags = Stream.concat(Stream.of(name), Stream.of(orderKeys)).toList();
        return cast.commit(cast.door(), cast.append(cast.words.event(cast.dice, "Sold", tags)))
                .last()
                .value();
    }

    private void awaitMessages(int count) {
        stage.await(count + " messages have come", () -> {
            receive();
            return received.size() >= count;
        });
    }

    private List<ConsumerMessage> receive() {
        long start = cast.history.now();
        List<ConsumerMessage> messages;
        try {
            messages = client().receive(name, 10, WAIT);
        } catch (UnavailableException _) {
            return List.of();
        }
        Call call = callSince(start);
        for (ConsumerMessage message : messages) {
            List<String> orderKeys = message.events().getFirst().event().tags().stream()
                    .filter(tag -> tag.startsWith(FAN))
                    .toList();
            cast.history.record(
                    new Fact.Received(call, name, message.receipt().token(), orderKeys, Facts.seen(message.events())));
        }
        received.addAll(messages);
        return messages;
    }

    private void acknowledge(ConsumerMessage message) {
        long start = cast.history.now();
        boolean accepted = client().ack(name, List.of(message.receipt())).isEmpty();
        record(callSince(start), message, false, accepted ? Fact.Redeemed.YES : Fact.Redeemed.NO);
    }

    private void appendFor(ConsumerMessage message) {
        Event handled = cast.event(
                ConsumerCheck.HANDLED,
                ConsumerCheck.handledTag(name, message.position().value()));
        long start = cast.history.now();
        boolean accepted =
                cast.send(cast.append(handled).acknowledging(message.receipt())) instanceof AppendResult.Committed;
        record(callSince(start), message, true, accepted ? Fact.Redeemed.YES : Fact.Redeemed.NO);
    }

    private void record(Call call, ConsumerMessage message, boolean byAppend, Fact.Redeemed outcome) {
        cast.history.record(new Fact.Acknowledgement(
                call, name, message.position().value(), message.receipt().token(), byAppend, outcome));
    }

    private void end() {
        stage.await("the consumer is listed", () -> settledThrough() >= 0);
        cast.history.record(new Fact.Consumed(name, Facts.filter(consumer.query()), 0, furthestListed));
    }

    /** Negative until the node has answered. */
    private long settledThrough() {
        try {
            for (ConsumerStatus status : client().list()) {
                if (status.definition().name().equals(name))
                    furthestListed = Math.max(furthestListed, status.position().value());
            }
        } catch (UnavailableException _) {
            // The caller asks again.
        }
        return furthestListed;
    }

    private Call callSince(long start) {
        return new Call(cast.door().node(), Call.Route.DIRECT, start, cast.history.now());
    }

    private ConsumerClient client() {
        return cast.door().handle().consumers(Cast.TIMEOUT);
    }
}
