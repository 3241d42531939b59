package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Nack;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The way of a message from the leader to a worker's node, and back if that cannot hand it on. */
class ConsumerHandOverTest {
    private static final ConsumerDefinition MAIL =
            ConsumerDefinition.of("mail", Query.ALL).maxAttempts(1).ackWithin(Duration.ofHours(1));
    private static final Duration WAIT = Duration.ofSeconds(1);

    @TempDir
    Path folder;

    @Test
    void onlyAMessageThatWasHandedOnLosesAnAttempt() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL.ackWithin(Duration.ofMillis(10)), null, caller());
            node.commit(Append.of(Event.of("SeatSold")));

            next(consumers, caller());
            ConsumerMessage again = next(consumers, caller());

            assertThat(again.attempt()).isOne();
            assertThat(consumers.holds(again.receipt(), caller())).isTrue();
            consumers.confirmHandOver("mail", List.of(again));
            await(() -> !consumers.parked("mail", Position.START, caller()).isEmpty());
            assertThat(consumers.holds(again.receipt(), caller())).isFalse();
        }
    }

    @Test
    void aLeaderThatIsConfirmedTooLateTakesItsMessagesBack() throws InterruptedException {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, null, caller());
            node.commit(Append.of(Event.of("SeatSold")));
            giveBack(consumers, next(consumers, caller()), Nack.UNHANDLED);
            node.consensus.hasMajority = false;

            assertThatThrownBy(() -> consumers.receive("mail", 1, WAIT, Caller.within(1, Duration.ofSeconds(3))))
                    .isInstanceOf(UnavailableException.class);
            CompletableFuture<Long> confirmation = node.consensus.nextConfirmation();
            node.consensus.hasMajority = true;
            confirmation.complete(node.consensus.durableIndex());

            assertThat(next(consumers, caller()).attempt()).isOne();
        }
    }

    @Test
    void aNodeWithNoRoomForOneMessageGetsTheOthersAndNamesIt() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, null, caller());
            node.commit(Append.of(Event.of("PlanDrawn").withData("x".repeat(20_000))));
            node.commit(Append.of(Event.of("SeatSold")));
            Caller small = caller().holding(new MemoryAccount(20_000, 20_000)
                    .newGroup(true)
                    .newShare()
                    .open());

            assertThat(next(consumers, small).position()).isEqualTo(Position.of(2));
            assertThatThrownBy(() -> consumers.receive("mail", 1, WAIT, small))
                    .hasMessageContaining("position 1 is too large");
            assertThat(next(consumers, caller()).position()).isEqualTo(Position.of(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {EntryFormat.LEAST_SERVED, EntryFormat.NEWEST})
    void aNacksDelayOutlivesItsLeader(int format) {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.consensus.format = format;
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL.maxAttempts(2), null, caller());
            for (Duration delay : List.of(Duration.ofHours(1), Duration.ofSeconds(1))) {
                node.commit(Append.of(Event.of("SeatSold")));
                giveBack(consumers, next(consumers, caller()), Nack.failed("down", delay));
            }
        }
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            assertThat(next(node.store().consumers(), caller()).position().value())
                    .isEqualTo(2);
        }
    }

    @Test
    void aLaggingNodeLeavesWhatItLacksToOthers() throws IOException {
        try (var voters = new InProcessVoters(folder, 3)) {
            String lagging = voters.status("n2").role() == NodeStatus.Role.LEADER ? "n3" : "n2";
            Consumers behind = voters.node(lagging).store().consumers();
            Consumers current = voters.node("n1").store().consumers();
            awaitAnswer(() -> current.put(MAIL.ackWithin(Duration.ofMillis(10)), "key", caller()));
            voters.sockets.starve(voters.address(lagging));
            voters.sell(1);

            try {
                behind.receive("mail", 1, WAIT, Caller.within(1, Duration.ofSeconds(3)));
            } catch (UnavailableException _) {
                // It has not got the sale.
            }

            assertThat(next(current, caller()).attempt()).isOne();
        }
    }

    private static void giveBack(Consumers consumers, ConsumerMessage message, Nack nack) {
        assertThat(consumers.settle("mail", List.of(message.receipt().token()), nack, caller()))
                .isEmpty();
    }

    private static ConsumerMessage next(Consumers consumers, Caller caller) {
        List<ConsumerMessage> messages = new ArrayList<>();
        awaitAnswer(
                () -> messages.addAll(consumers.receive("mail", 1, WAIT, caller).messages()));
        return messages.getFirst();
    }

    private static void awaitAnswer(BooleanSupplier call) {
        await(() -> {
            try {
                return call.getAsBoolean();
            } catch (UnavailableException _) {
                return false;
            }
        });
    }
}
