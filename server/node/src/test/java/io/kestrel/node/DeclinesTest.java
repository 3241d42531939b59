package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.StaleReceipt;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Receipt;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a Declined leaves behind in the log. */
class DeclinesTest {
    @TempDir
    Path folder;

    @Test
    void anEndedReceiptLeavesTheKeyToTheNextAttempt() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            Append ticket = Append.of(Event.of("TicketIssued")).withKey("ticket-1");
            Append late = ticket.acknowledging(new Receipt("tickets", "1-1"));
            var declined = new Declined(new StaleReceipt("tickets"), Position.START, false);

            assertThat(node.send(late).join()).isEqualTo(declined);
            assertThat(node.send(late).join()).isEqualTo(declined);
            assertThat(node.send(ticket).join()).isEqualTo(new Committed(Position.of(1), Position.of(1), false));
        }
    }

    @Test
    void batchesWithoutEventsDoNotRunTheLogsTimeAhead() {
        try (var node = new ScriptedNode(folder, NodeSize.of(512 << 20, 2).withBatching(8, Duration.ZERO))) {
            node.committingAtOnce();
            for (int key = 0; key < 3000; key++) {
                node.store()
                        .append(Group.abandoning("order-" + key), ScriptedNode.caller())
                        .join();

                long logMillis = node.node.state().applied().head().timestampMillis();
                assertThat(logMillis - System.currentTimeMillis()).isLessThan(20);
            }
        }
    }
}
