package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk goes back to a snapshot, and only the archive knows what came after it. */
class BehindTheArchiveTest extends ArchiveFixture {
    private static final int SALES = 12;

    @Test
    void aVoterThatHasLostOnlyARuleAndAClosedKeyServesNothingUntilTheLossIsAccepted() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1)));
        LocalNode node = cluster.leader();
        UUID old = node.awaitReady().history();
        takeSnapshots();
        client().admin().setRule(Rule.onPrefix("stop", "seat:", 0, "SeatSold"));
        client().abandon("order-1");
        awaitArchived();
        rollBack();
        List<Path> archived = filesIn(archiveFolder(), "");

        cluster.startAll();
        node.await("the verdict", status -> {
            assertThat(status.ready()).as("ready at any time").isFalse();
            return namesTheLoss(status);
        });
        node.await("its withdrawal", BehindTheArchiveTest::hasWithdrawn);
        assertThat(at(node).tryOnce(sale("A1", "bo").withKey("order-1"))).matches(answer -> !Direct.isFinal(answer));

        node.kill();
        Path away = Files.move(archiveFolder(), dir.resolve("away"));
        node.start();
        node.await("the verdict to be remembered", BehindTheArchiveTest::hasWithdrawn);
        Files.move(away, dir.resolve("archive"));

        kestrel("member", "vouch", node.id(), "--accept-loss").succeeded();
        assertThat(node.awaitReady().history()).isNotEqualTo(old);
        assertThat(noteOf(node)).as("a note that could only rot").doesNotExist();
        committed(client().append(sale("A1", "bo")));
        awaitWarning(node, "is a backup of history " + old);
        assertThat(filesIn(archiveFolder(), "")).containsExactlyInAnyOrderElementsOf(archived);
    }

    @Test
    void theOnlyVoterThatReachesTheArchiveStopsAClusterThatHasGoneOn() {
        LocalNode witness = goOnWithoutTheOnlyVoterThatReachesTheArchive();
        witness.start();

        for (LocalNode node : cluster.nodes()) {
            node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
            assertThat(at(node).tryOnce(sale("A1", "bo"))).matches(answer -> !Direct.isFinal(answer));
        }
        assertThat(restore(archiveFolder().toString(), "restored", "--nodes", "1")
                        .get("head")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void alsoIfItsNoteIsDamaged() throws IOException {
        LocalNode witness = goOnWithoutTheOnlyVoterThatReachesTheArchive();
        Files.writeString(noteOf(witness), "rotten");
        witness.start();

        for (LocalNode node : cluster.allBut(witness)) node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
        assertThat(noteOf(witness)).exists();
    }

    @Test
    void aDamagedNoteHealsOnceAnArchiveThatWasAwayIsBack() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(3)));
        committed(client().append(sale("A1", "ada")));
        awaitArchived();
        cluster.stopAll();
        LocalNode node = cluster.node("n3");
        Files.writeString(noteOf(node), "rotten");
        Path away = Files.move(archiveFolder(), dir.resolve("away"));
        Path mountPoint = Files.createDirectory(dir.resolve("archive"));
        node.start();
        node.await("its refusal", status -> String.valueOf(status.waitingFor()).contains("behind-archive is damaged"));
        // Nothing shows when it has looked.
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));

        Files.move(away, mountPoint, StandardCopyOption.ATOMIC_MOVE);
        cluster.allBut(node).forEach(LocalNode::start);

        node.awaitReady();
    }

    /** Its disk and all that it hears are those of a healthy voter whose archive is down. */
    @Test
    void aVoterThatCannotReachItsArchiveDoesNotSellTheSeatAgain() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1)));
        LocalNode node = cluster.leader();
        takeSnapshots();
        committed(client().append(sale("A1", "ada")));
        awaitArchived();
        rollBack();
        Path away = Files.move(archiveFolder(), dir.resolve("away"));

        cluster.startAll();

        NodeStatus status = node.await(
                "it to serve or wait",
                seen -> seen.ready() || String.valueOf(seen.waitingFor()).contains("needs an answer from its archive"));
        assertThat(status.ready()).isFalse();
        assertThat(status.waitingFor()).contains("There is no such folder", "kestrel member vouch --all");
        assertThat(at(node).tryOnce(sale("A1", "bo"))).matches(answer -> !Direct.isFinal(answer));
        Files.move(away, dir.resolve("archive"));
        node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
    }

    @Test
    void aPlainVouchIsRefusedAndNothingIsSold() {
        start(archivingTo(archiveFolder().toString(), options(3)));
        UUID history = cluster.leader().awaitReady().history();
        takeSnapshots();
        committed(client().append(sale("A1", "ada")));
        awaitArchived();
        rollBack();
        cluster.startAll();
        for (LocalNode node : cluster.nodes()) node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);

        assertThat(kestrel("member", "vouch", "--all")
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("--accept-loss");

        for (LocalNode node : cluster.nodes()) {
            assertThat(at(node).tryOnce(sale("A1", "bo"))).matches(answer -> !Direct.isFinal(answer));
            assertThat(node.await("its status", _ -> true).history()).isEqualTo(history);
        }
    }

    @Test
    void aDamagedNoteStopsOnlyItsOwnVoter() throws IOException {
        start(3);
        LocalNode node = cluster.node("n3");
        node.stop();
        Files.writeString(noteOf(node), "rotten");
        node.start();
        node.await("its refusal", status -> String.valueOf(status.waitingFor()).contains("behind-archive is damaged"));

        // A proof is shown twice a second.
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        while (System.nanoTime() - endNanos < 0) {
            for (LocalNode other : cluster.allBut(node))
                assertThat(noteOf(other)).doesNotExist();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        committed(client().append(sale("A1", "ada")));

        node.stop();
        Files.delete(noteOf(node));
        node.start();
        node.awaitReady();
    }

    /** The machines do not reboot, so the seals of the wrong disks would be found. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theClusterGoesOnOnceTheRightDisksAreBack(int voters) throws IOException {
        UUID history = sellAndGoBackToSnapshots(voters);
        awaitEveryVerdict();

        cluster.killAll();
        cluster.nodes().forEach(this::putTheRightDiskBack);
        cluster.startAll();

        assertEverySaleIsKept();
        assertThat(cluster.leader().awaitReady().history()).isEqualTo(history);
    }

    @Test
    void twoRightDisksOfThreeAreEnoughAndGoBackOneAtATime() throws IOException {
        UUID history = sellAndGoBackToSnapshots(3);
        awaitEveryVerdict();
        // As if it had heard of its barrier before it held it.
        LocalNode wrong = cluster.node("n3");
        long term = wrong.await("its term", _ -> true).term();
        wrong.stop();
        DataFolder folder = DataFolder.inspect(wrong.dataDir(), cluster.name(), wrong.id());
        folder.saveVote(
                folder.bootVote().withFloor(new LogPoint(folder.lastCheckpoint().index(), term)));
        wrong.start();

        restartOnTheRightDisk(cluster.node("n1"));
        wrong.await("it to give way", status -> setAsideBy(status) == 1);
        restartOnTheRightDisk(cluster.node("n2"));

        // The third counts as having lost data, and these two have no seals.
        cluster.node("n2")
                .await(
                        "its advice",
                        status -> String.valueOf(status.waitingFor()).contains("vouch --all"));
        kestrel("member", "vouch", "--all").succeeded();
        assertEverySaleIsKept();
        assertThat(cluster.leader().awaitReady().ancestors())
                .singleElement()
                .matches(parent -> parent.history().equals(history) && parent.cause() == Ancestor.Cause.VOUCH);
    }

    @Test
    void anAcceptedLossGoesOnFromTheOnlyRightDisk() throws IOException {
        sellAndGoBackToSnapshots(3);
        awaitEveryVerdict();
        LocalNode right = cluster.node("n1");

        restartOnTheRightDisk(right);
        for (LocalNode wrong : cluster.allBut(right))
            wrong.await("it to give way", status -> setAsideBy(status) == 1 && hasWithdrawn(status));
        acceptTheLoss();

        assertEverySaleIsKept();
        assertThat(setAsideBy(right.awaitReady())).isZero();
    }

    /** A voter that starts looks at the archive's very end. One that runs stops at the first segment that differs. */
    @ParameterizedTest(name = "the verdict comes at a start: {0}")
    @ValueSource(booleans = {true, false})
    void anAcceptedLossGoesOnFromARightDiskThatLacksTheArchivesEnd(boolean atAStart) throws IOException {
        int held = SALES - 2;
        Path lagging = dir.resolve("lagging");
        sellAndGoBackToSnapshots(3, sold -> {
            if (sold != held) return;
            LocalNode node = cluster.node("n1");
            node.await("those sales", status -> status.head().value() == held);
            node.stop();
            Folders.copy(node.dataDir(), lagging);
            node.start();
            cluster.awaitReady();
        });
        LocalNode right = cluster.node("n1");
        if (atAStart) restartUntilAVerdictNames(held + 1, cluster.allBut(right));
        else awaitEveryVerdict();
        boolean lacksTheEnd = atAStart || aVerdictNames(held + 1, cluster.allBut(right));
        Folders.delete(rightDiskOf(right));
        Folders.copy(lagging, rightDiskOf(right));

        restartOnTheRightDisk(right);
        if (lacksTheEnd) right.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
        for (LocalNode wrong : cluster.allBut(right))
            wrong.await("it to give way", status -> setAsideBy(status) == 1 && hasWithdrawn(status));
        acceptTheLoss();

        cluster.awaitReady();
        for (LocalNode node : cluster.nodes())
            node.await("what it held", status -> status.head().value() == held);
        assertThat(setAsideBy(right.awaitReady())).isZero();
    }

    @Test
    void aRightDiskThatReturnsAfterTheLossWasAcceptedStopsAndKeepsItsLog() throws IOException {
        sellAndGoBackToSnapshots(3);
        awaitEveryVerdict();
        acceptTheLoss();
        cluster.awaitReady();
        LocalNode right = cluster.node("n1");

        right.kill();
        right.loseSeal();
        putTheRightDiskBack(right);
        right.start();

        assertThat(right.awaitExit()).isNotZero();
        assertThat(right.output()).contains("which an operator gave up", "Keep this folder");
        assertThat(CommandRun.of("verify", "--data", right.dataDir().toString()).out())
                .contains("head " + SALES);
    }

    @Test
    void aWrongDiskWhoseNoteIsDamagedGivesWayToo() throws IOException {
        sellAndGoBackToSnapshots(3);
        awaitEveryVerdict();
        LocalNode wrong = cluster.node("n2");
        wrong.stop();
        Files.writeString(wrong.dataDir().resolve("behind-archive"), "rotten");
        wrong.start();

        restartOnTheRightDisk(cluster.node("n1"));

        wrong.await("it to give way", status -> setAsideBy(status) == 1);
    }

    @Test
    void aLossThatIsAcceptedBeforeTheDisksHaveMetGoesOnFromTheRightOne() throws IOException {
        sellAndGoBackToSnapshots(3);
        awaitEveryVerdict();
        LocalNode right = cluster.node("n1");
        LocalNode wrong = cluster.node("n2");
        cluster.node("n3").kill();
        right.kill();
        acceptTheLossOn(wrong);
        wrong.pause();
        restartOnTheRightDisk(right);
        right.await("it to run", status -> status.details().containsKey("lastIndex"));
        acceptTheLossOn(right);
        // A node listens for a second before its word counts.
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));

        wrong.resume();

        // Giving way restarts the wrong one, which must then be told again.
        await("a new history", () -> {
            if (!right.isReady()) acceptTheLossOn(wrong);
            return right.isReady();
        });
        assertThat(right.awaitReady().head().value()).isEqualTo(SALES);
    }

    @Test
    void neitherSideGivesUpItsSalesByItself() throws IOException {
        sellAndGoBackToSnapshots(3);
        committed(client().append(sale("B1", "bo")));
        for (LocalNode node : cluster.nodes())
            node.await("that sale", status -> status.head().value() == 1);
        awaitEveryVerdict();

        restartOnTheRightDisk(cluster.node("n1"));

        // Logs are compared ten times a second.
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));
        for (LocalNode node : cluster.nodes())
            assertThat(setAsideBy(node.await("its status", _ -> true)))
                    .as(node.id())
                    .isZero();
    }

    /** The wrong disks run without the archive, and so elect a leader and commit barriers of a later term. Returns the history. */
    private UUID sellAndGoBackToSnapshots(int voters) throws IOException {
        return sellAndGoBackToSnapshots(voters, _ -> {});
    }

    private UUID sellAndGoBackToSnapshots(int voters, IntConsumer afterSale) throws IOException {
        start(archivingTo(archiveFolder().toString(), options(voters)));
        takeSnapshots();
        for (int seat = 1; seat <= SALES; seat++) {
            if (seat == SALES) {
                await(
                        "the earlier sales to be archived",
                        () -> archiveAt(cluster.leader(), "position").equals(String.valueOf(SALES - 1)));
                awaitArchived();
                Files.move(archiveFolder(), dir.resolve("away"));
            }
            committed(client().append(sale("A" + seat, "fan" + seat)));
            afterSale.accept(seat);
        }
        for (LocalNode node : cluster.nodes())
            node.await("every sale", status -> status.head().value() == SALES);
        long lastTerm = cluster.leader().awaitReady().term();
        cluster.stopAll();
        cluster.nodes().forEach(node -> Folders.copy(node.dataDir(), rightDiskOf(node)));
        rollBack();
        runWithoutAnArchive();
        // Each polite stop of a leader may have begun another term.
        do {
            cluster.stopAll();
            cluster.startAll();
            cluster.awaitReady();
        } while (cluster.leader().awaitReady().term() <= lastTerm + voters - 1);
        return Objects.requireNonNull(cluster.leader().awaitReady().history());
    }

    /** They then have seals, and go on after a restart although the archive is away. */
    private void runWithoutAnArchive() {
        List<NodeSpec> specs = cluster.nodes().stream().map(LocalNode::spec).toList();
        for (LocalNode node : cluster.nodes()) {
            List<String> words = new ArrayList<>(node.spec().arguments());
            // Each of the archive's three settings has a value.
            words.subList(words.indexOf("--archive"), words.indexOf("--archive") + 6)
                    .clear();
            node.reconfigure(spec -> spec.withArguments(words));
        }
        cluster.startAll();
        cluster.awaitReady();
        for (NodeSpec spec : specs) cluster.node(spec.id()).reconfigure(_ -> spec);
    }

    private void acceptTheLoss() {
        cluster.nodes().forEach(BehindTheArchiveTest::acceptTheLossOn);
    }

    private static void acceptTheLossOn(LocalNode node) {
        CommandRun.of(
                "member",
                "vouch",
                node.id(),
                "--accept-loss",
                "--connect",
                node.spec().grpc());
    }

    private void awaitEveryVerdict() throws IOException {
        Files.move(dir.resolve("away"), dir.resolve("archive"));
        for (LocalNode node : cluster.nodes()) node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
    }

    /** The first look may lose a race with the next, and then the verdict names an earlier position. */
    private void restartUntilAVerdictNames(int position, List<LocalNode> nodes) throws IOException {
        cluster.stopAll();
        Files.move(dir.resolve("away"), dir.resolve("archive"));
        await("a verdict that names position " + position, () -> {
            cluster.stopAll();
            for (LocalNode node : cluster.nodes()) Folders.delete(noteOf(node));
            cluster.startAll();
            for (LocalNode node : cluster.nodes()) node.await("the verdict", BehindTheArchiveTest::hasWithdrawn);
            return aVerdictNames(position, nodes);
        });
    }

    private static boolean aVerdictNames(int position, List<LocalNode> nodes) {
        return nodes.stream()
                .map(node -> node.await("the verdict", BehindTheArchiveTest::hasWithdrawn))
                .anyMatch(verdict -> String.valueOf(verdict.waitingFor()).contains("position " + position));
    }

    private void restartOnTheRightDisk(LocalNode node) {
        node.kill();
        node.loseSeal();
        putTheRightDiskBack(node);
        node.start();
        node.await("its history", status -> status.history() != null);
    }

    private void putTheRightDiskBack(LocalNode node) {
        Folders.delete(node.dataDir());
        Folders.copy(rightDiskOf(node), node.dataDir());
    }

    private void assertEverySaleIsKept() {
        cluster.awaitReady();
        for (LocalNode node : cluster.nodes())
            node.await("every sale", status -> status.head().value() == SALES);
    }

    private static long setAsideBy(NodeStatus status) {
        return status.details().get("healing") instanceof Map<?, ?> healing
                        && healing.get("suffixesSetAside") instanceof Number count
                ? count.longValue()
                : -1;
    }

    private Path rightDiskOf(LocalNode node) {
        return dir.resolve("right-disk-of-" + node.id());
    }

    /** Returns that voter, which is down. */
    private LocalNode goOnWithoutTheOnlyVoterThatReachesTheArchive() {
        start(3);
        LocalNode witness = cluster.node("n3");
        NodeSpec plain = witness.spec();
        witness.reconfigure(
                spec -> spec.plusArguments("--archive", archiveFolder().toString(), "--archive-interval-ms", "200"));
        takeSnapshots();
        committed(client().append(sale("A1", "ada")));
        await("the sale to be archived", () -> archiveAt(witness, "position").equals("1"));
        rollBack();

        NodeSpec archiving = witness.spec();
        witness.reconfigure(_ -> plain);
        cluster.startAll();
        cluster.awaitReady();
        witness.stop();
        witness.reconfigure(_ -> archiving);
        fill(2_000);
        return witness;
    }

    private static Path noteOf(LocalNode node) {
        return node.dataDir().resolve("behind-archive");
    }

    private static boolean namesTheLoss(NodeStatus status) {
        return String.valueOf(status.waitingFor()).contains("its archive shows that this cluster has lost");
    }

    private static boolean hasWithdrawn(NodeStatus status) {
        return namesTheLoss(status)
                && !status.ready()
                && "lost_data".equals(status.details().get("standing"));
    }

    private void takeSnapshots() {
        cluster.stopAll();
        cluster.nodes().forEach(node -> Folders.copy(node.dataDir(), snapshotOf(node)));
        cluster.startAll();
        cluster.awaitReady();
    }

    private void rollBack() {
        cluster.killAllAndLoseSeals();
        for (LocalNode node : cluster.nodes()) {
            node.wipe();
            Folders.copy(snapshotOf(node), node.dataDir());
        }
    }

    private Path snapshotOf(LocalNode node) {
        return dir.resolve("snapshot-of-" + node.id());
    }
}
