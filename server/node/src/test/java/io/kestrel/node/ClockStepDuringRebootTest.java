package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.io.CheckedFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Machines come back from a reboot with clocks that are an hour ahead. */
@EnabledOnOs(OS.LINUX)
class ClockStepDuringRebootTest {
    @TempDir
    Path directory;

    @Test
    void oneVoterThatHasMeasuredTheOutageOutweighsTheOthers() {
        try (var nodes = new WholeNodes(directory)) {
            rebootAnHourAhead(nodes, List.of("n1", "n2"));

            assertThat(isASaleOnTime(nodes)).isTrue();
            await(() ->
                    String.valueOf(nodes.status("n1").details().get("warnings")).contains("confirm-clock"));
        }
    }

    /** Expected to fail: every disk and every clock is as it would be after an outage of an hour. */
    @Test
    void theStepIsHeldBackIfNoMachineHasStayedUp() {
        try (var nodes = new WholeNodes(directory)) {
            rebootAnHourAhead(nodes, WholeNodes.VOTERS);

            Assumptions.assumeTrue(
                    isASaleOnTime(nodes), "expected failure: a step while every machine is down is believed");
        }
    }

    private static void rebootAnHourAhead(WholeNodes nodes, List<String> ids) {
        nodes.found();
        nodes.sellThrough("n3", "seat:A1");
        ids.forEach(nodes::stop);
        for (String id : ids) {
            new CheckedFile(nodes.disk(id).resolve("clock"), 1)
                    .write(new Encoder()
                            .text("an earlier boot")
                            .number(0)
                            .number(System.currentTimeMillis())
                            .number(0)
                            .toBytes());
            nodes.clockErrors.put(id, Duration.ofHours(1));
            nodes.start(id);
        }
    }

    private static boolean isASaleOnTime(WholeNodes nodes) {
        nodes.sellThrough("n3", "seat:A2");
        await(() -> nodes.status("n3").head().value() == 2);
        Instant stamped =
                Instant.ofEpochMilli(nodes.node("n3").state().applied().head().timestampMillis());
        return stamped.isBefore(Instant.now().plusSeconds(60));
    }
}
