package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.Admin;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A voter with the smallest heap, which is behind two larger ones. */
class SmallVoterTest extends RealProcessTest {
    /** One of these fits its heap only once. They are not yet committed when they arrive. */
    @Test
    void itCatchesUpWithGroupsOfMoreKeysThanAreNowAllowed() {
        LocalNode small = startBehind(log -> LargestEntries.writeGroupsOfLongKeys(log, 3));

        assertCatchesUpAndIsSound(small);
        small.kill();
        small.start();
        assertCatchesUpAndIsSound(small);
    }

    @Test
    void itCatchesUpWithTheLargestAppends() {
        assertCatchesUpAndIsSound(startBehind(log -> LargestEntries.writeAppends(log, 6)));
    }

    /** The third voter stays away, so none of them is committed before the small one has them all. */
    @Test
    void itTakesMoreSmallEntriesThanFitItsHeapWhileNoneIsCommitted() {
        LocalNode small = startBehind(_ -> {});
        LocalNode ahead = cluster.voters().getFirst();
        LocalNode away = cluster.voters().get(1);
        cluster.voters().forEach(LocalNode::awaitReady);
        // No other may hold a later entry than the one that is to lead.
        Admin admin = client().admin();
        await(
                ahead + " to lead",
                () -> cluster.findLeader().equals(Optional.of(ahead))
                        || catchThrowable(() -> admin.transferLeadership(ahead.id())) == null);
        List.of(away, small, ahead).forEach(LocalNode::kill);
        try (SegmentLog log = SegmentLog.open(ahead.dataDir().resolve("log"), LogOptions.defaults())) {
            LargestEntries.writeNearlyLargeAppends(log, 50);
        }

        ahead.start();
        small.start();

        await(small + " to catch up", () -> !small.isAlive() || small.isReady());
        assertThat(small.isAlive()).as("%s is alive", small).isTrue();
        away.start();
        away.awaitReady();
        assertCatchesUpAndIsSound(small);
    }

    @Test
    void asLeaderItFeedsSuchGroupsToAVoterThatLacksThem() {
        LocalNode small = startBehind(log -> LargestEntries.writeGroupsOfLongKeys(log, 3));
        assertCatchesUpAndIsSound(small);
        LocalNode emptied = cluster.followers().stream()
                .filter(node -> !node.equals(small))
                .findFirst()
                .orElseThrow();
        emptied.kill();
        emptied.wipe();
        Admin admin = client().admin();
        await(small + " to lead", () -> {
            var _ = catchThrowable(() -> admin.transferLeadership(small.id()));
            return cluster.findLeader().equals(Optional.of(small));
        });

        emptied.start();

        await(emptied + " to catch up", () -> !small.isAlive() || emptied.isReady());
        assertCatchesUpAndIsSound(small);
        assertCatchesUpAndIsSound(emptied);
    }

    @Test
    void itKeepsEverySaleAmongLargeAppendsThoughItAndItsLeaderAreKilled() {
        LocalNode small = startBehind(_ -> {});
        KestrelClient client = client();
        Event megabyte = Event.of("Large").withData(Data.wrap(Noise.bytes(0, 1_000_000)));
        List<Long> sales = new ArrayList<>();

        for (int round = 0; round < 6; round++) {
            commitUnderALargerLeader(client, Append.of(Collections.nCopies(7, megabyte)), small);
            sales.add(committed(client.append(sale("A" + round, "ada"))).last().value());
            assertThat(small.isAlive()).as("%s is alive", small).isTrue();
            if (round % 2 == 1) continue;
            LocalNode struck = round == 2 ? cluster.leader() : small;
            struck.kill();
            struck.start();
        }

        assertCatchesUpAndIsSound(small);
        assertThat(logOfEveryNode().stream()
                        .filter(stored -> stored.event().type().equals("SeatSold"))
                        .map(stored -> stored.position().value()))
                .containsSubsequence(sales);
    }

    /** As leader the small one refuses so large a request, and any election may make it leader. */
    private void commitUnderALargerLeader(KestrelClient client, Append large, LocalNode small) {
        Admin admin = client.withTimeout(Duration.ofSeconds(15)).admin();
        String larger = cluster.voters().getFirst().id();
        CompletableFuture<AppendResult> result =
                CompletableFuture.supplyAsync(() -> client.append(large), Thread::startVirtualThread);
        await("a large append", () -> {
            boolean smallLeads = cluster.findLeader().equals(Optional.of(small));
            if (smallLeads && catchThrowable(() -> admin.transferLeadership(larger)) != null) return false;
            return result.isDone();
        });
        committed(result.join());
    }

    private LocalNode startBehind(Consumer<SegmentLog> history) {
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        LocalNode small = cluster.voters().getLast();
        small.reconfigure(spec -> spec.withJvmFlags(JvmFlags.small()));
        Past.give(cluster, cluster.voters(), OnSalePlan.scaled(0.01, 1), 16, 1, _ -> {});
        List<LocalNode> larger = cluster.voters().subList(0, 2);
        for (LocalNode voter : larger) {
            try (SegmentLog log = SegmentLog.open(voter.dataDir().resolve("log"), LogOptions.defaults())) {
                history.accept(log);
            }
        }
        cluster.startAll();
        return small;
    }

    private void assertCatchesUpAndIsSound(LocalNode voter) {
        await(voter + " to catch up", () -> !voter.isAlive() || voter.isReady());
        assertThat(voter.isAlive()).as("%s is alive", voter).isTrue();
        assertThat(at(voter).handle().admin(PATIENCE).verify().problems()).isEmpty();
        assertThat(voter.awaitReady().details().get("indexRebuilds")).hasToString("0");
    }
}
