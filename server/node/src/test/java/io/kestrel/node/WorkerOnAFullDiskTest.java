package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WorkerOnAFullDiskTest {
    private static final Duration LONGER_THAN_ITS_SILENCE = Duration.ofSeconds(16);

    private final AtomicBoolean full = new AtomicBoolean();

    @Test
    void aWorkerWhoseConfirmationsAreRefusedKeepsItsKeys(@TempDir Path root) throws IOException, InterruptedException {
        var health = new DiskHealth() {
            @Override
            public boolean isFull() {
                return full.get();
            }
        };
        Path folder = new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("data"));
        try (var node = new ScriptedNode(folder, NodeSize.tiny().withLog(LogOptions.defaults())).committingAtOnce()) {
            Consumers consumers = node.store().consumers();
            consumers.put(ConsumerDefinition.of("mail", Query.ofTypes("Sold")).orderBy("fan:"), null, caller());
            for (int i = 0; i < 2; i++) node.commit(Append.of(Event.of("Sold", "fan:ada")));
            List<ConsumerMessage> received = new ArrayList<>();
            await(() -> received.addAll(receive(consumers)));
            List<String> receipts = List.of(received.getFirst().receipt().token());
            consumers.confirm("mail", "a", "", receipts, caller());
            node.commit(Append.of(Event.of("Mailed"))
                    .acknowledging(received.getFirst().receipt()));

            full.set(true);
            await(() -> !node.node.state().log().hasRoom());
            Thread.sleep(LONGER_THAN_ITS_SILENCE);
            full.set(false);
            await(() -> node.node.state().log().hasRoom());

            await(() -> isConfirmed(consumers, receipts));
            assertThat(receive(consumers)).isEmpty();
            consumers.settle("mail", receipts, null, caller());
            await(() -> !receive(consumers).isEmpty());
        }
    }

    /** A node that fell behind while its disk was full is not ready at once. */
    private static boolean isConfirmed(Consumers consumers, List<String> receipts) {
        try {
            consumers.confirm("mail", "a", "", receipts, caller());
            return true;
        } catch (UnavailableException _) {
            return false;
        }
    }

    private static List<ConsumerMessage> receive(Consumers consumers) {
        return consumers.receive("mail", 1, Duration.ofSeconds(1), caller()).messages();
    }
}
