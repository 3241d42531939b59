package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.state.Indexer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three whole nodes. One has an index that has lost the sale of A1, with right checksums. */
class DisputedIndexTest {
    private static final String SEAT = "seat:A1";
    private static final String KNOWN_SEAT = "seat:A2";

    private WholeNodes nodes;

    @BeforeEach
    void sellASeatThatN1Forgets(@TempDir Path folder) throws IOException {
        NodeSize size = NodeSize.tiny().withLog(LogOptions.tiny().withScrubbing(1, Duration.ofHours(1)));
        nodes = new WholeNodes(folder, config -> config.withSize(size));
        nodes.found();
        nodes.sellThrough("n1", SEAT);
        nodes.sellThrough("n1", KNOWN_SEAT);
        await(() -> nodes.node("n1").state().applied().durableHead().position() == 2
                && indexer("n1").reached() == 2);
        nodes.stop("n1");
        Path index = nodes.disk("n1").resolve("index");
        try (var store = new RocksStore(index, IndexOptions.TINY);
                var summaries = Files.newDirectoryStream(index, "*.tags")) {
            store.call(rocks -> {
                rocks.delete(Name.tag(SEAT).bytes);
                rocks.compactRange();
                return true;
            });
            for (Path file : summaries) Files.delete(file);
        }
        // As if the fault had passed every check of its node.
        FileRecord.ofAllIn(index);
        nodes.start("n1");
        await(() -> nodes.status("n1").ready());
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aLeaderSellsNothingFromItAndOnlyItsIndexIsAudited() {
        lead("n1");
        indexer("n1").hold(true);

        assertThat(send("n1", buy(SEAT)))
                .isInstanceOf(AppendResult.Refused.class)
                .asString()
                .contains("differ");

        assertThat(send("n1", buy(SEAT))).isInstanceOf(AppendResult.Refused.class);
        assertThat(fencedBy("n1")).isEqualTo(List.of("n1"));
        assertThat(settle("n3", buy(SEAT))).isInstanceOf(AppendResult.Conflict.class);
        assertOnlyN1IsRebuilt();
        assertThat(nodes.status("n3").head().value()).isEqualTo(2);
    }

    @Test
    void norForAFrontThatKnowsBetter() {
        lead("n1");

        assertThat(settle("n2", buy(SEAT))).isInstanceOf(AppendResult.Conflict.class);

        assertThat(fencedBy("n1")).isEqualTo(List.of("n1"));
        assertOnlyN1IsRebuilt();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void norDoesItPassARule(int otherSeats) {
        lead("n1");
        nodes.node("n1")
                .administration()
                .changeRule(RuleChange.set(Rule.onPrefix("once", "seat:", 1, "Sold")), ScriptedNode.caller())
                .join();
        List<Event> sales = new ArrayList<>(List.of(Event.of("Sold", SEAT)));
        for (int seat = 0; seat < otherSeats; seat++) sales.add(Event.of("Sold", "seat:" + seat));

        assertThat(settle("n1", Append.of(sales))).isInstanceOf(AppendResult.Declined.class);
    }

    @Test
    void aLeaderWhoseIndexLacksARuleIsAuditedToo() {
        lead("n2");
        nodes.node("n2")
                .administration()
                .changeRule(RuleChange.set(Rule.onPrefix("once", "seat:", 1, "Sold")), ScriptedNode.caller())
                .join();
        nodes.sellThrough("n2", "seat:A3");
        await(() -> nodes.node("n1").state().applied().durableHead().position() == 3
                && indexer("n1").reached() == 3);
        nodes.stop("n1");
        Path index = nodes.disk("n1").resolve("index");
        try (var store = new RocksStore(index, IndexOptions.TINY)) {
            store.call(rocks -> {
                rocks.delete(ControlValues.rulesKey());
                rocks.compactRange();
                return true;
            });
        }
        FileRecord.ofAllIn(index);
        nodes.start("n1");
        lead("n1");

        assertThat(settle("n1", Append.of(Event.of("Sold", KNOWN_SEAT)))).isInstanceOf(AppendResult.Declined.class);

        assertOnlyN1IsRebuilt();
    }

    @Test
    void norDoesAFollowUp() {
        lead("n1");
        nodes.node("n1")
                .administration()
                .changeRule(RuleChange.set(Rule.onPrefix("once", "seat:", 1, "Sold")), ScriptedNode.caller())
                .join();

        settle(
                "n1",
                Append.of(Event.of("Reserved"))
                        .followedBy(FollowUp.after(Duration.ofMillis(1), Event.of("Sold", SEAT))));

        await(() ->
                String.valueOf(nodes.status("n2").details().get("followUps")).matches(".*(declined|committed)=1.*"));
        assertThat(nodes.status("n2").head().value()).isEqualTo(3);
    }

    @Test
    void aFrontIsAuditedWhileTheOthersServe() {
        lead("n2");
        // A front that needs its disk for too long passes the append on unresolved, and then nothing is compared.
        await(() -> settle("n1", buy(SEAT)) instanceof AppendResult.Conflict
                && fencedBy("n2").equals(List.of("n1")));

        assertThat(send("n2", buy("seat:B1"))).isInstanceOf(AppendResult.Committed.class);
        assertOnlyN1IsRebuilt();
    }

    @Test
    void aRestartDoesNotEndTheDistrustOfAFront() {
        lead("n2");
        indexer("n1").hold(true);
        await(() -> !(send("n1", buy(SEAT)) instanceof AppendResult.Committed)
                && indexer("n1").index() == null);
        await(() -> String.valueOf(nodes.status("n1").waitingFor()).contains("differed"));

        nodes.stop("n1");
        nodes.start("n1");

        await(() -> nodes.status("n1").ready());
        assertThat(indexer("n1").rebuilds()).isOne();
    }

    @Test
    void withNoThirdVoterBothAreAuditedAndThenServe() {
        lead("n1");
        nodes.stop("n3");

        assertThat(settle("n1", buy(SEAT))).isInstanceOf(AppendResult.Conflict.class);

        assertThat(fencedBy("n1")).isEqualTo(List.of("n1", "n2"));
        assertThat(settle("n1", buy("seat:B1"))).isInstanceOf(AppendResult.Committed.class);
    }

    @Test
    void aMajorityWithOnlyOneIndexCommitsAndSaysSo() {
        lead("n2");
        nodes.stop("n3");
        indexer("n1").hold(true);
        indexer("n1").dispute().join();

        assertThat(settle("n2", buy("seat:B1"))).isInstanceOf(AppendResult.Committed.class);

        await(() -> settle("n2", buy("seat:B1")) instanceof AppendResult.Conflict
                && String.valueOf(nodes.status("n2").details().get("warnings")).contains("rest on this node's alone"));
    }

    @Test
    void aLongIndexIsReplacedByACopyThoughItsAuditNeverEnds() {
        lead("n2");
        for (int row = 0; row < 20; row++) {
            List<Event> sales = new ArrayList<>();
            for (int seat = 0; seat < 50; seat++) sales.add(Event.of("Sold", "seat:" + row + "/" + seat));
            assertThat(settle("n2", Append.of(sales).withKey(Keys.next()))).isInstanceOf(AppendResult.Committed.class);
        }
        await(() -> indexer("n1").reached() == 1002);
        indexer("n1").hold(true);
        indexer("n1").dispute().join();

        await(() -> String.valueOf(nodes.status("n1").details().get("healing")).contains("indexesCopied=1"));
        indexer("n1").hold(false);

        await(() -> nodes.status("n1").ready());
        Read sold = Read.of(Selection.count(Query.tagged(SEAT)));
        assertThat(nodes.node("n1")
                        .store()
                        .read(sold, ScriptedNode.caller())
                        .join()
                        .first()
                        .count())
                .isOne();
        assertThat(CheckedMark.isDisputedIn(nodes.disk("n1").resolve("index.damaged")))
                .isTrue();
    }

    private void assertOnlyN1IsRebuilt() {
        indexer("n1").hold(false);
        await(() -> indexer("n1").rebuilds() == 1 && nodes.status("n1").ready());
        assertThat(indexer("n2").rebuilds() + indexer("n3").rebuilds()).isZero();
    }

    private void lead(String leader) {
        await(() -> {
            nodes.node(leader)
                    .administration()
                    .transferLeadership(leader)
                    .exceptionally(_ -> null)
                    .join();
            return nodes.leader().equals(leader) && send(leader, buy(KNOWN_SEAT)) instanceof AppendResult.Conflict;
        });
    }

    private Object fencedBy(String id) {
        return Objects.requireNonNull(
                ((Map<?, ?>) Objects.requireNonNull(nodes.status(id).details().get("fronts"))).get("fenced"));
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat))
                .onlyIf(Clause.noneEver(Query.tagged(seat)))
                .withKey(Keys.next());
    }

    private AppendResult send(String id, Append append) {
        return nodes.node(id)
                .store()
                .append(Group.of(append), ScriptedNode.caller())
                .join()
                .getFirst();
    }

    private AppendResult settle(String id, Append append) {
        List<AppendResult> answers = new ArrayList<>();
        await(() -> answers.add(send(id, append))
                && !(answers.getLast() instanceof AppendResult.Refused
                        || answers.getLast() instanceof AppendResult.Unknown));
        return answers.getLast();
    }

    private Indexer indexer(String id) {
        return nodes.node(id).state().indexer();
    }
}
