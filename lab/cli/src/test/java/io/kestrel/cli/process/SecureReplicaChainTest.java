package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import org.junit.jupiter.api.Test;

/** A read replica that reaches only a parent whose certificate cannot vote. */
class SecureReplicaChainTest extends SecureProcessTest {
    @Test
    void aChildLearnsOfARestoreFromIt() {
        start(options(1).replicas(2).secure(true));
        LocalNode voter = cluster.node("n1");
        LocalNode parent = cluster.node("r2");
        LocalNode child = cluster.node("r3");
        committed(client().append(sale("A1", "ada")));
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        committed(client().append(sale("A2", "mallory")));
        logOfEveryNode();
        cluster.stopAll();

        voter.wipe();
        parent.wipe();
        CommandRun.of("restore", backup, "--data", voter.dataDir().toString(), "--parent-dead", "--no-rules")
                .succeeded();
        voter.start();
        voter.await(
                "it to ask for init",
                status -> String.valueOf(status.waitingFor()).contains("kestrel init"));
        kestrel("init", "--timeout", "120").succeeded();
        parent.start();
        parent.awaitReady();
        voter.kill();
        child.reconfigure(
                spec -> spec.plusArguments("--replica-of", parent.spec().peer()));
        child.start();
        child.await(
                "it to have asked its parent",
                status -> String.valueOf(status.waitingFor()).contains("history"));
        child.stop();

        assertThat(PromotionFixture.promote(child.dataDir(), PromotionFixture.STOPPED, "--no-rules")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("had given up");
    }
}
