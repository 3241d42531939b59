package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.salvage.CutFile;
import io.kestrel.node.salvage.CutName;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has gone on from snapshots, and a disk returns that holds the sales which they lack. */
@Tag("slow")
class RightDiskTest {
    private static final int SALES = 4;
    private static final List<String> WRONG = List.of("n2", "n3");

    /** Which side's first election after the snapshots has the later term. */
    enum Later {
        RIGHT_DISKS,
        WRONG_DISKS,
        NEITHER
    }

    private final Set<String> archiving = ConcurrentHashMap.newKeySet();
    /** These run on another machine than usual, and so leave their seals alone. */
    private final Set<String> elsewhere = ConcurrentHashMap.newKeySet();

    private final Map<String, Path> snapshots = new HashMap<>();
    private final Map<String, Path> rightDisks = new HashMap<>();

    private boolean expectsNoOldDisk;

    @TempDir
    Path root;

    private WholeNodes nodes;

    @BeforeEach
    void prepare() throws IOException {
        var location = new ArchiveLocation.Folder(Files.createDirectory(root.resolve("archive")));
        var archive = new ArchiveOptions(location, Duration.ofMillis(200), Duration.ofHours(1));
        var noSeals = new SealDirectory(Files.createFile(root.resolve("no-seals")));
        nodes = new WholeNodes(
                root,
                config -> config.withArchive(archiving.contains(config.id()) ? archive : null)
                        .withConsensus(tolerating(
                                elsewhere.contains(config.id())
                                        ? config.consensus().withSeals(noSeals)
                                        : config.consensus())));
    }

    private ConsensusOptions tolerating(ConsensusOptions usual) {
        return expectsNoOldDisk ? usual.withRollbackTolerance(0) : usual;
    }

    @AfterEach
    void close() {
        nodes.close();
    }

    @Test
    void itKeepsItsLogIfALaterLeaderLackedItsCommits() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();

        assertThat(nodes.status("n1").ready()).isFalse();
        nodes.sellThrough("n2", "seat:the-others-go-on");
        assertHoldsEverySale("n1");
    }

    @Test
    void itStillSaysSoWhenOnlyOneOfTheOthersIsLeft() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        goOnWithoutN1(1);
        assertThat(givesWayOnItsRightDisk("n1")).isFalse();

        nodes.stop("n3");

        await(() -> nodes.status("n1").details().toString().contains("no majority says which is right"));
        long untilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
        await(() -> !saysThatItKeepsItsLog("n1") || System.nanoTime() - untilNanos > 0);
        assertThat(saysThatItKeepsItsLog("n1")).isTrue();
    }

    /** It holds and hears what a voter does that has followed a leader of old disks, and that one must heal. */
    @Test
    void ifItsOwnLeaderWasTheLaterOneItGivesWayButKeepsTheSalesAndSaysSoUntilThatIsCleared() throws IOException {
        sellAndRollBack(Later.RIGHT_DISKS);
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isTrue();

        await(() -> raisesTheAlarm("n1"));
        CutName copy = assertACopyHoldsEverySale(CutName.State.LOST);
        nodes.stop("n1");
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        nodes.start("n1");
        assertThat(raisesTheAlarm("n1")).isTrue();
        copy.moveTo(CutName.State.CLEARED, CutName.folderIn(rightDisk("n1")));
        await(() -> !raisesTheAlarm("n1"));
    }

    @Test
    void withAnArchiveItWaitsForThatAndTheLossIsAcceptedFromItsLog() throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.RIGHT_DISKS);
        archiving.removeAll(WRONG);
        Path away = Files.move(root.resolve("archive"), root.resolve("away"));
        goOnWithoutN1(0);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();

        Files.move(away, root.resolve("archive"));
        await(() -> WRONG.stream().allMatch(this::hasGivenWay));
        acceptTheLoss(VOTERS);
        VOTERS.forEach(this::awaitEverySale);
    }

    /** Denied access takes the same path, but cannot be arranged for root. */
    @Test
    void itAlsoWaitsForAnArchiveThatRefuses() throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.RIGHT_DISKS);
        archiving.removeAll(WRONG);
        Files.move(root.resolve("archive"), root.resolve("away"));
        Files.createFile(Files.createDirectory(root.resolve("archive")).resolve("no-archive"));
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();

        long untilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
        await(() -> hasGivenWay("n1") || System.nanoTime() - untilNanos > 0);
        assertHoldsEverySale("n1");
    }

    @Test
    void butAForkGivesWayOnceTheArchiveBacksTheMajority() throws IOException {
        sellAndRollBack(Later.RIGHT_DISKS);
        goOnWithoutN1(1);
        WRONG.forEach(nodes::stop);
        archiving.addAll(VOTERS);
        WRONG.forEach(nodes::start);
        awaitArchived(1);

        nodes.mount("n1", rightDisk("n1"));
        nodes.start("n1");

        await(() -> nodes.status("n1").ready() && nodes.status("n1").head().value() == 1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void itsSealKnowsOfTheCommitsIfItsCheckpointIsFromBeforeTheFork() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        setCheckpointBack("n1");
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();
        assertHoldsEverySale("n1");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void andOnceItHasSaidSoItKeepsThemThroughAReboot() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        setCheckpointBack("n1");
        goOnWithoutN1(1);
        assertThat(givesWayOnItsRightDisk("n1")).isFalse();
        await(() -> DataFolder.inspect(rightDisk("n1"), "test", "n1")
                        .lastCheckpoint()
                        .index()
                == ((Number) Objects.requireNonNull(nodes.status("n1").details().get("lastIndex"))).longValue());

        nodes.stop("n1");
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();
        assertHoldsEverySale("n1");
    }

    /** That entry's term is earlier than those of the right disk, although their leader's is later. */
    @Test
    void alsoIfTheWrongDisksKeptAnEntryThatTheRightOnesHadReplaced() throws IOException {
        takeSnapshots(Later.WRONG_DISKS);
        Path longest = snapshots.values().stream()
                .max(Comparator.comparingLong(disk -> {
                    try (var log = SegmentLog.open(disk.resolve("log"), LogOptions.tiny())) {
                        return log.lastIndex();
                    }
                }))
                .orElseThrow();
        try (var log = SegmentLog.open(longest.resolve("log"), LogOptions.tiny())) {
            long last = log.lastIndex();
            log.append(
                    List.of(new LogEntry(last + 1, log.termAt(last), LogEntry.Kind.BARRIER, Barrier.PLAIN.toBytes())));
        }
        sell();
        rollBack(Later.WRONG_DISKS);
        goOnWithoutN1(SALES + 2);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();
        assertHoldsEverySale("n1");
    }

    @Test
    void itsSyncMarkKnowsOfThemIfItHasRebootedSince() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        setCheckpointBack("n1");
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isFalse();
        assertHoldsEverySale("n1");
    }

    /** It holds and hears what a voter does whose last entries were never committed, so it cuts them. */
    @ParameterizedTest
    @EnumSource
    void ifItHasLostThatTooItKeepsACopyOfThemAndRaisesTheAlarm(Later later) throws IOException {
        sellAndRollBack(later);
        setCheckpointBack("n1");
        Files.delete(rightDisk("n1").resolve("log/synced"));
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        goOnWithoutN1(1);

        assertThat(givesWayOnItsRightDisk("n1")).isTrue();

        await(() -> raisesTheAlarm("n1"));
        assertACopyHoldsEverySale(CutName.State.LOST);
    }

    @Test
    void alsoIfTheToleranceIsSoLowThatTheOthersNeededNoVoteOfIts() throws IOException {
        expectsNoOldDisk = true;
        sellAndRollBack(Later.WRONG_DISKS);
        setCheckpointBack("n1");
        Files.delete(rightDisk("n1").resolve("log/synced"));
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        WRONG.forEach(nodes::start);
        nodes.sellThrough("n2", "seat:B1");

        assertThat(givesWayOnItsRightDisk("n1")).isTrue();

        await(() -> raisesTheAlarm("n1"));
        assertACopyHoldsEverySale(CutName.State.LOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {SALES, SALES + 2})
    void itDoesNotJoinAnAcceptedLossWhoseDisksTookAsManyAppends(int appends) throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        goOnWithoutN1(appends);
        acceptTheLossOfN3();
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));

        nodes.mount("n1", rightDisk("n1"));
        nodes.start("n1");

        await(() -> !nodes.fatal.isEmpty() || nodes.status("n1").ready());
        assertThat(nodes.fatal).hasSize(1);
        assertThat(nodes.fatal.removeFirst()).hasMessageContainingAll("gave up", "Keep this folder");
        assertHoldsEverySale("n1");
    }

    @Test
    void oneThatKnowsOfNoCommitBeyondAnAcceptedLossJoinsItWithACopyAndTheAlarm() throws IOException {
        sellAndRollBack(Later.WRONG_DISKS);
        setCheckpointBack("n1");
        Files.delete(rightDisk("n1").resolve("log/synced"));
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        goOnWithoutN1(1);
        acceptTheLossOfN3();

        assertThat(givesWayOnItsRightDisk("n1")).isTrue();

        await(() -> raisesTheAlarm("n1"));
        assertACopyHoldsEverySale(CutName.State.LOST);
    }

    @Test
    void aReadReplicaOfTheWrongDisksStopsWithTheirVerdictUntilTheRightOnesAreBack() throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.WRONG_DISKS);
        archiving.clear();
        goOnWithoutN1(1);
        nodes.startReplica("r4");
        await(() -> seatsOnTheReplica().equals(List.of("seat:B1")));
        WRONG.forEach(nodes::stop);
        archiving.addAll(VOTERS);
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream().allMatch(this::hasTheVerdict));

        await(() -> seatsOnTheReplica().isEmpty());

        assertThat(nodes.status("r4").waitingFor()).contains("the archive shows that this cluster has lost");
        VOTERS.forEach(nodes::stop);
        for (String id : VOTERS) nodes.mount(id, rightDisk(id));
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        VOTERS.forEach(nodes::start);
        await(() -> seatsOnTheReplica().equals(List.of("seat:A1", "seat:A2", "seat:A3", "seat:A4")));
    }

    /** By an {@code any} read. None if that is refused. */
    private List<String> seatsOnTheReplica() {
        return nodes.node("r4")
                .store()
                .read(new Read(List.of(Selection.events(Query.ALL)), Consistency.ANY), ScriptedNode.caller())
                .thenApply(result -> result.first().events().stream()
                        .flatMap(stored -> stored.event().tags().stream())
                        .toList())
                .exceptionally(_ -> List.of())
                .join();
    }

    @Test
    void butADiskThatOnlyLagsJoinsByItself() {
        nodes.found();
        nodes.sellThrough("n2", "seat:A1");
        await(() -> nodes.status("n1").ready() && nodes.status("n1").head().value() == 1);
        nodes.stop("n1");
        for (int seat = 2; seat <= SALES; seat++) nodes.sellThrough("n2", "seat:A" + seat);
        acceptTheLossOfN3();

        nodes.start("n1");

        awaitEverySale("n1");
    }

    @Test
    void anAcceptedLossGoesOnFromAVoterThatWasAddedAfterTheSnapshots() throws IOException {
        archiving.addAll(VOTERS);
        takeSnapshots(Later.WRONG_DISKS);
        nodes.addVoter("n4");
        sell();
        awaitEverySale("n4");
        nodes.stop("n4");
        rollBack(Later.WRONG_DISKS);
        goOnUntilTheVerdict(VOTERS);

        nodes.start("n4");

        await(() -> VOTERS.stream().allMatch(this::hasGivenWay));
        acceptTheLoss(List.of("n1", "n2", "n3", "n4"));
        VOTERS.forEach(this::awaitEverySale);
    }

    /** Its seal knows of a commit that the right disks lack, and cannot say that no sale came before. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void besideAVoterThatWasDownAtTheVerdictTheLossMustBeAcceptedAndNoSaleGoes() throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.WRONG_DISKS);
        goOnUntilTheVerdict(WRONG);
        WRONG.forEach(nodes::stop);

        startOnTheRightDisks();

        await(() -> String.valueOf(nodes.status("n2").waitingFor()).contains("n1 knows of an entry that none of them"));
        acceptTheLoss(VOTERS);
        VOTERS.forEach(this::awaitEverySale);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void unlessItTakesTheVerdictFirstAlsoIfThatComesBeforeItHasReadItsSeal() throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.WRONG_DISKS);
        goOnUntilTheVerdict(WRONG);

        nodes.start("n1", RightDiskTest::startingOnlyAfterTheVerdictHasCome);
        await(() -> hasTheVerdict("n1") && nodes.status("n1").details().containsKey("lastIndex"));
        VOTERS.forEach(nodes::stop);
        startOnTheRightDisks();

        VOTERS.forEach(this::awaitEverySale);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWrongDiskThatMissedTheVerdictDoesNotLeadTheRightOnes(boolean crashed) throws IOException {
        letN2MissTheVerdict(crashed);
        nodes.mount("n3", rightDisk("n3"));

        List.of("n1", "n3", "n2").forEach(nodes::start);

        // It then counts as having lost data, and the other two have no seals.
        await(() -> hasTheVerdict("n2") && hasGivenWay("n2"));
        UUID old = nodes.status("n1").history();
        await(() -> {
            List.of("n1", "n3").forEach(id -> vouch(id, false));
            return !Objects.equals(nodes.status("n1").history(), old);
        });
        VOTERS.forEach(this::awaitEverySale);
    }

    @Test
    void aRightDiskThatOnlyLagsDoesNotTakeTheVerdictOfAWrongOne() throws IOException {
        archiving.addAll(VOTERS);
        takeSnapshots(Later.WRONG_DISKS);
        sell();
        nodes.stop("n1");
        nodes.sellThrough("n3", "seat:the-last");
        awaitArchived(SALES + 1);
        Path lagging = nodes.copyDisk("n1");
        nodes.start("n1");
        rollBack(Later.WRONG_DISKS);
        goOnUntilTheVerdict(List.of("n1", "n3"));
        List.of("n1", "n3").forEach(nodes::stop);
        VOTERS.forEach(id -> SealDirectory.usual().removeSealsOf(nodes.disk(id)));
        nodes.mount("n1", lagging);
        nodes.mount("n3", rightDisk("n3"));

        List.of("n1", "n3", "n2").forEach(nodes::start);

        await(() -> hasTheVerdict("n2") && hasGivenWay("n2"));
        // It shows its verdict twice a second.
        long untilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        await(() -> hasTheVerdict("n1") || System.nanoTime() - untilNanos > 0);
        assertThat(hasTheVerdict("n1")).isFalse();
        UUID old = nodes.status("n1").history();
        await(() -> {
            List.of("n1", "n3").forEach(id -> vouch(id, false));
            return !Objects.equals(nodes.status("n1").history(), old);
        });
        await(() -> VOTERS.stream()
                .map(nodes::status)
                .allMatch(status -> status.ready() && status.head().value() == SALES + 1));
    }

    @Test
    void aRightDiskThatLaggedBesideWrongOnesNeedsNoVouchOnceTheirsAreBack() throws IOException {
        archiving.addAll(VOTERS);
        takeSnapshots(Later.RIGHT_DISKS);
        sell();
        nodes.stop("n1");
        nodes.sellThrough("n2", "seat:the-last");
        awaitArchived(SALES + 1);
        WRONG.forEach(nodes::stop);
        for (String id : WRONG) {
            rightDisks.put(id, nodes.disk(id));
            SealDirectory.usual().removeSealsOf(rightDisk(id));
            nodes.mount(id, Objects.requireNonNull(snapshots.get(id)));
        }
        VOTERS.forEach(nodes::start);
        await(() -> WRONG.stream().allMatch(this::hasTheVerdict));
        // They show their verdict twice a second.
        long shownNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        await(() -> hasTheVerdict("n1") || System.nanoTime() - shownNanos > 0);

        WRONG.forEach(nodes::stop);
        rightDisks.forEach(nodes::mount);
        WRONG.forEach(nodes::start);

        await(() -> !hasTheVerdict("n1"));
        await(() -> VOTERS.stream()
                .map(nodes::status)
                .allMatch(status -> status.ready() && status.head().value() == SALES + 1));
    }

    @Test
    void oneRightDiskThatReachesTheArchiveGivesItTheVerdict() throws IOException {
        letN2MissTheVerdict(false);
        archiving.remove("n2");

        List.of("n1", "n2").forEach(nodes::start);

        await(() -> hasTheVerdict("n2") && hasGivenWay("n2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "damaged", "dead"})
    void norIsALossAcceptedFromIt(String third) throws IOException {
        letN2MissTheVerdict(false);
        if (third.equals("empty")) nodes.mount("n3", root.resolve("empty"));
        if (third.equals("damaged")) Files.writeString(nodes.disk("n3").resolve("behind-archive"), "damaged!");
        List<String> running = third.equals("dead") ? List.of("n1", "n2") : VOTERS;

        running.forEach(nodes::start);
        acceptTheLoss(running);

        running.forEach(id -> assertThat(nodes.status(id).head().value()).isEqualTo(SALES));
    }

    @Test
    void evenIfOnlyTheArchiveHasTheLastSale() throws IOException {
        archiving.addAll(VOTERS);
        takeSnapshots(Later.WRONG_DISKS);
        sell();
        nodes.stop("n1");
        nodes.sellThrough("n2", "seat:the-last");
        awaitArchived(SALES + 1);
        Path lagging = nodes.copyDisk("n1");
        nodes.start("n1");
        rollBack(Later.WRONG_DISKS);
        goOnUntilTheVerdict(List.of("n1", "n3"));
        List.of("n1", "n3").forEach(nodes::stop);
        VOTERS.forEach(id -> SealDirectory.usual().removeSealsOf(nodes.disk(id)));
        nodes.mount("n1", lagging);
        nodes.mount("n3", root.resolve("empty"));

        VOTERS.forEach(nodes::start);
        acceptTheLoss(VOTERS);

        VOTERS.forEach(id -> assertThat(nodes.status(id).head().value()).isEqualTo(SALES));
    }

    @Test
    void aReadReplicaKeepsItsLogAndAnswersNothingFreshWhileTheVotersCompareWithTheArchive() throws IOException {
        archiving.addAll(VOTERS);
        takeSnapshots(Later.WRONG_DISKS);
        nodes.startReplica("r1");
        sell();
        awaitEverySale("r1");
        rollBack(Later.WRONG_DISKS);
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        Path away = Files.move(root.resolve("archive"), root.resolve("away"));

        VOTERS.forEach(nodes::start);
        assertThatTheReplicaIsToldNothing();
        Files.move(away, root.resolve("archive"));
        await(() -> VOTERS.stream().allMatch(this::hasTheVerdict));
        assertThatTheReplicaIsToldNothing();

        assertHoldsEverySale("r1");
    }

    /** For longer than it rests between two searches for a parent. */
    private void assertThatTheReplicaIsToldNothing() {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
        while (System.nanoTime() - endNanos < 0) {
            assertThat(nodes.node("r1")
                            .store()
                            .lookUp("seat:A1", Consistency.FRESH, Caller.within(1, Duration.ofMillis(200))))
                    .failsWithin(ScriptedNode.PATIENCE)
                    .withThrowableOfType(ExecutionException.class);
            assertThat(hasGivenWay("r1")).isFalse();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    /**
     * All machines then reboot, and n1 gets its right disk back.
     *
     * @param crashed before its checkpoint knew that its barriers had committed
     */
    private void letN2MissTheVerdict(boolean crashed) throws IOException {
        archiving.addAll(VOTERS);
        sellAndRollBack(Later.WRONG_DISKS);
        Checkpoint early = DataFolder.inspect(nodes.disk("n2"), "test", "n2").lastCheckpoint();
        goOnUntilTheVerdict(List.of("n1", "n3"));
        List.of("n1", "n3").forEach(nodes::stop);
        if (crashed) saveCheckpoint(nodes.disk("n2"), "n2", early);
        VOTERS.forEach(id -> SealDirectory.usual().removeSealsOf(nodes.disk(id)));
        nodes.mount("n1", rightDisk("n1"));
    }

    /** With the verdict, it starts at once. */
    private static Consensus startingOnlyAfterTheVerdictHasCome(
            ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal) {
        Consensus real = Consensus.open(options, log, network, onFatal);
        if (Files.exists(options.directory().resolve("behind-archive"))) return real;
        var listener = new CompletableFuture<CommitListener>();
        var tellings = new AtomicInteger();
        InvocationHandler delaying = (_, method, arguments) -> {
            if (method.getName().equals("start")) return listener.complete((CommitListener) arguments[0]);
            if (method.getName().equals("discardSeal") && tellings.incrementAndGet() == 2) real.start(listener.join());
            return method.invoke(real, arguments);
        };
        return (Consensus)
                Proxy.newProxyInstance(Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, delaying);
    }

    private void startOnTheRightDisks() {
        VOTERS.forEach(id -> nodes.mount(id, rightDisk(id)));
        VOTERS.forEach(nodes::start);
    }

    /** All commit barriers before they meet the archive. Only those that are named are still up when it is back. */
    private void goOnUntilTheVerdict(List<String> judged) throws IOException {
        SealDirectory.usual().removeSealsOf(rightDisk("n1"));
        runWithoutAnArchive(VOTERS);
        VOTERS.forEach(nodes::stop);
        Path away = Files.move(root.resolve("archive"), root.resolve("away"));
        VOTERS.forEach(nodes::start);
        awaitConfirmed();
        VOTERS.stream().filter(id -> !judged.contains(id)).forEach(nodes::stop);
        Files.move(away, root.resolve("archive"));
        await(() -> judged.stream().allMatch(this::hasTheVerdict));
    }

    private void awaitConfirmed() {
        await(() -> VOTERS.stream()
                .allMatch(id -> "confirmed".equals(nodes.status(id).details().get("standing"))));
    }

    private void sellAndRollBack(Later later) throws IOException {
        takeSnapshots(later);
        sell();
        rollBack(later);
    }

    private void takeSnapshots(Later later) throws IOException {
        nodes.found();
        VOTERS.forEach(nodes::stop);
        for (String id : VOTERS) snapshots.put(id, nodes.copyDisk(id));
        if (later == Later.RIGHT_DISKS) skipTerms();
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream().allMatch(id -> nodes.status(id).ready()));
    }

    private void sell() {
        for (int seat = 1; seat <= SALES; seat++) nodes.sellThrough("n1", "seat:A" + seat);
        VOTERS.forEach(this::awaitEverySale);
        if (!archiving.isEmpty()) awaitArchived(SALES);
    }

    private void awaitArchived(int position) {
        await(() -> nodes.status(nodes.leader()).details().get("archive") instanceof Map<?, ?> archive
                && String.valueOf(archive.get("position")).equals(String.valueOf(position)));
    }

    /** The leader stops last. If it handed over, the archive could take the election's entry, which its own right disk would lack. */
    private void rollBack(Later later) {
        String leader = nodes.leader();
        VOTERS.reversed().stream().filter(id -> !id.equals(leader)).forEach(nodes::stop);
        nodes.stop(leader);
        for (String id : VOTERS) {
            rightDisks.put(id, nodes.disk(id));
            nodes.mount(id, Objects.requireNonNull(snapshots.get(id)));
        }
        WRONG.forEach(id -> SealDirectory.usual().removeSealsOf(rightDisk(id)));
        if (later == Later.WRONG_DISKS) skipTerms();
    }

    /** As elections that nobody wins do. */
    private void skipTerms() {
        for (String id : VOTERS) {
            DataFolder folder = DataFolder.inspect(nodes.disk(id), "test", id);
            folder.saveVote(folder.bootVote().castFor("", folder.bootVote().term() + 100));
        }
    }

    /** With an archive, disks that have gone back would elect nobody. */
    private void runWithoutAnArchive(List<String> voters) {
        List<String> before = voters.stream().filter(archiving::remove).toList();
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream().allMatch(id -> nodes.status(id).ready()));
        archiving.addAll(before);
    }

    /** The three snapshots elect a leader in the same history, and then n1's machine is given up. */
    private void goOnWithoutN1(int appends) {
        elsewhere.add("n1");
        runWithoutAnArchive(List.of("n1"));
        nodes.stop("n1");
        elsewhere.clear();
        await(() -> WRONG.contains(String.valueOf(nodes.status("n2").leader())));
        for (int seat = 1; seat <= appends; seat++) nodes.sellThrough("n2", "seat:B" + seat);
    }

    /** As if it had died within a second of the sales. */
    private void setCheckpointBack(String id) throws IOException {
        Files.move(rightDisk(id).resolve("index"), root.resolve("index-that-was-not-flushed"));
        Checkpoint early = DataFolder.inspect(nodes.disk(id), "test", id).lastCheckpoint();
        saveCheckpoint(rightDisk(id), id, early);
    }

    private static void saveCheckpoint(Path disk, String id, Checkpoint checkpoint) {
        DataFolder folder = DataFolder.inspect(disk, "test", id);
        folder.saveCheckpoint(checkpoint);
        folder.saveCheckpoint(checkpoint);
    }

    /** n1 is down. */
    private void acceptTheLossOfN3() {
        long head = nodes.status(nodes.leader()).head().value();
        await(() -> nodes.status("n2").head().value() == head);
        WRONG.forEach(nodes::stop);
        nodes.mount("n3", root.resolve("empty"));
        WRONG.forEach(nodes::start);
        acceptTheLoss(WRONG);
    }

    private void acceptTheLoss(List<String> voters) {
        UUID old = nodes.status("n2").history();
        await(() -> {
            voters.stream()
                    .filter(id -> Objects.equals(nodes.status(id).history(), old))
                    .forEach(id -> vouch(id, true));
            return voters.stream().map(nodes::status).allMatch(NodeStatus::ready);
        });
        assertThat(nodes.status("n2").history()).isNotEqualTo(old);
    }

    /** It is refused while the node has a leader, or no history. */
    private void vouch(String id, boolean acceptLoss) {
        nodes.node(id)
                .administration()
                .vouch(Vouch.of(acceptLoss, false, false))
                .exceptionally(_ -> null)
                .join();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }

    private boolean givesWayOnItsRightDisk(String id) {
        nodes.mount(id, rightDisk(id));
        nodes.start(id);
        await(() -> nodes.status(id).ready() || saysThatItKeepsItsLog(id));
        return !saysThatItKeepsItsLog(id);
    }

    private boolean saysThatItKeepsItsLog(String id) {
        return String.valueOf(nodes.status(id).waitingFor()).contains("which a majority of the voters lacks");
    }

    private boolean raisesTheAlarm(String id) {
        return String.valueOf(nodes.status(id).details().get("warnings")).contains("kestrel salvage " + rightDisk(id));
    }

    private CutName assertACopyHoldsEverySale(CutName.State state) throws IOException {
        Path folder = CutName.folderIn(rightDisk("n1"));
        List<CutName> copies = new ArrayList<>();
        for (CutName copy : CutName.allIn(folder)) {
            // If both sides began with one term, n1 may take the other's sale before healing cuts its log once more.
            boolean isOfTheOtherSide = copy.state() == CutName.State.KEPT
                    && seatsIn(copy.in(folder)).equals(List.of("seat:B1"));
            if (!isOfTheOtherSide) copies.add(copy);
        }
        assertThat(copies).extracting(CutName::state).containsExactly(state);
        assertThat(seatsIn(copies.getFirst().in(folder))).containsExactly("seat:A1", "seat:A2", "seat:A3", "seat:A4");
        return copies.getFirst();
    }

    private static List<String> seatsIn(Path copy) throws IOException {
        List<String> seats = new ArrayList<>();
        assertThat(CutFile.read(
                        copy,
                        batch -> seats.addAll(
                                batch.event(batch.firstPosition()).event().tags())))
                .isEmpty();
        return seats;
    }

    private boolean hasTheVerdict(String id) {
        NodeStatus status = nodes.status(id);
        return String.valueOf(status.waitingFor()).contains("its archive shows that this cluster has lost")
                && "lost_data".equals(status.details().get("standing"));
    }

    private boolean hasGivenWay(String id) {
        return nodes.status(id).details().toString().contains("suffixesSetAside=1");
    }

    private void awaitEverySale(String id) {
        await(() -> nodes.status(id).ready() && nodes.status(id).head().value() == SALES);
    }

    private void assertHoldsEverySale(String id) {
        nodes.stop(id);
        try (var log = SegmentLog.open(nodes.disk(id).resolve("log"), LogOptions.tiny())) {
            assertThat(log.event(SALES).event().tags()).containsExactly("seat:A" + SALES);
        }
    }

    private Path rightDisk(String id) {
        return Objects.requireNonNull(rightDisks.get(id));
    }
}
