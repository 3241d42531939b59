package io.kestrel.consensus.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@SuppressWarnings("NullAway.Init")
class SealerTest {
    private final Identity identity =
            new Identity("test", "n1", Identity.Stage.FOUNDER, UUID.randomUUID(), Map.of(), false);

    private final List<Vote> recalled = new ArrayList<>();

    @TempDir
    Path folder;

    private SegmentLog log;
    private Sealer sealer;

    @BeforeEach
    void confirmAProcessAtEntryOne() {
        log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny());
        sealer = new Sealer(SealDirectory.usual(), folder);
        assertThat(restart(Vote.NONE)).isNull();
        append(1);
        sealer.onConfirmed();
    }

    @AfterEach
    void close() {
        sealer.close();
        log.close();
        SealDirectory.usual().removeSealsOf(folder);
    }

    @Test
    void itsPointMovesOnlyOnceAProcessIsConfirmed() {
        assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(1, 1));
        append(2);
        assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(1, 1));

        sealer.onConfirmed();
        assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(2, 1));
    }

    @Test
    void whatASealedProcessPromisesBeforeItIsConfirmedIsSealedToo() {
        restart(Vote.NONE);
        append(2);
        log.truncateAfter(1);

        assertThat(restart(Vote.NONE)).isNull();
        assertThat(sealer.forgotten()).contains("entry 2");
    }

    @Test
    void whatItProvesForgottenIsStoredBeforeItGoes() {
        sealer.onVoteStored(new Vote(3, "n2"));
        append(2);
        sealer.onCommitted(new LogPoint(2, 1), null);
        append(3);
        log.truncateAfter(1);
        sealer.close();
        sealer = new Sealer(SealDirectory.usual(), folder);

        assertThatThrownBy(() -> sealer.start(identity, Vote.NONE, log, _ -> {
                    throw new UncheckedIOException(new IOException("the disk is full"));
                }))
                .isInstanceOf(UncheckedIOException.class);

        assertThat(restart(Vote.NONE)).isNull();
        assertThat(recalled).containsExactly(new Vote(3, "n1", new LogPoint(2, 1)).havingForgotten(new LogPoint(3, 1)));
        assertThat(SealDirectory.usual().sealsOf(folder)).isEmpty();
    }

    @Test
    void aCommitThatNeverReachedThisDiskBecomesItsFloorAndTheSealStillCounts() {
        sealer.onCommitted(new LogPoint(2, 1), null);

        assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(1, 1));

        assertThat(recalled).containsExactly(Vote.NONE.withFloor(new LogPoint(2, 1)));
        assertThat(restart(recalled.getFirst())).isEqualTo(new LogPoint(1, 1));
    }

    @Test
    void anOldDiskGetsBackTheTermOfWhatItStoredWithoutHavingVoted() {
        append(2);
        log.truncateAfter(1);

        restart(Vote.NONE);

        assertThat(recalled).containsExactly(new Vote(1, "n1", LogPoint.START).havingForgotten(new LogPoint(2, 1)));
    }

    @Test
    void fieldsThatALaterReleaseHasAddedAreSkipped() throws IOException {
        sealer.close();
        Path file = SealDirectory.usual().sealsOf(folder).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        // The old checksum serves as the new field.
        var checksum = new CRC32C();
        checksum.update(bytes);
        Files.write(file, new Encoder().number(checksum.getValue()).toBytes(), StandardOpenOption.APPEND);

        assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(1, 1));
    }

    @Test
    void aForgottenFloorIsNoticed() {
        sealer.onVoteStored(new Vote(0, "", new LogPoint(5, 1)));

        assertThat(restart(Vote.NONE)).isNull();
    }

    /** A write that the disk held up can end after its node has begun to stop, and would still be acknowledged. */
    @Test
    void nothingCanBePromisedOnceItIsClosed() {
        sealer.close();

        assertThatThrownBy(() -> append(2)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> sealer.onVoteStored(new Vote(2, "n2"))).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> sealer.start(identity, Vote.NONE, log, recalled::add))
                .isInstanceOf(UncheckedIOException.class);
    }

    /** Otherwise a snapshot from before an accepted loss would count at once, in the history that was given up. */
    @Test
    void aStartInANewHistoryRemovesTheSealOfTheOld() {
        sealer.close();
        sealer = new Sealer(SealDirectory.usual(), folder);
        sealer.start(
                new Identity("test", "n1", Identity.Stage.FOUNDER, UUID.randomUUID(), Map.of(), false),
                Vote.NONE,
                log,
                recalled::add);

        assertThat(restart(Vote.NONE)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterHistoryInAnotherFolderSaysNothingOfThisOne(boolean restored, @TempDir Path other) throws IOException {
        Fork fork = restored
                ? Fork.restoring(identity.history(), log.head(), true)
                : Fork.ofAnEarlierRelease(identity.history(), new LogPoint(1, 1), log.head());
        var next = Lineage.of(UUID.randomUUID(), fork, null, Set.of());
        Files.createDirectory(other.resolve("log"));
        try (var later = new Sealer(SealDirectory.usual(), other)) {
            later.onLineage(next);
            later.start(
                    new Identity("test", "n1", Identity.Stage.FOUNDER, next.history(), Map.of(), false),
                    Vote.NONE,
                    log,
                    recalled::add);
            later.onConfirmed();

            assertThat(restart(Vote.NONE)).isEqualTo(new LogPoint(1, 1));
        } finally {
            SealDirectory.usual().removeSealsOf(other);
        }
    }

    /** As a copy that was made within one tick of the file system's clock does. */
    @Test
    void aFolderThatWasLastChangedAsItWasMadeIsStillTheSameAfterItsNextChange() throws IOException {
        Files.setLastModifiedTime(
                folder, Files.readAttributes(folder, BasicFileAttributes.class).creationTime());
        String before = SealDirectory.whereabouts(folder);

        Files.setLastModifiedTime(folder, FileTime.fromMillis(0));

        assertThat(SealDirectory.whereabouts(folder)).isEqualTo(before);
    }

    @Test
    void anotherNodesStartRemovesItOnlyIfItsFolderIsGoneAndItIsAMonthOld(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        SealDirectory seals = SealDirectory.usual();
        Path seal = seals.sealsOf(folder).getFirst();
        Files.move(folder, elsewhere.resolve("away"));

        seals.prepare();
        assertThat(seal).exists();

        Files.setLastModifiedTime(seal, FileTime.from(Instant.now().minus(Duration.ofDays(31))));
        seals.prepare();
        assertThat(seal).doesNotExist();
    }

    @Test
    void itSaysSoWhenSomethingElseHasRemovedIt() {
        assertThat(sealer.state()).startsWith("kept");

        SealDirectory.usual().removeSealsOf(folder);

        assertThat(sealer.state()).startsWith("removed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rwxrwx---", "rwx---rwx"})
    void aSealThatOthersCouldHaveWrittenCountsForNothing(String permissions) throws IOException {
        Path open = Files.createTempDirectory(SealDirectory.usual().path(), "open");
        Path seal = SealDirectory.usual().sealsOf(folder).getFirst();
        sealer.close();
        Files.move(seal, open.resolve(seal.getFileName()));
        Files.setPosixFilePermissions(open, PosixFilePermissions.fromString(permissions));
        sealer = new Sealer(new SealDirectory(open), folder);

        assertThat(sealer.start(identity, Vote.NONE, log, recalled::add)).isNull();
        sealer.onConfirmed();

        assertThat(sealer.state()).contains("another user can write");
        assertThat(open).isEmptyDirectory();
        Files.delete(open);
    }

    /** Once that folder was sound again, the note would bless a disk from before this process made its promises. */
    @Test
    void aConsentEndsEvenIfNoSealCanBeKeptInTheNewHistory() throws IOException {
        var memory = new SealDirectory(
                Files.createTempDirectory(SealDirectory.usual().path(), "open"));
        var consent = new Consent(memory, folder, identity.node());
        var next = new Lineage(identity.history(), UUID.randomUUID(), new LogPoint(1, 1), Set.of(7L));
        consent.give(next.parent(), 7);
        assertThat(consent.wasGivenTo(next)).isTrue();
        Files.setPosixFilePermissions(memory.path(), PosixFilePermissions.fromString("rwxrwx---"));
        sealer.close();
        sealer = new Sealer(memory, folder);

        assertThat(sealer.start(identity, Vote.NONE, log, recalled::add)).isNull();

        Files.setPosixFilePermissions(memory.path(), PosixFilePermissions.fromString("rwx------"));
        assertThat(consent.wasGivenTo(next)).isFalse();
        Files.delete(memory.path());
    }

    /** As under a mount that is later taken away. An empty folder looks as it would after a reboot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orIfTheSealsFolderIsHiddenJustThen(boolean byAnEmptyFolder) throws IOException {
        SealDirectory memory = newSealDirectory();
        var consent = new Consent(memory, folder, identity.node());
        var next = new Lineage(identity.history(), UUID.randomUUID(), new LogPoint(1, 1), Set.of(7L));
        consent.give(next.parent(), 7);
        assertThat(consent.wasGivenTo(next)).isTrue();

        startWhileHidden(memory, byAnEmptyFolder, identity);

        assertThat(consent.wasGivenTo(next)).isFalse();
        Disk.deleteTree(Objects.requireNonNull(memory.path().getParent()));
    }

    /** This process did not write the note, and is trusted only because it has read it. */
    @Test
    void alsoOneThatAnEarlierProcessGave() throws IOException {
        SealDirectory memory = newSealDirectory();
        var consent = new Consent(memory, folder, identity.node());
        var next = new Lineage(identity.history(), UUID.randomUUID(), new LogPoint(1, 1), Set.of(7L));
        consent.give(next.parent(), 7);
        Path note = memory.consentOf(next.parent(), identity.node());
        byte[] given = Files.readAllBytes(note);
        Files.delete(note);
        Files.write(note, given);
        assertThat(consent.wasGivenTo(next)).isTrue();

        startWhileHidden(memory, true, identity);

        assertThat(consent.wasGivenTo(next)).isFalse();
        Disk.deleteTree(Objects.requireNonNull(memory.path().getParent()));
    }

    /** The seal of the old history ends in the same way, but not if the step is called off. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andSoDoesTheSealOfTheHistoryThatItLeaves(boolean enters) throws IOException {
        SealDirectory memory = newSealDirectory();
        sealer.close();
        sealer = new Sealer(memory, folder);
        sealer.start(identity, Vote.NONE, log, recalled::add);
        sealer.onConfirmed();
        sealer.onLeaving(identity.history());

        startWhileHidden(
                memory,
                true,
                enters
                        ? new Identity("test", "n1", Identity.Stage.FOUNDER, UUID.randomUUID(), Map.of(), false)
                        : identity);

        sealer = new Sealer(memory, folder);
        assertThat(sealer.start(identity, Vote.NONE, log, recalled::add)).isEqualTo(enters ? null : new LogPoint(1, 1));
        Disk.deleteTree(Objects.requireNonNull(memory.path().getParent()));
    }

    private static SealDirectory newSealDirectory() throws IOException {
        return new SealDirectory(Files.createTempDirectory(SealDirectory.usual().path(), "hidden")
                .resolve("seals"));
    }

    private void startWhileHidden(SealDirectory memory, boolean byAnEmptyFolder, Identity as) throws IOException {
        Path hidden = Files.move(memory.path(), memory.path().resolveSibling("hidden"));
        if (!byAnEmptyFolder) Files.createFile(memory.path());
        sealer.close();
        sealer = new Sealer(memory, folder);
        assertThat(sealer.start(as, Vote.NONE, log, recalled::add)).isNull();
        sealer.close();
        Files.delete(memory.path());
        Files.move(hidden, memory.path());
    }

    private @Nullable LogPoint restart(Vote onDisk) {
        sealer.close();
        sealer = new Sealer(SealDirectory.usual(), folder);
        return sealer.start(identity, onDisk, log, recalled::add);
    }

    private void append(long index) {
        log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.NO_OP, new byte[1])));
        sealer.onLogEndsAt(new LogPoint(index, 1));
    }

    /** A seal of an earlier release does not say from which history its own came. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSealWithoutAncestorsProvesThisDiskOldOnlyIfItKnowsOfMore(boolean knowsOfMore) throws IOException {
        sealer.close();
        try (var other = new Sealer(SealDirectory.usual(), folder)) {
            other.start(inHistory(UUID.randomUUID()), Vote.NONE, log, recalled::add);
            other.onConfirmed();
            if (knowsOfMore) other.onLogEndsAt(new LogPoint(2, 2));
        }
        EarlierSeals.rewrite(folder);

        restart(Vote.NONE);

        assertThat(sealer.forgotten() != null).isEqualTo(knowsOfMore);
    }

    @Test
    void norIfItsFolderWasMadeAfterThisOne(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        Path aside = Files.move(folder, elsewhere.resolve("aside"));
        makeAfter(aside.resolve("log"), folder);
        try (var other = new Sealer(SealDirectory.usual(), folder)) {
            other.start(inHistory(UUID.randomUUID()), Vote.NONE, log, recalled::add);
            other.onConfirmed();
            other.onLogEndsAt(new LogPoint(2, 2));
        }
        EarlierSeals.rewrite(folder);
        Disk.deleteTree(folder);
        Files.move(aside, folder);

        restart(Vote.NONE);

        assertClearedByItsAge();
    }

    @Test
    void aSnapshotFromBeforeAVouchIsProvedOldAtAnotherPath(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        sellAfterAVouchIn(folder);
        Path snapshot = elsewhere.resolve("snapshot");
        Files.createDirectories(snapshot.resolve("log"));

        try (var old = new Sealer(SealDirectory.usual(), snapshot)) {
            old.start(identity, Vote.NONE, log, recalled::add);

            assertThat(old.forgotten()).contains("from before history");
            assertThat(recalled.getLast().floor()).isEqualTo(new LogPoint(2, 2));
        }
        assertThat(SealDirectory.usual().sealsOf(folder)).hasSize(1);
    }

    /** Its clients may have followed it there, whatever address it had. */
    @ParameterizedTest
    @ValueSource(strings = {"n1:7000", "n1:6000"})
    void soIsTheOriginalAfterAVouchOnACopy(String address, @TempDir Path elsewhere) throws IOException {
        sealer.close();
        Path copy = elsewhere.resolve("copy");
        makeAfter(folder.resolve("log"), copy);
        sellAfterAVouchIn(copy);

        try (var back = new Sealer(SealDirectory.usual(), folder)) {
            back.onAddress(address);
            back.start(identity, Vote.NONE, log, recalled::add);

            assertThat(back.forgotten()).contains("from before history");
            assertThat(recalled.getLast().floor()).isEqualTo(new LogPoint(2, 2));
        } finally {
            SealDirectory.usual().removeSealsOf(copy);
        }
    }

    @Test
    void alsoIfTheOriginalHasNoSealLeft(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        SealDirectory.usual().removeSealsOf(folder);
        Path copy = elsewhere.resolve("copy");
        makeAfter(folder.resolve("log"), copy);
        sellAfterAVouchIn(copy);

        restart(Vote.NONE);
        SealDirectory.usual().removeSealsOf(copy);

        assertThat(sealer.forgotten()).contains("from before history");
    }

    @Test
    void orIfACloneHasSpentItsSeal(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        SealDirectory.usual().removeSealsOf(folder);
        Path original = elsewhere.resolve("original");
        makeAfter(folder, original);
        try (var first = new Sealer(SealDirectory.usual(), original)) {
            first.start(identity, Vote.NONE, log, recalled::add);
            first.onConfirmed();
        }
        restart(Vote.NONE);
        sellAfterAVouchIn(folder);

        try (var again = new Sealer(SealDirectory.usual(), original)) {
            again.start(identity, Vote.NONE, log, recalled::add);

            assertThat(again.forgotten()).contains("from before history");
        } finally {
            SealDirectory.usual().removeSealsOf(original);
        }
    }

    @Test
    void aDrillWithASealFolderOfItsOwnLeavesTheOriginalAlone(@TempDir Path elsewhere) throws IOException {
        sealer.close();
        Path copy = elsewhere.resolve("copy");
        makeAfter(folder.resolve("log"), copy);
        var drills = new SealDirectory(SealDirectory.usual().path().resolve("drill-" + UUID.randomUUID()));
        try {
            sellAfterAVouchIn(copy, drills);
            assertThat(drills.sealsOf(copy)).hasSize(1);

            restart(Vote.NONE);

            assertThat(sealer.forgotten()).isNull();
        } finally {
            Disk.deleteTree(drills.path());
        }
    }

    /** In a longer absence a restore may have replaced the cluster, and only the archive would know. */
    @Test
    void aComparisonWithTheArchiveOutlastsOnlyAQuickRestart() throws IOException {
        sealer.onCompared();
        restart(Vote.NONE);
        assertThat(sealer.isCompared()).isTrue();

        Files.setLastModifiedTime(SealDirectory.usual().sealsOf(folder).getFirst(), FileTime.fromMillis(0));

        assertThat(restart(Vote.NONE)).isNotNull();
        assertThat(sealer.isCompared()).isFalse();
    }

    /** Where the file system keeps no time of creation, the seal must be heeded. */
    private void assertClearedByItsAge() throws IOException {
        assertThat(sealer.forgotten() != null)
                .isEqualTo(SealDirectory.whereabouts(folder).endsWith(" "));
    }

    private void sellAfterAVouchIn(Path place) {
        sellAfterAVouchIn(place, SealDirectory.usual());
    }

    private void sellAfterAVouchIn(Path place, SealDirectory seals) {
        var next = new Lineage(UUID.randomUUID(), identity.history(), new LogPoint(1, 1), Set.of());
        try (var later = new Sealer(seals, place)) {
            later.onAddress("n1:7000");
            later.onLineage(next);
            later.start(inHistory(next.history()), Vote.NONE, log, recalled::add);
            later.onConfirmed();
            later.onLogEndsAt(new LogPoint(2, 2));
            later.onCommitted(new LogPoint(2, 2), null);
        }
    }

    /** The file system's clock may not have ticked since. */
    private static void makeAfter(Path older, Path dataFolder) throws IOException {
        do {
            Disk.deleteTree(dataFolder);
            Files.createDirectories(dataFolder.resolve("log"));
        } while (madeAt(dataFolder).compareTo(madeAt(older)) <= 0);
    }

    private static FileTime madeAt(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
    }

    private static Identity inHistory(UUID history) {
        return new Identity("test", "n1", Identity.Stage.FOUNDER, history, Map.of(), false);
    }
}
