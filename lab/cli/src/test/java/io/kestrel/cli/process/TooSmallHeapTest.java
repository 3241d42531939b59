package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A batch that is larger than a small node's heap, as earlier releases wrote for the order keys of many consumers. */
class TooSmallHeapTest extends RealProcessTest {
    private static final Pattern ADVICE = Pattern.compile("-Xmx\\d+m");

    @Test
    void aNodeThatIsSentOneOrHasOneStaysUnreadyAndServesWithTheHeapThatItNames() {
        cluster = closedAfterwards(LocalCluster.prepare(options(1).replicas(1)));
        LargestEntries.giveHistory(cluster, LargestEntries::writeOneLargerThanASmallHeap);
        LocalNode replica = cluster.replicas().getFirst();
        cluster.startAll();
        followTheAdviceOf(replica);

        LocalNode voter = cluster.voters().getFirst();
        cluster.stopAll();
        Folders.delete(voter.dataDir().resolve("index"));
        voter.reconfigure(spec -> spec.withJvmFlags(JvmFlags.small()));
        voter.start();
        followTheAdviceOf(voter);

        committed(client().append(sale("A1", "ada")));
    }

    private void followTheAdviceOf(LocalNode node) {
        NodeStatus status = node.await(
                "it to name a heap",
                now -> ADVICE.matcher(String.valueOf(now.waitingFor())).find());
        assertThat(status.ready()).isFalse();
        assertThat(node.output()).doesNotContain("OutOfMemoryError");
        Matcher advice = ADVICE.matcher(String.valueOf(status.waitingFor()));
        assertThat(advice.find()).isTrue();

        node.stop();
        node.reconfigure(spec -> spec.plusJvmFlags(advice.group()));
        node.start();

        node.awaitReady();
        assertThat(at(node).events(Query.ofTypes("Huge"))).hasSize(1);
    }
}
