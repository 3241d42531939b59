package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FreshExportTest {
    @Test
    void anExportHasARuleThatTheFirstNodeOfItsListHasNotHeardOf(@TempDir Path dir) throws Exception {
        try (var cluster = new ProxiedCluster(dir);
                KestrelClient client = KestrelClient.builder(cluster.addresses())
                        .timeout(Duration.ofMinutes(2))
                        .build()) {
            cluster.append(Append.of(Event.of("SeatSold", "seat:A1")));
            LocalNode behind = cluster.nodes.followers().getFirst();
            behind.await("the sale", status -> status.head().value() == 1);
            cluster.isolate(behind);
            client.admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
            List<String> behindFirst = Stream.concat(Stream.of(behind), cluster.nodes.allBut(behind).stream())
                    .map(node -> cluster.proxy.addressOf(node.id()))
                    .toList();

            CommandRun export = CommandRun.of(
                    "read",
                    "--export",
                    "--timeout",
                    "120",
                    "--connect",
                    String.join(",", cluster.nodes.named(behindFirst)));

            assertThat(export.succeeded().out()).contains("seat:A1", "one-a-seat");
        }
    }
}
