package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.model.Query;
import java.io.File;
import java.io.IOException;
import java.util.Comparator;
import java.util.regex.MatchResult;
import org.junit.jupiter.api.Test;

/** Copying an index, while the source or the receiver dies, and from a source that is damaged. */
class CopiedIndexFilesTest extends CopiedFilesFixture {
    private static final int EVENTS = 600_000;
    private static final int SMALL_DATA_BYTES = 16;
    private static final int FULL_DATA_BYTES = 260;

    @Test
    void anEmptyVoterGoesOnWithItsCopyAfterItAndThenItsSourceWereKilled() {
        startWithAPast(options(3), FULL_DATA_BYTES);
        // Otherwise the log arrives while the source restarts, and the receiver rightly indexes that instead.
        assertThat(bytesIn(cluster.leader(), "log"))
                .as("the log, which must take far longer to fetch than the index")
                .isGreaterThan(2 * bytesIn(cluster.leader(), "index"));
        LocalNode receiver = cluster.followers().getFirst();
        Buyers buyers = startBuyers();
        FaultyNetwork.Trouble slow = emptyBehindASlowLink(receiver);

        await("a part of the index", () -> bytesIn(receiver, "index.incoming") > 2 << 20);
        receiver.restart();
        MatchResult resumed = awaitCopy(receiver);
        assertThat(Long.parseLong(resumed.group(2)))
                .as("missing bytes")
                .isBetween(1L, Long.parseLong(resumed.group(3)) - (1 << 20));

        cluster.node(resumed.group(1)).restart();
        await("the copy to break off", () -> receiver.output().contains("Stopped copying from"));
        assertThat(receiver.isReady()).isFalse();
        awaitLine(INDEX_COPY, receiver, 2);
        slow.mend();

        receiver.awaitReady();
        buyers.awaitMoreSales();
        assertThat(healing(receiver, "indexesCopied")).isEqualTo("1");
        assertAnswersLikeTheLog(receiver, buyers);
    }

    @Test
    void anIndexThatLacksOneSeatIsNotUsedAndAnotherVotersIs() {
        startWithAPast(options(3));
        LocalNode receiver = cluster.followers().getFirst();
        LocalNode source = cluster.followers().getLast();
        String seat = aSoldSeat();
        source.stop();
        WrongIndex.lacking(seat, source.dataDir());
        source.start();
        cluster.awaitReady();
        assertThat(count(source, Query.tagged(seat)))
                .as("what the damaged index says")
                .isZero();

        FaultyNetwork.Trouble slow = emptyBehindASlowLink(receiver);
        assertThat(awaitCopy(receiver).group(1)).as("a follower is asked first").isEqualTo(source.id());
        awaitLine(INDEX_COPY, receiver, 2);
        slow.mend();

        receiver.awaitReady();
        assertThat(healing(receiver, "reports")).contains("copied from " + source.id() + " is not used");
        assertThat(healing(receiver, "indexesCopied")).isEqualTo("1");
        assertThat(count(receiver, Query.tagged(seat))).isPositive();

        await("the source to be told", () -> healing(source, "reports").contains("The index is damaged"));
        source.awaitReady();
        assertThat(count(source, Query.tagged(seat))).isPositive();
    }

    @Test
    void withItsSourceGoneForGoodAVoterIndexesTheLogItself() {
        startWithAPast(options(3));
        LocalNode receiver = cluster.followers().getFirst();
        Buyers buyers = startBuyers();
        FaultyNetwork.Trouble slow = emptyBehindASlowLink(receiver);
        receiver.await(
                "counting again",
                status -> "catching_up".equals(status.details().get("standing")));
        await("a part of the index", () -> bytesIn(receiver, "index.incoming") > 0);

        cluster.node(awaitCopy(receiver).group(1)).kill();
        slow.mend();

        receiver.awaitReady();
        buyers.awaitMoreSales();
        assertThat(healing(receiver, "indexesCopied")).isEqualTo("0");
        await("the unfinished copy to go", () -> bytesIn(receiver, "index.incoming") == 0);
        assertAnswersLikeTheLog(receiver, buyers);
    }

    @Test
    void aReadReplicaReplacesItsDamagedIndexWithACopy() throws IOException {
        startWithAPast(options(3).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        Buyers buyers = startBuyers();
        replica.stop();
        replica.start();
        replica.awaitReady();

        File largest = filesIn(replica, "index")
                .max(Comparator.comparingLong(File::length))
                .orElseThrow();
        damage(largest);

        await("a copy", () -> healing(replica, "indexesCopied").equals("1"));
        assertThat(replica.awaitReady().details().get("indexRebuilds")).hasToString("1");
        assertAnswersLikeTheLog(replica, buyers);
    }

    private void startWithAPast(ClusterOptions options) {
        startWithAPast(options, SMALL_DATA_BYTES);
    }

    private void startWithAPast(ClusterOptions options, int dataBytes) {
        cluster = closedAfterwards(
                LocalCluster.prepare(options.customise(spec -> PeerProxy.behindAProxy(spec, network))));
        Past.give(cluster, cluster.voters(), OnSalePlan.scaled(0.01, 1), dataBytes, EVENTS, _ -> {});
        cluster.startAll();
        cluster.awaitReady();
    }

    /** The link is so slow that a copy takes several seconds, and the log far longer. */
    private FaultyNetwork.Trouble emptyBehindASlowLink(LocalNode node) {
        node.kill();
        node.wipe();
        FaultyNetwork.Trouble slow = slowDown(node, 120);
        node.start();
        return slow;
    }

    private String aSoldSeat() {
        return pageAfter(cluster.leader(), EVENTS / 2).stream()
                .flatMap(stored -> stored.event().tags().stream())
                .filter(tag -> tag.startsWith("seat:"))
                .findFirst()
                .orElseThrow();
    }
}
