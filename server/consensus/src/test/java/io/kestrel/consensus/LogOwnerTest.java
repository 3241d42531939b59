package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log may be on a volume of its own, and that may be the wrong one. */
class LogOwnerTest {
    @TempDir
    Path directory;

    @Test
    void aLogOfAnotherHistoryIsRefusedUntouched() throws IOException {
        TestNode foreign = stoppedAfterASale("foreign");
        TestNode own = stoppedAfterASale("own");
        mount(foreign, own);
        Map<String, String> before = contentsOf(own.directory);

        assertThatThrownBy(own::start).hasMessageContainingAll("log belongs to", "Nothing was changed");

        assertThat(contentsOf(own.directory)).isEqualTo(before);
    }

    @Test
    void soIsAnotherVotersOfTheSameHistory() {
        try (var cluster = TestCluster.founded(directory, 2)) {
            cluster.nodes.forEach(TestNode::kill);
            mount(cluster.nodes.getLast(), cluster.nodes.getFirst());

            assertThatThrownBy(cluster.nodes.getFirst()::start).hasMessageContaining("log belongs to node n2");
        }
    }

    @Test
    void oneThatNamesNoOwnerIsRefusedIfItsTermsAreNotThoseOfTheCheckpoint() throws IOException {
        TestNode own = stoppedAfterASale("own");
        TestCluster.delete(own.directory.resolve("log"));
        try (SegmentLog log = SegmentLog.open(own.directory.resolve("log"), LogOptions.tiny())) {
            log.append(List.of(new LogEntry(1, 99, LogEntry.Kind.NO_OP, new byte[0])));
        }

        assertThatThrownBy(own::start).hasMessageContaining("names no owner");
    }

    @Test
    void orIfItsTermsFitButItLacksTheBarriersThatTheCheckpointNames() throws IOException {
        TestNode own = stoppedAfterASale("own");
        mountOwnerlessLogThatFits(own);
        Map<String, String> before = contentsOf(own.directory);

        assertThatThrownBy(own::start).hasMessageContaining("names no owner");

        assertThat(contentsOf(own.directory)).isEqualTo(before);
    }

    /** A seal names only an index and a term, which a foreign log can have too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyOtherWaitsUntilAnOperatorAdoptsItOnce(boolean keepsSeal) throws IOException {
        try (var cluster = TestCluster.sealed(directory, 1)) {
            cluster.keepsSeals = keepsSeal;
            TestNode only = cluster.leader();
            cluster.commit("a");
            cluster.assertAllHold("a");
            only.stop();
            TestCluster.asIfNeverOwned(only);

            only.start();

            cluster.await("it to say so", () -> only.waitingFor().contains("kestrel member adopt " + only.directory));
            cluster.assertNobodyIsConfirmed(List.of(only));
            assertThat(only.directory.resolve("log/owner")).doesNotExist();
            assertThat(AdoptionRequest.file(only.directory)).isTrue();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a");
            assertThat(AdoptionRequest.file(only.directory)).isFalse();

            only.stop();
            TestCluster.asIfNeverOwned(only);
            only.start();
            cluster.assertNobodyIsConfirmed(List.of(only));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void aDamagedFileNeedsNoOperatorEvenAfterAPowerCut(int voters, boolean isGone) throws IOException {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode damaged = cluster.nodes.getFirst();
            long sale = damaged.consensus().durableIndex();
            cluster.await(
                    "a checkpoint",
                    () -> DataFolder.inspect(damaged.directory, "test", damaged.id)
                                    .lastCheckpoint()
                                    .index()
                            >= sale);
            cluster.nodes.forEach(TestNode::kill);
            if (isGone) Files.delete(damaged.directory.resolve("log/owner"));
            else TestCluster.flipByte(damaged.directory.resolve("log/owner"), 20);

            cluster.nodes.forEach(TestNode::start);

            cluster.commit("b");
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void butDamageDoesNotMakeAForeignLogItsOwn() throws IOException {
        TestNode own = stoppedAfterASale("own");
        mountOwnerlessLogThatFits(own);
        Files.writeString(own.directory.resolve("log/owner"), "not what was written");

        assertThatThrownBy(own::start).hasMessageContaining("names no owner");
    }

    @Test
    void anOperatorsWordDoesNotOutweighTheCheckpoint() throws IOException {
        TestNode own = stoppedAfterASale("own");
        mountOwnerlessLogThatFits(own);

        AdoptionRequest.file(own.directory);

        assertThatThrownBy(own::start).hasMessageContaining("names no owner");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void noSealAdoptsAFolderOfAnEarlierReleaseButAnOperatorDoesForGood() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 1)) {
            TestNode only = cluster.leader();
            only.stop();
            TestCluster.asAnEarlierReleaseLeftIt(only);

            assertAwaitsAdoption(cluster, only.start());
            AdoptionRequest.file(only.directory);
            cluster.commitAmong(List.of(only), "a");
            only.stop();
            only.loseSeal();

            cluster.commitAmong(List.of(only.start()), "b");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOperatorsWordHoldsNeitherAfterAnotherRunNorInACopy(boolean isCopied) throws IOException {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode only = cluster.leader();
            only.stop();
            TestCluster.asAnEarlierReleaseLeftIt(only);
            AdoptionRequest.file(only.directory);
            Path log = only.directory.resolve("log");
            Path copy = directory.resolve("copy");
            TestCluster.copy(log, copy);

            if (isCopied) {
                TestCluster.delete(log);
                Files.move(copy, log);
            } else {
                cluster.commitAmong(List.of(only.start()), "a");
                only.stop();
                TestCluster.asAnEarlierReleaseLeftIt(only);
                // An earlier release leaves the request where it is.
                try (var requests = Files.newDirectoryStream(copy, "adopt-*")) {
                    for (Path request : requests) Files.copy(request, log.resolve(request.getFileName()));
                }
            }

            assertAwaitsAdoption(cluster, only.start());
        }
    }

    private static void assertAwaitsAdoption(TestCluster cluster, TestNode node) {
        cluster.await("it to say so", () -> node.waitingFor().contains("kestrel member adopt " + node.directory));
        cluster.assertNobodyIsConfirmed(List.of(node));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatNobodyClaimsIsSetAsideBeforeItsNodeJoins(boolean hadAnOwner) throws IOException {
        TestNode foreign = stoppedAfterASale("foreign");
        if (hadAnOwner) Files.delete(foreign.directory.resolve("log/owner"));
        else TestCluster.asIfNeverOwned(foreign);
        try (var cluster = TestCluster.founded(directory.resolve("own"), 3)) {
            cluster.commit("sold");
            TestNode emptied = cluster.others(cluster.leader()).getFirst();
            emptied.wipe();
            Files.createDirectories(emptied.directory);
            TestCluster.copy(foreign.directory.resolve("log"), emptied.directory.resolve("log"));

            emptied.start();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("sold");
            assertThat(emptied.directory.resolve("log/damaged")).isNotEmptyDirectory();
        }
    }

    private TestNode stoppedAfterASale(String name) {
        try (var cluster = TestCluster.founded(directory.resolve(name), 1)) {
            cluster.commit(name);
            cluster.assertAllHold(name);
            return cluster.leader();
        }
    }

    /** With the terms of the node's own log, and none of its entries. */
    private static void mountOwnerlessLogThatFits(TestNode node) {
        Path place = node.directory.resolve("log");
        List<LogEntry> others;
        try (SegmentLog log = SegmentLog.open(place, LogOptions.tiny())) {
            others = LongStream.rangeClosed(1, log.lastIndex())
                    .mapToObj(index -> new LogEntry(index, log.termAt(index), LogEntry.Kind.NO_OP, new byte[0]))
                    .toList();
        }
        TestCluster.delete(place);
        try (SegmentLog log = SegmentLog.open(place, LogOptions.tiny())) {
            log.append(others);
        }
        SegmentLog.open(place, LogOptions.tiny()).close();
    }

    private static void mount(TestNode from, TestNode to) {
        TestCluster.delete(to.directory.resolve("log"));
        TestCluster.copy(from.directory.resolve("log"), to.directory.resolve("log"));
    }

    private static Map<String, String> contentsOf(Path folder) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                contents.put(file.toString(), Files.readString(file, StandardCharsets.ISO_8859_1));
        }
        return contents;
    }
}
