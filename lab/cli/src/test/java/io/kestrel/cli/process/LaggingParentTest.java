package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.TreeStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Parents that keep answering, but hear nothing new or pass it on too slowly. Silence cannot find those. */
class LaggingParentTest extends RealProcessTest {
    private final FaultyNetwork network = closedAfterwards(new FaultyNetwork());

    @Test
    void aReplicaLeavesAFollowerThatIsCutOffFromTheOtherVoters() {
        startBehindProxies(options(3).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        LocalNode parent = followerThatFeeds(replica);
        Subscriber subscriber = subscribeAt(replica);
        Buyers buyers = startBuyers();

        FaultyNetwork.Trouble cut = disturb(parent, cluster.voters(), Link.CUT);
        await("another parent", () -> cluster.allBut(parent).stream().anyMatch(node -> feeds(node, replica)));
        buyers.awaitMoreSales();
        cut.mend();

        subscriber.awaitExactly(audit(buyers));
    }

    @Test
    void aReplicaThatIsCutOffFromTheVoterIsFedByItsFormerChild() {
        startBehindProxies(options(1).replicas(2));
        LocalNode voter = cluster.leader();
        boolean inOrder = feeds(voter, cluster.replicas().getFirst());
        List<LocalNode> chain =
                inOrder ? cluster.replicas() : cluster.replicas().reversed();
        LocalNode top = chain.getFirst();
        LocalNode child = chain.getLast();
        Subscriber subscriber = subscribeAt(top);
        Buyers buyers = startBuyers();

        disturb(top, List.of(voter), Link.CUT);
        await("the two to change places", () -> feeds(voter, child) && feeds(child, top));
        buyers.awaitMoreSales();

        subscriber.awaitExactly(audit(buyers));
    }

    @Test
    void aReplicaLeavesAParentThatFeedsItMoreSlowlyThanTheLogGrows() {
        startBehindProxies(options(3).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        LocalNode parent = followerThatFeeds(replica);
        KestrelClient client = client();
        // The slow link carries two of these a second at best.
        Event poster = Event.of("Poster").withData(Data.wrap(Noise.bytes(0, Limits.DATA_BYTES)));

        disturb(replica, List.of(parent), Link.delayed(100));
        await("another parent", () -> {
            committed(client.append(Append.of(poster)));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            return cluster.allBut(parent).stream().anyMatch(node -> feeds(node, replica));
        });

        assertThat(at(replica)
                        .read(Selection.count(Query.ALL), Consistency.FRESH)
                        .head())
                .isEqualTo(client.lastSeen());
    }

    private LocalNode followerThatFeeds(LocalNode replica) {
        await("a follower as its parent", () -> cluster.followers().stream().anyMatch(node -> feeds(node, replica)));
        return cluster.node(Objects.requireNonNull(place(replica).parent()));
    }

    private FaultyNetwork.Trouble disturb(LocalNode node, List<LocalNode> from, Link link) {
        int one = index(node.spec());
        List<Integer> others = from.stream().map(other -> index(other.spec())).toList();
        return network.disturb((a, b) -> (a == one && others.contains(b)) || (b == one && others.contains(a)), link);
    }

    private Subscriber subscribeAt(LocalNode node) {
        return closedAfterwards(new Subscriber(at(node).handle().subscribe(Query.ALL, Position.START)));
    }

    private static boolean feeds(LocalNode parent, LocalNode child) {
        return parent.id().equals(place(child).parent());
    }

    private static TreeStatus place(LocalNode node) {
        return TreeStatus.of(node.await("answering", _ -> true));
    }

    private void startBehindProxies(ClusterOptions options) {
        start(options.customise(spec -> PeerProxy.behindAProxy(spec, network).plusArguments("--fan-out", "1")));
    }

    private static int index(NodeSpec spec) {
        return spec.number() - 1;
    }
}
