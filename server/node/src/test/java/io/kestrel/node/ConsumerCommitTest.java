package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.Condition;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.api.Consumers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What consumers write to the log, and when they may not. */
class ConsumerCommitTest {
    private static final ConsumerDefinition MAIL =
            ConsumerDefinition.of("mail", Query.ALL).maxAttempts(1).ackWithin(Duration.ofHours(1));
    private static final int MESSAGES = 5000;

    @TempDir
    Path folder;

    @Test
    void oneNackCannotSwellABatchAndADeletedConsumerLeavesNoRow() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, null, caller());
            List<Append> sales = Stream.generate(() -> Append.of(Event.of("SeatSold")))
                    .limit(MESSAGES)
                    .toList();
            node.store().append(new Group(Condition.NONE, sales), caller()).join();
            List<String> receipts = new ArrayList<>();
            await(() -> {
                consumers
                        .receive("mail", MESSAGES, Duration.ofSeconds(1), caller())
                        .messages()
                        .forEach(message -> receipts.add(message.receipt().token()));
                return receipts.size() == MESSAGES;
            });

            consumers.settle("mail", receipts, Nack.failed("x".repeat(500), Duration.ZERO), caller());

            assertThat(consumers.parked("mail", Position.START, caller()))
                    .hasSize(1000)
                    .allMatch(parked -> parked.error().length() == 50);
            assertThat(hasRows(node)).isTrue();
            consumers.delete("mail", null, caller());
            await(() -> !hasRows(node));
        }
    }

    @Test
    void theSameQueryInAnotherOrderIsTheSameConsumer() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            Predicate<Query> put = query -> consumers.put(ConsumerDefinition.of("mail", query), null, caller());

            assertThat(put.test(Query.ofTypes("A", "B").or(Query.tagged("x", "y"))))
                    .isTrue();
            assertThat(put.test(Query.tagged("y", "x").or(Query.ofTypes("B", "A"))))
                    .isFalse();
            assertThatThrownBy(() -> put.test(Query.tagged("A", "B").or(Query.ofTypes("x", "y"))))
                    .isInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void aMessageThatHasJustBeenParkedIsReplayedOrDiscarded() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, null, caller());
            sell(node, 300);
            for (ConsumerMessage message : receive(consumers, 300)) {
                park(consumers, List.of(message));
                assertThat(consumers.replay("mail", null, null, caller())).isOne();
                park(consumers, receive(consumers, 1));
                assertThat(consumers.replay("mail", message.position(), null, caller()))
                        .isOne();
                park(consumers, receive(consumers, 1));
                assertThat(consumers.discard("mail", message.position(), null, caller()))
                        .isOne();
            }
        }
    }

    @Test
    void aLongReplayLeavesAMessageThatIsParkedMeanwhile() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, null, caller());
            sell(node, MESSAGES);
            park(consumers, receive(consumers, MESSAGES));
            sell(node, MESSAGES);
            List<ConsumerMessage> others = receive(consumers, MESSAGES);
            ConsumerMessage inHand = others.remove(MESSAGES - 2);
            park(consumers, others);

            assertThat(consumers.replay("mail", null, null, caller())).isEqualTo(2 * MESSAGES - 1);
            park(consumers, List.of(inHand));

            assertThat(receive(consumers, 2 * MESSAGES - 1).stream()
                            .map(ConsumerMessage::position)
                            .filter(inHand.position()::equals))
                    .isEmpty();
            assertThat(consumers.discard("mail", inHand.position(), null, caller()))
                    .isOne();
        }
    }

    private static void sell(ScriptedNode node, int seats) {
        List<Append> sales = Stream.generate(() -> Append.of(Event.of("SeatSold")))
                .limit(seats)
                .toList();
        node.store().append(new Group(Condition.NONE, sales), caller()).join();
    }

    private static List<ConsumerMessage> receive(Consumers consumers, int atLeast) {
        List<ConsumerMessage> messages = new ArrayList<>();
        await(() -> {
            messages.addAll(consumers
                    .receive("mail", atLeast, Duration.ofSeconds(1), caller())
                    .messages());
            return messages.size() >= atLeast;
        });
        return messages;
    }

    private static void park(Consumers consumers, List<ConsumerMessage> messages) {
        List<String> receipts =
                messages.stream().map(message -> message.receipt().token()).toList();
        assertThat(consumers.settle("mail", receipts, Nack.failed("no", Duration.ZERO), caller()))
                .isEmpty();
    }

    private static boolean hasRows(ScriptedNode node) {
        return !node.node
                .state()
                .indexed()
                .view()
                .rows(new byte[] {'c'}, new byte[] {'d'}, 1)
                .isEmpty();
    }
}
