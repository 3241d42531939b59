package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.index.ContentCheck;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.Verification;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.heal.FolderCheck;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.Indexer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

/** An index whose checksums are right, but which is not what the log says. No sample of batches can find these faults. */
class WrongIndexTest {
    private static final byte[] NEVER_SOLD = Name.tag("seat:Z9").bytes;

    enum Fault {
        AN_EXTRA_POSTING,
        /** As an earlier release leaves it, so that only the log can tell. */
        AN_EXTRA_POSTING_AND_NO_DIGEST
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void theScrubberFindsIt(Fault fault) {
        makeIndexWith(fault);
        passItsFilesAsChecked();
        try (var node = new ScriptedNode(folder, scrubbingAt(128 << 20)).committingAtOnce()) {
            ScriptedNode.await(() -> node.node.state().indexer().rebuilds() == 1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void verifyFindsIt(Fault fault) {
        makeIndexWith(fault);
        passItsFilesAsChecked();
        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            assertThat(verify(node).toString()).contains("not those of the log");

            ScriptedNode.await(() -> node.node.state().indexer().rebuilds() == 1
                    && node.store().status().ready());
            assertThat(verify(node).toString()).doesNotContain("index");
        }
    }

    @ParameterizedTest
    @EnumSource
    void theCheckOfAStoppedNodeFindsItAndChangesNothing(Fault fault) throws IOException {
        makeIndexWith(fault);
        List<String> before = indexFiles();

        assertThat(FolderCheck.of(folder, _ -> {}).problems())
                .anyMatch(problem -> problem.contains("not those of the log"));
        assertThat(indexFiles()).isEqualTo(before);
    }

    /** No index can agree with such a log. */
    @Test
    void aKeyThatWasCommittedTwiceDoesNotHaveItRebuiltForEver() {
        commitAKeyTwiceAndRebuild();
    }

    @Test
    void aKeyThatWasCommittedTwiceDoesNotHaveItRebuiltAfterEachStart() {
        commitAKeyTwiceAndRebuild();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            assertThat(verify(node).toString()).doesNotContain("not those of the log");
            assertThat(node.node.state().indexer().rebuilds()).isZero();
        }
    }

    @Test
    void theCheckOfAStoppedNodeFindsABloomFilterThatLacksASeat(@TempDir Path scratch) throws Exception {
        hideASeat(scratch);

        assertThat(FolderCheck.of(folder, _ -> {}).problems().toString()).contains("a look-up misses");
    }

    @Test
    void itFindsOneThatHidesOnlyWhatOneFileAddsToATag(@TempDir Path scratch) throws Exception {
        sellSeats();
        ForgedBloomFilter.hideAllBut(1, Name.tag("seat:A1").bytes, folder.resolve("index"), scratch);

        assertThat(FolderCheck.of(folder, _ -> {}).problems().toString()).contains("a look-up misses");
    }

    @Test
    void aCopyWithSuchAFilterIsRejected(@TempDir Path scratch) throws Exception {
        hideASeat(scratch);
        Path files = folder.resolve("index");
        IndexHead end;
        try (var index = EventIndex.open(files, IndexOptions.TINY, () -> Long.MAX_VALUE)) {
            end = index.view().end();
        }

        assertThatThrownBy(() -> ContentCheck.require(
                        files, IndexOptions.TINY, end.chain(), end.digest().orElseThrow(), () -> {}))
                .hasMessageContaining("a look-up misses");
    }

    @Test
    void aRunningNodeFindsSuchAFilterAndThenTheSeat(@TempDir Path scratch) throws Exception {
        hideASeat(scratch);
        passItsFilesAsChecked();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            verify(node);
            ScriptedNode.await(() -> node.node.state().indexer().rebuilds() == 1
                    && node.store().status().ready());
            assertThat(node.read(Selection.events(Query.tagged("seat:A1")))
                            .first()
                            .events())
                    .hasSize(1);
        }
    }

    @Test
    void oneThatAnEarlierReleaseHasWrittenToHidesNoSale(@TempDir Path scratch) throws Exception {
        hideASeat(scratch);
        openAsAnEarlierReleaseDoes();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());
            assertThat(salesOf("seat:A1", node)).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void norDoesItInventOne(Fault fault) throws RocksDBException {
        makeIndexWith(fault);
        openAsAnEarlierReleaseDoes();
        // A start that is cut short must not pass for an audit.
        EventIndex.open(folder.resolve("index"), IndexOptions.TINY, () -> 0).close();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());
            assertThat(salesOf("seat:Z9", node)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSoundOneIsAuditedOnlyOnceAndKept(boolean hasADigest) throws RocksDBException {
        sellSeats();
        assertThat(isChecked()).isTrue();
        try (var store = new RocksStore(folder.resolve("index"), IndexOptions.TINY)) {
            store.call(rocks -> {
                if (!hasADigest) rocks.delete(ContentDigest.key());
                rocks.compactRange();
                return true;
            });
        }
        openAsAnEarlierReleaseDoes();
        assertThat(isChecked()).isFalse();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());
            assertThat(node.node.state().indexer().rebuilds()).isZero();
        }
        assertThat(isChecked()).isTrue();
    }

    /** Expected to fail. This audit is short, but it reads the whole index, however large. */
    @Test
    void aSoleVoterServesDuringThatAudit() throws RocksDBException {
        sellSeats();
        openAsAnEarlierReleaseDoes();
        assertThat(isChecked()).isFalse();

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());

            assumeFalse(
                    node.node.state().indexer().index() instanceof EventIndex index && index.isChecked(),
                    "expected failure: after an upgrade a node serves nothing until its whole index has been audited");
        }
    }

    @Test
    void itGivesNoWrongAnswerBeforeItsAuditEnds(@TempDir Path scratch) throws Exception {
        hideASeat(scratch);

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());
            assertThat(salesOf("seat:A1", node)).isEqualTo(1);
        }
    }

    @Test
    void norDoesASoleVoterSellTheSeatAgain() throws IOException {
        sellSeats();
        try (var store = new RocksStore(folder.resolve("index"), IndexOptions.TINY);
                var summaries = Files.newDirectoryStream(folder.resolve("index"), "*.tags")) {
            store.call(rocks -> {
                rocks.delete(Name.tag("seat:A1").bytes);
                rocks.compactRange();
                return true;
            });
            for (Path file : summaries) Files.delete(file);
        }

        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            ScriptedNode.await(() -> node.store().status().ready());
            var again = Append.of(Event.of("Sold", "seat:A1")).onlyIf(Clause.noneEver(Query.tagged("seat:A1")));
            assertThat(node.store()
                            .append(Group.of(again), ScriptedNode.caller())
                            .join())
                    .singleElement()
                    .isInstanceOf(AppendResult.Conflict.class);
        }
    }

    /** So that no start finds the fault. */
    private void passItsFilesAsChecked() {
        FileRecord.ofAllIn(folder.resolve("index"));
    }

    private boolean isChecked() {
        try (var index = EventIndex.open(folder.resolve("index"), IndexOptions.TINY, () -> 0)) {
            return index.isChecked();
        }
    }

    private static int salesOf(String seat, ScriptedNode node) {
        return node.read(Selection.events(Query.tagged(seat))).first().events().size();
    }

    /** With none of the checks of new files. */
    private void openAsAnEarlierReleaseDoes() throws RocksDBException {
        try (var joining = new StringAppendOperator("");
                var options = new Options()) {
            options.setMergeOperator(joining)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setNumLevels(24)
                    .setDisableAutoCompactions(true);
            RocksDB.open(options, folder.resolve("index").toString()).close();
        }
    }

    private void hideASeat(Path scratch) throws Exception {
        sellSeats();
        ForgedBloomFilter.hide(Name.tag("seat:A1").bytes, folder.resolve("index"), scratch);
    }

    private void commitAKeyTwiceAndRebuild() {
        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            Event sale = Event.of("Sold", "seat:B1");
            node.commit(Append.of(sale).withKey("twice"));
            AppliedLog applied = node.node.state().applied();
            node.consensus.commit(Batch.seal(applied.head(), 1, 0, List.of(EncodedAppend.of("twice", List.of(sale))))
                    .bytes());
        }
        try (var node = new ScriptedNode(folder, scrubbingAt(1)).committingAtOnce()) {
            Indexer indexer = node.node.state().indexer();
            for (int seat = 1; seat <= 200; seat++) node.commit(Append.of(Event.of("Sold", "seat:A" + seat)));
            ScriptedNode.await(() -> indexer.index() instanceof EventIndex index && index.flushedThrough() == 202);
            assertThat(verify(node).toString()).contains("not those of the log");
            ScriptedNode.await(() -> indexer.rebuilds() > 0);

            ScriptedNode.await(() -> node.store().status().ready()
                    && indexer.index() instanceof EventIndex index
                    && index.flushedThrough() >= 2
                    && !verify(node).toString().contains("index"));
            assertThat(node.store().status().details().toString()).contains("holds an idempotency key twice");
        }
    }

    private void sellSeats() {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            for (int seat = 1; seat <= 200; seat++) node.commit(Append.of(Event.of("Sold", "seat:A" + seat)));
            ScriptedNode.await(() -> node.node.state().indexer().reached() == 200);
        }
    }

    private void makeIndexWith(Fault fault) {
        sellSeats();
        try (var store = new RocksStore(folder.resolve("index"), IndexOptions.TINY)) {
            store.call(rocks -> {
                rocks.put(NEVER_SOLD, rocks.get(Name.tag("seat:A1").bytes));
                if (fault == Fault.AN_EXTRA_POSTING_AND_NO_DIGEST) rocks.delete(ContentDigest.key());
                rocks.compactRange();
                return true;
            });
        }
    }

    private static NodeSize scrubbingAt(long bytesPerSecond) {
        return NodeSize.tiny().withLog(LogOptions.tiny().withScrubbing(bytesPerSecond, Duration.ofSeconds(1)));
    }

    private static Verification verify(ScriptedNode node) {
        return node.node.administration().verify().join();
    }

    private List<String> indexFiles() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("index"))) {
            return files.map(Path::toFile)
                    .map(file -> file + " " + file.length() + " " + file.lastModified())
                    .sorted()
                    .toList();
        }
    }
}
