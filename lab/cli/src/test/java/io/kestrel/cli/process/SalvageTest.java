package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import io.kestrel.node.salvage.CutName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator gets back sales that a cluster with no archive has lost. */
class SalvageTest extends RealProcessTest {
    @Test
    void fromTheCopyThatAReadReplicaKeptOfThem() throws IOException {
        start(options(1).replicas(1));
        LocalNode voter = cluster.node("n1");
        LocalNode replica = cluster.node("r2");
        committed(client().append(sale("A1", "ada")));
        voter.stop();
        Folders.copy(voter.dataDir(), dir.resolve("snapshot"));
        voter.start();
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
        client().abandon("order-1");
        committed(client().append(Append.of(List.of(Event.of("SeatSold", "seat:A2"), Event.of("SeatSold", "seat:A3")))
                .withKey("order-2")));
        replica.await("the sales", status -> status.head().value() == 3);
        String whole = kestrel("read", "--export").succeeded().out();
        String lost = kestrel("read", "--export", "--after", "1").succeeded().out();
        replica.stop();
        voter.stop();
        voter.loseSeal();
        voter.wipe();
        Folders.copy(dir.resolve("snapshot"), voter.dataDir());
        voter.start();
        for (int seat = 1; seat <= 6; seat++) at(voter).settle(sale("B" + seat, "bo"));

        replica.start();

        await("the alarm", () -> replica.isReady() && alarmsOf(replica) == 1);
        Path folder = CutName.folderIn(replica.dataDir());
        String copy = CutName.allIn(folder).getFirst().in(folder).toString();
        assertThat(kestrel("status").out()).contains("kestrel salvage " + copy);
        CommandRun salvage = CommandRun.of("salvage", copy).succeeded();
        assertThat(salvage.out()).isEqualTo(lost).contains("\"key\":\"order-2\",\"appendSize\":2");
        // A rule change closes a key of its own.
        assertThat(salvage.err()).contains("sets a rule", "one-a-seat", "closes 2 keys");
        assertThatImportReads(whole.lines().findFirst().orElseThrow() + "\n" + salvage.out(), 3);
        assertThat(alarmsOf(replica)).isEqualTo(1);

        CommandRun.of("salvage", copy, "--clear").succeeded();

        await("the alarm to end", () -> alarmsOf(replica) == 0);
        assertThat(CommandRun.of("salvage", copy.replace(".lost", ".cleared"))
                        .succeeded()
                        .out())
                .isEqualTo(lost);
    }

    @Test
    void fromAFolderThatWasGivenUp() throws IOException {
        start(1);
        LocalNode node = cluster.leader();
        String folder = node.dataDir().toString();
        for (int seat = 1; seat <= 5; seat++) committed(client().append(sale("A" + seat, "ada")));
        String whole = kestrel("read", "--export").succeeded().out();
        assertThat(CommandRun.of("salvage", folder).endedWith(ExitCode.FAILED).err())
                .contains("A node is running");
        node.kill();

        assertThat(CommandRun.of("salvage", folder).succeeded().out()).isEqualTo(whole);
        assertThat(CommandRun.of("salvage", folder, "--after", "3")
                        .succeeded()
                        .out()
                        .lines())
                .containsExactlyElementsOf(whole.lines().skip(3).toList());
        assertThatImportReads(whole, 5);

        Path segment =
                ArchiveFixture.filesIn(node.dataDir().resolve("log"), ".log").getFirst();
        Files.write(segment, damage(Files.readAllBytes(segment), "seat:A3"));
        CommandRun damaged = CommandRun.of("salvage", folder).endedWith(ExitCode.FAILED);
        assertThat(damaged.out()).contains("seat:A2", "seat:A4", "seat:A5").doesNotContain("\"position\":3");
        assertThat(damaged.err()).contains("positions 3 to 3 are missing");
    }

    @Test
    void whatIsNeitherIsRefused() throws IOException {
        String text = Files.writeString(dir.resolve("notes.txt"), "hello").toString();

        CommandRun.of("salvage", dir.resolve("missing").toString()).endedWith(ExitCode.INVALID);
        CommandRun.of("salvage", text, "--clear").endedWith(ExitCode.INVALID);
        assertThat(CommandRun.of("salvage", text).endedWith(ExitCode.FAILED).err())
                .contains("does not begin like a file from a node's folder cut/");
        assertThat(CommandRun.of("salvage", dir.toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("has no log in it");
    }

    private static byte[] damage(byte[] bytes, String text) {
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)] ^= 1;
        return bytes;
    }

    private void assertThatImportReads(String lines, int events) throws IOException {
        Path source = Files.writeString(dir.resolve("salvaged.jsonl"), lines);
        CommandRun.of(
                        "import",
                        source.toString(),
                        "--expect",
                        String.valueOf(events),
                        "--data",
                        dir.resolve("imported").toString())
                .succeeded();
    }

    private static double alarmsOf(LocalNode node) {
        return node.http().metric("kestrel_lost_suffixes").orElseThrow();
    }
}
