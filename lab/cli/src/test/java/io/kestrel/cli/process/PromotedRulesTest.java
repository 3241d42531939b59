package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A rule that only the lost region had holds from the promoted cluster's first moment. */
class PromotedRulesTest extends PromotionFixture {
    @Test
    void foundersWhoseLogsEndApartBeginWithExactlyTheGivenRules() throws IOException {
        start(options(1).replicas(2));
        committed(client().append(sale("A1", "ada")));
        stopCurrent(cluster.node("r2"));
        setRule("closed", "fan:", 0);
        stopCurrent(cluster.node("r3"));
        kestrel("rule", "remove", "closed").succeeded();
        setRule("one-a-seat", "seat:", 1);
        String rules = kestrel("rule", "list", "--json").succeeded().out();
        String file = Files.writeString(dir.resolve("rules.jsonl"), rules).toString();
        cluster.killAll();

        LocalCluster next = newRegion(3);
        LocalNode forgotten = next.node("n3");
        promote(move(cluster.node("r2"), next.node("n1")), STOPPED, "--rules", file)
                .succeeded();
        promote(move(cluster.node("r3"), next.node("n2")), STOPPED, "--rules", file)
                .succeeded();
        Folders.copy(next.node("n2").dataDir(), forgotten.dataDir());
        assertThat(promoteWithOnly(forgotten.dataDir(), STOPPED)
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("--rules");
        promote(forgotten.dataDir(), STOPPED, "--keep-rules").succeeded();
        cluster = next;
        next.startAll();
        for (LocalNode voter : next.nodes())
            voter.await(
                    "it to ask for init",
                    status -> String.valueOf(status.waitingFor()).contains("kestrel init"));
        assertThat(CommandRun.of("init", "--connect", forgotten.spec().grpc(), "--timeout", "120")
                        .err())
                .contains("--rules");

        forgotten.stop();
        promote(forgotten.dataDir(), STOPPED, "--rules", file).succeeded();
        forgotten.start();
        next.found();
        next.awaitReady();

        assertThat(client().append(Append.of(Event.of("SeatSold", "seat:A1"))))
                .isInstanceOf(AppendResult.Declined.class);
        committed(client().append(sale("A2", "bo")));
        next.stopAll();
        next.startAll();
        next.awaitReady();
        assertThat(kestrel("rule", "list", "--json").succeeded().out()).isEqualTo(rules);
        assertThat(logOfEveryNode()).hasSize(2);
    }

    @Test
    void aFounderWhoseIndexWaitsForARepairLearnsTheRulesFromAnother() throws IOException {
        start(options(1).replicas(1));
        setRule("closed", "fan:", 0);
        fill(1_000);
        stopCurrent(cluster.node("r2"));
        kestrel("rule", "remove", "closed").succeeded();
        setRule("one-a-seat", "seat:", 1);
        String rules = kestrel("rule", "list", "--json").succeeded().out();
        String file = Files.writeString(dir.resolve("rules.jsonl"), rules).toString();
        cluster.killAll();
        LocalCluster next = newRegion(3);
        LocalNode damaged = next.node("n1");
        for (LocalNode voter : next.nodes()) Folders.copy(cluster.node("r2").dataDir(), voter.dataDir());
        spoil(segmentsOf(damaged.dataDir()).getFirst(), 100_000);
        Folders.delete(damaged.dataDir().resolve("index"));

        for (LocalNode voter : next.nodes())
            promote(voter.dataDir(), STOPPED, "--rules", file)
                    .endedWith(voter.equals(damaged) ? ExitCode.FAILED : ExitCode.OK);
        found(next);

        assertThat(kestrel("rule", "list", "--json").succeeded().out()).isEqualTo(rules);
        assertThat(logOfEveryNode()).hasSize(1_000);
    }

    private void setRule(String name, String prefix, int atMost) {
        kestrel(
                        "rule",
                        "set",
                        name,
                        "--tag-prefix",
                        prefix,
                        "--at-most",
                        Integer.toString(atMost),
                        "--taken",
                        "SeatSold")
                .succeeded();
    }
}
