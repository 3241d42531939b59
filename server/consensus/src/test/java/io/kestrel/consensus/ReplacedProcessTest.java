package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.seal.SealDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter hangs, is replaced under the same id on another machine, and then wakes. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class ReplacedProcessTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "known from a checkpoint: {0}")
    @ValueSource(booleans = {true, false})
    void itMakesNoSecondMajorityAndStartsAfreshOnceItLearnsWhy(boolean checkpointed) {
        Path memory = SealDirectory.usual().path().resolve("test-" + directory.getFileName());
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode told = cluster.nodes.get(0);
            TestNode untold = cluster.nodes.get(1);
            TestNode old = cluster.nodes.get(2);
            TestNode fresh = new TestNode(old.id, directory.resolve("elsewhere"), cluster);
            cluster.nodes.add(fresh);
            cluster.isolate(old);
            List.of(told, fresh).forEach(node -> node.nameVoters(List.of(told, untold, fresh)));
            var named = fresh.tuning;
            fresh.tuning = options -> named.apply(options).withSeals(new SealDirectory(memory));
            told.stop();
            List.of(told, fresh).forEach(TestNode::start);
            cluster.await("the new process", () -> {
                var _ = told.consensus()
                        .transferLeadership(told.id)
                        .exceptionally(_ -> null)
                        .join();
                return fresh.consensus().confirmed() && told.leads();
            });
            cluster.commitAmong(List.of(told), "a");
            cluster.await("the barrier to spread", () -> untold.stored().contains("a"));
            untold.stop();
            cluster.commitAmong(List.of(told, fresh), "sold");
            List.of(told, fresh).forEach(TestNode::kill);
            if (!checkpointed)
                List.of("checkpoint-a", "checkpoint-b")
                        .forEach(name -> untold.directory.resolve(name).toFile().delete());

            cluster.wires.mend();
            SealTest.assertNoneIsElected(cluster, List.of(untold.start(), old));
            cluster.await("it to say why", () -> untold.waitingFor().contains(old.id + " runs on an old disk"));

            told.tuning = options -> options;
            told.start();
            cluster.await("it to give up its standing", () -> old.applied().forfeited);
            assertThat(old.consensus().confirmed()).isFalse();
            assertThat(SealDirectory.usual().sealsOf(old.directory)).isEmpty();
            old.stop();
            old.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "sold");
        } finally {
            if (Files.exists(memory)) TestCluster.delete(memory);
        }
    }
}
