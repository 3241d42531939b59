package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Consumers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    void aClusterInAnEarlierFormatRefusesThem() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.consensus.format = EntryFormat.APPEND_EXTRAS - 1;

            assertThatThrownBy(() -> node.store().consumers().put(MAIL, caller()))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("upgraded");
            assertThat(node.send(Append.of(Event.of("MailSent")).acknowledging(new Receipt("mail", "1-1")))
                            .join())
                    .isInstanceOf(AppendResult.Refused.class);
        }
    }

    @Test
    void oneNackCannotSwellABatchAndADeletedConsumerLeavesNoRow() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(MAIL, caller());
            List<Append> sales = Stream.generate(() -> Append.of(Event.of("SeatSold")))
                    .limit(MESSAGES)
                    .toList();
            node.store().append(new Group(Condition.NONE, sales), caller()).join();
            List<String> receipts = new ArrayList<>();
            await(() -> {
                consumers
                        .receive("mail", MESSAGES, Duration.ofSeconds(1), caller())
                        .forEach(message -> receipts.add(message.receipt().token()));
                return receipts.size() == MESSAGES;
            });

            consumers.settle("mail", receipts, Nack.failed("x".repeat(500), Duration.ZERO), caller());

            assertThat(consumers.parked("mail", Position.START, caller()))
                    .hasSize(1000)
                    .allMatch(parked -> parked.error().length() == 50);
            assertThat(hasRows(node)).isTrue();
            consumers.delete("mail", caller());
            await(() -> !hasRows(node));
        }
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
