package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.Invitation;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spare's folder, from a read replica's to a voter's. The leader's decisions are in the simulation of consensus. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class SpareTest {
    private static final String SPARE = "s4";

    private WholeNodes nodes;
    private volatile Duration replaceAfter = Duration.ZERO;

    @BeforeEach
    void prepare(@TempDir Path directory) {
        nodes = new WholeNodes(
                directory, config -> config.withConsensus(config.consensus().withReplaceAfter(replaceAfter)));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    private void foundWithASpare() {
        nodes.found();
        for (int seat = 0; seat < 20; seat++) nodes.sellThrough("n1", "seat:" + seat);
        nodes.startSpare(SPARE);
        await(() -> nodes.status(SPARE).ready() && offersTo("n1").contains("ready"));
    }

    private String offersTo(String voter) {
        return String.valueOf(((Map<?, ?>)
                        Objects.requireNonNull(nodes.status(voter).details().get("spares")))
                .get("nodes"));
    }

    private CompletableFuture<Void> askToReplace(String old, String id) {
        return nodes.node("n1").administration().replaceVoter(old, id, nodes.address(id));
    }

    private void replaceN3() {
        nodes.stop("n3");
        await(() -> askToReplace("n3", SPARE)
                .handle((_, failure) -> failure == null)
                .join());
        awaitVoting(SPARE);
    }

    private void awaitVoting(String id) {
        await(() -> nodes.status(id) instanceof NodeStatus own && own.ready() && own.role() != NodeStatus.Role.REPLICA);
    }

    /** With n2 away, nothing commits unless it counts. */
    private void assertThatItCounts(String id) {
        awaitVoting(id);
        nodes.stop("n2");
        nodes.sellThrough(id, "seat:last");
        assertThat(nodes.status(id).members().stream().filter(Member::voter).map(Member::id))
                .containsExactly("n1", "n2", id);
    }

    private long detail(String id, String name) {
        return ((Number) Objects.requireNonNull(nodes.status(id).details().get(name))).longValue();
    }

    @Test
    void itVotesWithTheLogAndIndexThatItHasAndRestartsAsAVoter() {
        foundWithASpare();
        long held = detail(SPARE, "durableIndex");

        replaceN3();

        assertThat(detail(SPARE, "bootIndex")).as("what Raft did not read").isGreaterThanOrEqualTo(held);
        assertThat(detail(SPARE, "indexRebuilds")).isZero();
        await(() -> offersTo("n1").equals("[]"));
        nodes.stop(SPARE);
        assertThat(DataFolder.inspect(nodes.disk(SPARE), "test", SPARE)
                        .lastCheckpoint()
                        .notes()
                        .byName())
                .containsEntry("swap s4", "n3");
        nodes.startSpare(SPARE);
        assertThatItCounts(SPARE);
    }

    @Test
    void theNextSpareFindsItsClusterByTheFoundersOfWhomOneIsGone() {
        foundWithASpare();
        replaceN3();

        nodes.startSpare("s5");

        await(() -> nodes.status("s5").ready());
    }

    @Test
    void theLeaderSwapsItInByItself() {
        replaceAfter = Duration.ofSeconds(1);
        nodes.found();
        nodes.sellThrough("n1", "seat:1");
        nodes.stop("n3");

        nodes.startSpare(SPARE);

        await(() -> nodes.status("n1").members().stream()
                .noneMatch(member -> member.id().equals("n3")));
        assertThatItCounts(SPARE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itReturnsAsAVoterOnAnOldOrEmptyDisk(boolean isEmpty) throws IOException {
        foundWithASpare();
        nodes.stop(SPARE);
        Path old = nodes.copyDisk(SPARE);
        nodes.startSpare(SPARE);
        replaceN3();
        nodes.sellThrough(SPARE, "seat:later");
        nodes.stop(SPARE);

        nodes.mount(SPARE, isEmpty ? old.resolveSibling("empty") : old);
        nodes.startSpare(SPARE);

        assertThatItCounts(SPARE);
    }

    @Test
    void onSuchADiskItHasLostDataAndHelpsNobodyToLead() throws IOException {
        foundWithASpare();
        nodes.stop(SPARE);
        Path old = nodes.copyDisk(SPARE);
        nodes.startSpare(SPARE);
        replaceN3();
        nodes.stop("n2");
        nodes.sellThrough(SPARE, "seat:only-on-two");
        List.of("n1", SPARE).forEach(nodes::stop);

        nodes.mount(SPARE, old);
        nodes.start("n2");
        nodes.startSpare(SPARE);

        await(() -> "lost_data".equals(nodes.status(SPARE).details().get("standing")));
        await(() -> String.valueOf(nodes.status("n2").waitingFor()).contains("s4 lost data")
                || String.valueOf(nodes.status("n2").waitingFor()).contains("s4 has lost data"));
        assertThat(nodes.status("n2").leader()).isNull();
        nodes.start("n1");
        awaitVoting(SPARE);
        await(() -> nodes.status(SPARE).head().value() == 21);
    }

    @Test
    void itStaysAReadReplicaUntilAMajorityHasConfirmedItsChain() {
        foundWithASpare();
        nodes.stop("n2");
        var peers = new AtomicReference<PeerNetwork>();
        nodes.start("n2", (options, log, network, onFatal) -> {
            peers.set(network);
            return Consensus.open(options, log, network, onFatal);
        });
        await(() -> nodes.status("n2").ready());
        var questions = new AtomicInteger();
        Objects.requireNonNull(peers.get()).serve(PeerServices.CHAIN_REPORT, _ -> {
            questions.incrementAndGet();
            return CompletableFuture.failedFuture(new IllegalStateException("n2 does not say"));
        });
        nodes.stop("n3");
        var request = new AtomicReference<>(askToReplace("n3", SPARE));
        await(() -> {
            request.updateAndGet(last -> last.isCompletedExceptionally() ? askToReplace("n3", SPARE) : last);
            return offersTo("n1").contains("replaces=n3");
        });

        // n1 asks too, but half as often.
        questions.set(0);
        await(() -> questions.get() >= 9);

        assertThat(nodes.status(SPARE).role()).isEqualTo(NodeStatus.Role.REPLICA);
        nodes.stop("n2");
        nodes.start("n2");
        awaitVoting(SPARE);
    }

    private void writeVotersFilesTo(Path folder) {
        DataFolder voter = DataFolder.inspect(nodes.disk("n1"), "test", "n1");
        Identity founder = Objects.requireNonNull(voter.identity());
        var at = new Fingerprint(0, 0, ChainHead.EMPTY);
        new Invitation(founder.history(), founder.founders(), null, voter.lastCheckpoint(), at, false)
                .writeTo(DataFolder.inspect(folder, "test", SPARE), "test", SPARE);
    }

    @Test
    void aCrashAfterAnyOfTheVotersFilesLeavesASpare() throws IOException {
        foundWithASpare();
        nodes.stop(SPARE);
        Path before = nodes.disk(SPARE);
        Path joined = nodes.copyDisk(SPARE);
        writeVotersFilesTo(joined);
        List<String> files =
                List.of("identity", "vote", "vote-copy", "log/owner", "log/owned", "checkpoint-a", "checkpoint-b");

        for (int written = 1; written <= files.size(); written++) {
            for (String name : files.subList(0, written)) Files.copy(joined.resolve(name), before.resolve(name));
            nodes.startSpare(SPARE);

            assertThat(nodes.status(SPARE).role()).isEqualTo(NodeStatus.Role.REPLICA);
            assertThat(files).noneMatch(name -> Files.exists(before.resolve(name)));
            nodes.stop(SPARE);
        }

        nodes.startSpare(SPARE);
        replaceN3();
    }

    @Test
    void itReturnsAsAVoterWithNothingButItsLog() throws IOException {
        foundWithASpare();
        replaceN3();
        nodes.sellThrough(SPARE, "seat:later");
        nodes.stop(SPARE);
        for (String name :
                List.of("identity", "vote", "vote-copy", "log/owner", "log/owned", "checkpoint-a", "checkpoint-b"))
            Files.delete(nodes.disk(SPARE).resolve(name));

        nodes.startSpare(SPARE);

        assertThatItCounts(SPARE);
    }

    @Test
    void itFollowsAVouchIntoTheNewHistoryAndThenTakesTheLostVotersPlace() throws IOException {
        replaceAfter = Duration.ofSeconds(2);
        nodes.found();
        nodes.sellThrough("n1", "seat:1");
        nodes.startSpare(SPARE);
        await(() -> nodes.status(SPARE).ready());
        UUID first = nodes.status(SPARE).history();
        List.of(SPARE, "n1", "n2", "n3").forEach(nodes::stop);
        for (String id : List.of("n1", "n2")) {
            nodes.mount(id, nodes.copyDisk(id));
            nodes.start(id);
        }
        nodes.startSpare(SPARE);

        await(() -> nodes.status("n1").ready()
                || nodes.node("n1")
                        .administration()
                        .vouch(Vouch.of(false, false, true))
                        .handle((_, failure) -> failure == null)
                        .join());

        await(() -> nodes.status("n1").members().stream()
                .noneMatch(member -> member.id().equals("n3")));
        assertThatItCounts(SPARE);
        assertThat(nodes.status(SPARE).history()).isNotEqualTo(first);
        assertThat(nodes.status(SPARE).ancestors())
                .isEqualTo(nodes.status("n1").ancestors())
                .isNotEmpty();
    }

    @Test
    void theReplacedVotersMachineBecomesTheNextSpareUnderANewId() {
        foundWithASpare();
        replaceN3();
        nodes.moveToMachineOf("n3", "n3");
        nodes.startSpare("n3");
        await(() -> String.valueOf(nodes.status("n3").details().get("warnings")).contains("never used twice"));
        nodes.stop("n3");

        nodes.moveToMachineOf("s5", "n3");
        nodes.startSpare("s5");

        await(() -> askToReplace(SPARE, "s5")
                .handle((_, failure) -> failure == null)
                .join());
        nodes.stop(SPARE);
        assertThatItCounts("s5");
    }

    @Test
    void itIsAReadReplicaAgainOnceItsAdditionHasBeenCalledOff() {
        foundWithASpare();
        nodes.addVoter("n5");
        nodes.stop("n5");

        // By then it has been confirmed, and has a vote and a seal.
        await(() -> nodes.node("n1")
                .administration()
                .addVoter(SPARE, nodes.address(SPARE))
                .handle((_, failure) -> String.valueOf(failure).contains("It is called off"))
                .join());
        nodes.sellThrough("n1", "seat:later");

        awaitServingAsASpare(21);
        assertThat(detail(SPARE, "indexRebuilds")).isZero();
        await(() -> askToReplace("n5", SPARE)
                .handle((_, failure) -> failure == null)
                .join());
        awaitVoting(SPARE);
        nodes.stop("n2");
        nodes.sellThrough(SPARE, "seat:last");
    }

    /** The worst of wrong words: it votes, and only one other voter has its last sale. The steps are those of the way back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 6, 9})
    void aCrashOnItsWayBackHelpsNobodyToLeadWithoutItsLastSale(int stepsDone) throws IOException {
        foundWithASpare();
        Path folder = nodes.disk(SPARE);
        byte[] asASpare = Files.readAllBytes(folder.resolve("replica"));
        replaceN3();
        nodes.stop("n2");
        nodes.sellThrough(SPARE, "seat:only-on-two");
        List.of("n1", SPARE).forEach(nodes::stop);

        DataFolder.inspect(folder, "test", SPARE).setLostData(true);
        if (stepsDone >= 2) DataFolder.inspect(folder, "test", SPARE).forgetPromises();
        if (stepsDone >= 3) SealDirectory.usual().removeSealsOf(folder);
        if (stepsDone >= 4) Files.write(folder.resolve("replica"), asASpare);
        List<String> files = List.of("log/owned", "log/owner", "checkpoint-a", "checkpoint-b", "vote", "vote-copy");
        for (String name : files.subList(0, Math.max(0, stepsDone - 4))) Files.delete(folder.resolve(name));
        nodes.start("n2");
        nodes.startSpare(SPARE);

        await(() -> String.valueOf(nodes.status("n2").waitingFor()).matches("(?s).*s4 (has )?lost data.*"));
        assertThat(nodes.status("n2").leader()).isNull();
        nodes.start("n1");
        await(() -> nodes.status("n2").head().value() == 21);
        assertThatItCounts(SPARE);
    }

    private void awaitServingAsASpare(long head) {
        await(() -> nodes.status(SPARE) instanceof NodeStatus own
                && own.role() == NodeStatus.Role.REPLICA
                && own.ready()
                && own.head().value() == head);
    }

    @Test
    void onItsWayBackItSetsAsideASaleThatNeverCommitted() throws IOException {
        foundWithASpare();
        awaitServingAsASpare(20);
        nodes.stop(SPARE);
        writeVotersFilesTo(nodes.disk(SPARE));
        Files.delete(nodes.disk(SPARE).resolve("replica"));
        storeAnUncommittedSaleOf("seat:free");
        nodes.sellThrough("n1", "seat:later");

        nodes.startSpare(SPARE);

        awaitServingAsASpare(21);
        assertThatItVotesWithoutThatSale();
    }

    /** Its log may be on a volume of its own. */
    @Test
    void soDoesAVoterWhoseOtherFilesHaveGoneBackToASpares() throws IOException {
        foundWithASpare();
        Path record = nodes.disk(SPARE).resolve("replica");
        byte[] asASpare = Files.readAllBytes(record);
        replaceN3();
        nodes.stop(SPARE);
        storeAnUncommittedSaleOf("seat:free");
        for (String name : List.of("identity", "vote", "vote-copy", "checkpoint-a", "checkpoint-b"))
            Files.delete(nodes.disk(SPARE).resolve(name));
        Files.write(record, asASpare);
        nodes.sellThrough("n1", "seat:later");

        nodes.startSpare(SPARE);

        assertThatItVotesWithoutThatSale();
    }

    private void storeAnUncommittedSaleOf(String seat) {
        try (SegmentLog log = SegmentLog.open(
                nodes.disk(SPARE).resolve("log"), NodeSize.tiny().log())) {
            long term = log.termAt(log.lastIndex());
            var sale = EncodedAppend.of(seat, List.of(Event.of("Sold", seat)));
            Batch batch = Batch.seal(log.head(), term, log.head().timestampMillis() + 1, List.of(sale));
            log.append(List.of(new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.BATCH, batch.bytes())));
        }
    }

    private void assertThatItVotesWithoutThatSale() {
        await(() -> askToReplace("n3", SPARE)
                .handle((_, failure) -> failure == null)
                .join());
        awaitVoting(SPARE);
        nodes.stop("n2");
        nodes.sellThrough(SPARE, "seat:free");
        await(() -> nodes.status(SPARE).head().value() == 22);
        assertThat(nodes.node(SPARE).state().log().head())
                .isEqualTo(nodes.node("n1").state().log().head());
    }

    @Test
    void itJoinsARestoredClusterAlsoFromAnEmptyDisk() throws IOException {
        foundWithASpare();
        List<Batch> backup = List.of(nodes.node("n1").state().applied().batchAt(1));
        replaceN3();
        List.of(SPARE, "n1", "n2").forEach(nodes::stop);
        nodes.restoreAll(backup);

        for (String disk : List.of("first", "second")) {
            nodes.mount(SPARE, nodes.disk("n1").resolveSibling(disk));
            nodes.startSpare(SPARE);
            await(() -> askToReplace("n3", SPARE)
                    .handle((_, failure) -> failure == null)
                    .join());
            awaitVoting(SPARE);
            nodes.sellThrough(SPARE, "seat:" + disk);
            assertThat(nodes.status(SPARE).ancestors())
                    .isEqualTo(nodes.status("n1").ancestors());
            nodes.stop(SPARE);
        }

        nodes.startSpare(SPARE);
        assertThatItCounts(SPARE);
    }

    @Test
    void itOnlyServesReadsUntilTheUpgradeIsFinished() {
        nodes.format = EntryFormat.EXTENDED_RECORDS;
        nodes.found();
        nodes.startSpare(SPARE);

        await(() -> nodes.status(SPARE).ready() && offersTo(nodes.leader()).contains("unusable"));

        assertThatThrownBy(() -> askToReplace("n3", SPARE).join()).hasMessageContaining("need entry format 6");
    }
}
