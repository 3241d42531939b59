package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.Processes;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.LogFiller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code kestrel promote}, on the folders of real read replicas. */
class PromoteTest extends PromotionFixture {
    @Test
    void replicasThatEndApartFoundOnTheLongestLogWithAllThatItHolds() throws IOException {
        start(options(3).replicas(3));
        KestrelClient old = client();
        fill(500);
        stopCurrent(cluster.node("r4"));
        kestrel("rule", "set", "one-a-seat", "--tag-prefix", "seat:", "--at-most", "1", "--taken", "SeatSold")
                .succeeded();
        old.consumers().put(ConsumerDefinition.of("mail", Query.ofTypes("SeatSold")));
        Append first = sale("A1", "ada").withKey("order-1");
        committed(old.append(first));
        assertThat(old.consumers().ack("mail", List.of(nextMessage(old).receipt())))
                .isEmpty();
        stopCurrent(cluster.node("r6"));
        committed(old.append(sale("A2", "bo")));
        old.abandon("order-3");
        committed(old.append(Append.of(Event.of("Loaded", "card:9").withAmount("card:9", 50))));
        old.admin().setPool(new Pool("gig", "one-a-seat", List.of(List.of("seat:A2", "seat:P1", "seat:P2"))));
        Append best = Append.of(Event.of("SeatSold").forEachPicked()).picking(Pick.of(1, "gig"));
        committed(old.append(best));
        fill(8_000);
        kestrel("append", "SeatHeld", "--tag", "hold:1", "--follow-up", "SeatReleased", "--follow-up-after", "20")
                .succeeded();
        UUID parent = old.history().orElseThrow();
        List<StoredEvent> log = logOfEveryNode();
        cluster.voters().forEach(LocalNode::kill);
        cluster.node("r5").stop();

        LocalCluster lost = cluster;
        LocalCluster next = newRegion(3);
        for (int i = 0; i < 3; i++)
            promote(move(lost.replicas().get(i), next.nodes().get(i)), STOPPED, "--keep-rules")
                    .succeeded();
        found(next);

        KestrelClient buyer = client();
        assertThat(at(next.node("n1")).wholeLog()).startsWith(log.toArray(StoredEvent[]::new));
        Ancestor ancestor = next.leader().awaitReady().ancestors().getFirst();
        assertThat(ancestor.history()).isEqualTo(parent);
        assertThat(ancestor.followers()).isEqualTo(Ancestor.Followers.READERS);
        assertThat(committed(buyer.append(first)).first().value()).isEqualTo(501);
        assertThat(buyer.append(sale("A3", "cy").withKey("order-3"))).isInstanceOf(AppendResult.Declined.class);
        for (LocalNode voter : next.nodes())
            assertThat(at(voter).settle(Append.of(Event.of("SeatSold", "seat:A2"))))
                    .isInstanceOf(AppendResult.Declined.class);
        assertThat(nextMessage(buyer).events().getFirst().tagValue("seat:")).isEqualTo("A2");
        assertThat(buyer.sum(Query.tagged("card:9"))).isEqualTo(50);
        assertThat(committed(buyer.append(best)).picked()).containsExactly("seat:P1");
        assertThat(committed(buyer.append(best.withKey("order-4"))).picked()).containsExactly("seat:P2");
        await("the follow-up", () -> buyer.count(Query.ofTypes("SeatReleased")) == 1);
        logOfEveryNode();

        LocalNode returning = next.followers().getFirst();
        returning.kill();
        Folders.copy(lost.node(returning.id()).dataDir(), returning.dataDir());
        assertThat(refusalOf(returning)).contains("history");
        committed(buyer.append(sale("A4", "di")));
    }

    @Test
    void oneThatLaggedAndGoesBackToBeforeTheFoundingNamesTheSameForkPoint() throws IOException {
        start(options(1).replicas(3));
        fill(3);
        stopCurrent(cluster.replicas().getLast());
        fill(3);
        cluster.replicas().subList(0, 2).forEach(this::stopCurrent);
        cluster.killAll();
        LocalCluster next = newRegion(3);
        for (int i = 0; i < 3; i++)
            promote(move(cluster.replicas().get(i), next.nodes().get(i)), STOPPED, "--keep-rules")
                    .succeeded();
        LocalNode late = next.nodes().getLast();
        Folders.copy(late.dataDir(), dir.resolve("snapshot"));
        found(next);
        List<Ancestor> ancestors = late.awaitReady().ancestors();

        late.kill();
        late.loseSeal();
        Folders.delete(late.dataDir());
        Folders.copy(dir.resolve("snapshot"), late.dataDir());
        late.start();

        assertThat(late.awaitReady().ancestors()).isEqualTo(ancestors);
        logOfEveryNode();
        assertThat(late.output()).doesNotContain("differs from the majority's");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aPromotedClusterOwesNothingToTheOldMembershipAndOtherReplicasFollowIt(int oldVoters) throws IOException {
        start(options(oldVoters).replicas(1));
        if (oldVoters > 1) {
            LocalNode added = cluster.addNode();
            kestrel("member", "add", added.id(), added.spec().peer(), "--timeout", "120")
                    .succeeded();
            kestrel("member", "remove", added.id(), "--timeout", "120").succeeded();
            cluster.discard(added);
        }
        fill(3_000);
        LocalNode follower = cluster.replicas().getFirst();
        stopCurrent(follower);
        Folders.copy(follower.dataDir(), dir.resolve("laggard"));
        follower.start();
        fill(100);
        stopCurrent(follower);
        cluster.killAll();

        LocalCluster next = newRegion(oldVoters + 2);
        promote(follower.dataDir(), STOPPED).succeeded();
        next.voters().forEach(voter -> Folders.copy(follower.dataDir(), voter.dataDir()));
        found(next);
        Folders.copy(dir.resolve("laggard"), follower.dataDir());
        follower.reconfigure(spec ->
                spec.plusArguments("--replica-of", next.node("n2").spec().peer()));
        follower.start();

        // It replays a log in which it was the only voter, or in which n5 was added at another address and removed.
        LocalNode refilled = next.node("n1");
        refilled.kill();
        refilled.wipe();
        refilled.start();
        refilled.awaitReady();
        refilled.restart();
        assertThat(refilled.awaitReady().members())
                .filteredOn(Member::voter)
                .map(Member::peerAddress)
                .containsExactlyInAnyOrderElementsOf(
                        next.voters().stream().map(voter -> voter.spec().peer()).toList());
        committed(client().append(sale("A1", "ada")));
        follower.awaitReady();
        assertThat(at(follower).wholeLog()).hasSize(3_101).isEqualTo(logOfEveryNode());
    }

    @Test
    void itNeedsTheOperatorsWordAStoppedReplicaAndSilentVoters() throws IOException {
        start(options(1).replicas(1));
        fill(100);
        LocalNode replica = cluster.node("r2");
        Path data = replica.dataDir();
        assertThat(promote(data, STOPPED).err()).contains("is in use");
        stopCurrent(replica);

        String voter = cluster.node("n1").spec().peer();
        assertThat(promote(data).endedWith(ExitCode.INVALID).err()).contains(voter, STOPPED);
        assertThat(promote(data, STOPPED).endedWith(ExitCode.FAILED).err()).contains("still listens at " + voter);
        assertThat(promote(cluster.node("n1").dataDir(), STOPPED).err()).contains("belongs to a voter");
        assertThat(promote(dir.resolve("typo"), STOPPED).err()).contains("not the data folder of a read replica");
        assertThat(dir.resolve("typo")).doesNotExist();
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        assertThat(promote(data, "--rehearsal", "--archive", backup).err()).contains("'kestrel backup'");
        replica.start();
        stopCurrent(replica);

        LocalCluster trial = newRegion(1);
        promote(move(replica, trial.node("n1")), "--rehearsal").succeeded();
        found(trial);
        assertThat(trial.leader().awaitReady().ancestors().getFirst().followers())
                .isEqualTo(Ancestor.Followers.NOBODY);
    }

    @Test
    void theArchiveAddsNewerEventsInPlaceUnlessItHasAGap() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        fill(6_000);
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        fill(16_000);
        List<StoredEvent> log = loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        Object firstSegment = identityOf(segmentsOf(data).getFirst());

        Path gone = archivedSegments().get(2);
        Path aside = Files.move(gone, dir.resolve("aside"));
        assertThat(withArchive(data).endedWith(ExitCode.FAILED).err()).contains("missing", "promote --through");
        assertThat(withArchive(data, "--through", "100").err()).contains("already holds");
        Files.move(aside, gone);

        JsonNode outcome = withArchive(data, "--json").succeeded().json();
        assertThat(outcome.path("head").asLong()).isEqualTo(22_000);
        assertThat(identityOf(segmentsOf(data).getFirst())).isEqualTo(firstSegment);
        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
        assertThat(next.node("n1").output()).doesNotContain("rebuil");
    }

    @Test
    void theArchiveFillsWhatAReplicaLacksOfItsPastUnlessThatLeavesAGap() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        fill(100);
        awaitArchived();
        cluster.node("n1").stop();
        Folders.copy(archiveFolder(), dir.resolve("stale"));
        cluster.node("n1").start();
        fill(20_000);
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        List<StoredEvent> log = loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        Files.delete(segmentsOf(data).get(1));

        assertThat(promote(data, STOPPED).err()).contains("lacks a part of the log");
        assertThat(promote(data, STOPPED, "--archive", dir.resolve("stale").toString())
                        .err())
                .contains("gap");
        withArchive(data).succeeded();

        CommandRun.of("verify", "--data", data.toString()).succeeded();
        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @Test
    void aSmallReplicaGetsItsOlderAndNewerEventsFromTheArchiveHoweverOftenTheCommandIsKilled() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1))
                .customise(spec -> spec.isReplica() ? spec.plusArguments("--keep-local", "2MiB") : spec));
        fill(30_000);
        LocalNode replica = cluster.node("r2");
        replica.await(
                "dropping",
                status -> status.details().get("localLog") instanceof Map<?, ?> kept
                        && kept.get("firstPosition") instanceof Number first
                        && first.longValue() > 10_000);
        stopCurrent(replica);
        fill(1_000);
        List<StoredEvent> log = loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        assertThat(promote(data, STOPPED).err()).contains("lacks a part of the log");

        Terminal terminal = closedAfterwards(new Terminal(dir));
        for (String sign : List.of("log/promotion-draft", "restored", "restore-id")) {
            Process run = terminal.start("kestrel promote --data next/n1 --archive archive --keep-rules "
                            + LOST_LONG_AGO + " " + STOPPED)
                    .process();
            while (run.isAlive() && !Files.exists(data.resolve(sign))) LockSupport.parkNanos(200_000);
            Processes.kill(run);
            run.onExit().join();
        }
        withArchive(data).succeeded();

        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
        assertThat(client().count(Query.tagged("wall:7"))).isEqualTo(310);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatMissedAVouchIsPromotedFromTheArchivesHistory(boolean endsInALostElection) throws IOException {
        start(archivingTo(archiveFolder().toString(), options(3).replicas(1)));
        fill(100);
        LocalNode replica = cluster.node("r4");
        stopCurrent(replica);
        if (endsInALostElection) addAnElection(replica);
        UUID second = vouchAndGoOn();
        loseTheRegion();

        JsonNode outcome = withArchive(replica.dataDir(), "--json").succeeded().json();

        assertThat(outcome.path("head").asLong()).isEqualTo(200);
        assertThat(outcome.path("parent").asText()).isEqualTo(String.valueOf(second));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatMissedAVouchFoundsTogetherWithThoseThatDidNot(boolean endsInALostElection) throws IOException {
        start(options(3).replicas(2));
        fill(100);
        LocalNode laggard = cluster.node("r4");
        LocalNode current = cluster.node("r5");
        stopCurrent(laggard);
        if (endsInALostElection) addAnElection(laggard);
        UUID second = vouchAndGoOn();
        current.start();
        current.await("it to follow", status -> status.head().value() == 200);
        current.stop();
        cluster.killAll();

        LocalCluster next = newRegion(3);
        promote(move(laggard, next.node("n1")), STOPPED).succeeded();
        promote(move(current, next.node("n2")), STOPPED).succeeded();
        Folders.copy(next.node("n2").dataDir(), next.node("n3").dataDir());
        found(next);

        assertThat(logOfEveryNode()).hasSize(200);
        for (LocalNode voter : next.nodes())
            assertThat(voter.awaitReady().ancestors())
                    .map(Ancestor::history)
                    .hasSize(2)
                    .startsWith(second);
    }

    @Test
    void anArchiveOfFormat5ThatDoesNotSayThatAVouchCarriedItOnStillGivesItsNewerEvents() throws IOException {
        Path data = replicaBehindAnArchiveWithoutHistories(
                options(3).customise(spec -> spec.plusArguments("--max-entry-format", "5")));

        JsonNode outcome = withArchive(data, "--json").succeeded().json();

        assertThat(outcome.path("head").asLong()).isEqualTo(300);
    }

    /** It may have missed a second vouch, and nothing left in that copy would show it. */
    @Test
    void oneThatShowsThatItHasLostItsHistoriesGivesThemOnlyToARestore() throws IOException {
        Path data = replicaBehindAnArchiveWithoutHistories(options(3));

        assertThat(withArchive(data).endedWith(ExitCode.FAILED).err())
                .contains("lacks histories/", "kestrel restore", "--through 200");

        CommandRun restore = CommandRun.of(
                "restore",
                archiveFolder().toString(),
                "--data",
                dir.resolve("all").toString());
        assertThat(restore.out()).contains("Restored 300 events");
        JsonNode outcome =
                withArchive(data, "--through", "200", "--json").succeeded().json();
        assertThat(outcome.path("head").asLong()).isEqualTo(200);
    }

    private Path replicaBehindAnArchiveWithoutHistories(ClusterOptions voters) throws IOException {
        start(archivingTo(archiveFolder().toString(), voters.replicas(1)));
        fill(100);
        LocalNode replica = cluster.node("r4");
        stopCurrent(replica);
        vouchAndGoOn();
        replica.start();
        replica.await("it to follow", status -> status.head().value() == 200);
        replica.stop();
        fill(100);
        loseTheRegion();
        for (String list : List.of("/histories", "/-histories"))
            Folders.delete(filesIn(archiveFolder(), list).getFirst());
        return replica.dataDir();
    }

    @Test
    void noNodeStartsOnAnInterruptedPromotionAndASecondRunFinishesIt() throws IOException {
        start(options(1).replicas(1));
        fill(100);
        LocalNode replica = cluster.node("r2");
        logOfEveryNode();
        cluster.node("n1").kill();
        await("its lag to grow", () -> lagSecondsOf(replica) > 3);
        replica.stop();
        new RestoreMark(replica.dataDir()).begin();

        assertThat(refusalOf(replica)).contains("Run 'kestrel promote' on it again");
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        assertThat(refusalOf(next.node("n1"))).contains("Run 'kestrel promote' on it again");

        promote(data, STOPPED).succeeded();
        promote(data, STOPPED).succeeded();
        found(next);
        assertThat(logOfEveryNode()).hasSize(100);
        next.stopAll();
        assertThat(promote(data, STOPPED).err()).contains("belongs to a voter");
    }

    /** As if voters whose disks are gone had elected one more leader. */
    private static void addAnElection(LocalNode replica) {
        try (var filler = new LogFiller(replica.dataDir(), replica.dataDir().resolve("log"))) {
            SegmentLog log = filler.written();
            filler.add(new LogEntry(
                    filler.nextIndex(), log.termAt(log.lastIndex()) + 1_000, LogEntry.Kind.NO_OP, new byte[0]));
            filler.written();
        }
    }

    /** Returns the new history. */
    private UUID vouchAndGoOn() {
        cluster.killAllAndLoseSeals();
        List<LocalNode> left = cluster.voters().subList(0, 2);
        left.forEach(LocalNode::start);
        left.forEach(voter -> voter.await(
                "advice", status -> String.valueOf(status.waitingFor()).contains("--all")));
        kestrel("member", "vouch", "--all", "--timeout", "120").succeeded();
        fill(100);
        return Objects.requireNonNull(cluster.leader().awaitReady().history());
    }

    private static double lagSecondsOf(LocalNode replica) {
        try (var metrics = URI.create("http://" + replica.spec().http() + "/metrics")
                .toURL()
                .openStream()) {
            return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("kestrel_replica_lag_seconds"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ConsumerMessage nextMessage(KestrelClient client) {
        List<ConsumerMessage> messages = new ArrayList<>();
        await("a message", () -> messages.addAll(client.consumers().receive("mail", 1, BRIEFLY)));
        return messages.getFirst();
    }
}
