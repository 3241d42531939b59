package io.kestrel.lab.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.commit.CommitTuning;
import io.kestrel.sequencer.WindowSize;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A burst of cold appends comes to a follower whose disk reads one page at a time. Nothing else goes wrong. */
class BusyDiskTest {
    private static final int APPENDS = 300;

    /** @param resolvedByTheFront of those that committed. The leader has had to read for the others. */
    private record Burst(long committed, long refused, long resolvedByTheFront) {}

    @TempDir
    Path folder;

    @Test
    void behindABusyDiskTheyWaitAtTheFrontOrAreRefusedThere() {
        Burst burst = sendWithReadsOf(10 * Timeline.MILLISECOND);

        assertThat(burst.committed).isPositive().isEqualTo(burst.resolvedByTheFront);
        assertThat(burst.refused).isPositive().isEqualTo(APPENDS - burst.committed);
    }

    @Test
    void behindAHungDiskTheyAreLeftToTheLeader() {
        assertThat(sendWithReadsOf(3600 * Timeline.SECOND)).isEqualTo(new Burst(APPENDS, 0, 0));
    }

    private Burst sendWithReadsOf(long nanos) {
        var tuning = new CommitTuning(WindowSize.of(1 << 14).keeping(1024), 8 << 10, 8, Duration.ofMillis(1), 0);
        var allCold = new Plan(3, false, 0, false, tuning, 64 << 20, 0, 0, 1, 0, 0, 0, List.of(), List.of());
        try (SegmentLog disk = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            var world = new World(1, _ -> allCold, disk, folder);
            world.isStormy = false;
            try (var cluster = new Cluster(world)) {
                world.time.runFor(2 * Timeline.SECOND);
                Node leader = Objects.requireNonNull(Objects.requireNonNull(cluster.log.leader()).machine.node);
                Node front = cluster.nodes().stream()
                        .filter(node -> !node.equals(leader))
                        .findFirst()
                        .orElseThrow();
                send(world, cluster, leader, 1);
                front.indexer.disk().readOneAtATime(nanos, Long.MAX_VALUE / 2);

                List<AppendResult> answers = send(world, cluster, front, APPENDS);
                return new Burst(
                        answers.stream()
                                .filter(AppendResult.Committed.class::isInstance)
                                .count(),
                        answers.stream()
                                .filter(AppendResult.Refused.class::isInstance)
                                .count(),
                        (Long) Objects.requireNonNull(
                                leader.appends.frontDetails().get("adopted")));
            }
        }
    }

    private static List<AppendResult> send(World world, Cluster cluster, Node to, int appends) {
        var doors = new Doors(world, cluster);
        List<AppendResult> answers = new ArrayList<>();
        for (int i = 0; i < appends; i++) {
            String seat = "seat:" + to.machine + "-" + i;
            FlatGroup sale = FlatGroup.of(Group.of(
                    Append.of(Event.of("Sold", seat)).withKey(seat).onlyIf(Clause.noneEver(Query.tagged(seat)))));
            doors.<List<AppendResult>>call(
                    new Doors.Connection(to, 0),
                    RequestSize.of(sale),
                    null,
                    caller -> to.appends.append(sale, caller),
                    reply -> answers.addAll(Objects.requireNonNull(reply.result())));
        }
        world.time.runFor(3 * Timeline.SECOND);
        return answers;
    }
}
