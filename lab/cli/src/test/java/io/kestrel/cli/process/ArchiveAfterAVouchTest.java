package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A vouch begins a new history on the same log, so its archive and its backups need no new place. */
class ArchiveAfterAVouchTest extends ArchiveFixture {
    @Test
    void bothGoOnAndARestoreFromEitherNamesEveryAncestor() {
        String archive = archiveFolder().toString();
        String backup = dir.resolve("backup").toString();
        start(archivingTo(archive, options(3)));
        UUID first = cluster.leader().awaitReady().history();
        committed(client().append(sale("A1", "ada")));
        awaitArchived();
        kestrel("backup", backup).succeeded();
        cluster.killAllAndLoseSeals();
        for (LocalNode node : cluster.allBut(cluster.node("n3"))) node.start();
        for (LocalNode node : cluster.allBut(cluster.node("n3")))
            node.await(
                    "its advice", status -> String.valueOf(status.waitingFor()).contains("vouch --all"));

        kestrel("member", "vouch", "--all").succeeded();

        UUID second = cluster.leader().awaitReady().history();
        at(cluster.leader()).settle(sale("A2", "bo"));
        await(
                "the sale to be archived",
                () -> archiveAt(cluster.leader(), "position").equals("2"));
        awaitArchived();
        assertThat(kestrel("backup", backup, "--json")
                        .succeeded()
                        .json()
                        .get("added")
                        .asInt())
                .isEqualTo(1);
        // It is still in the first history, and finds the second one's entries in the archive.
        cluster.node("n3").start();
        cluster.node("n3")
                .await("both sales", status -> status.ready() && status.head().value() == 2);
        restore(archive, "from-the-archive", "--nodes", "1");
        restore(backup, "from-the-backup", "--nodes", "1");
        for (String folder : List.of("from-the-archive", "from-the-backup")) {
            cluster.killAll();
            start(ClusterOptions.in(dir.resolve(folder)).light());
            NodeStatus restored = cluster.leader().awaitReady();
            assertThat(restored.head().value()).isEqualTo(2);
            assertThat(restored.ancestors()).extracting(Ancestor::history).containsExactly(second, first);
        }
    }
}
