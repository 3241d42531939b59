package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Query;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.state.Indexer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        nodes.start("n1");
        await(() -> nodes.status("n1").ready());
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aLeaderAnswersNothingFromItOnceItHasDifferedFromAFronts() {
        differ("n1", "n2");

        assertThat(buyThrough("n1")).isInstanceOf(AppendResult.Refused.class);
        await(() -> nodes.leader().equals("n3") && buyThrough("n3") instanceof AppendResult.Conflict);

        List.of("n1", "n2").forEach(id -> indexer(id).hold(false));
        await(() -> nodes.status("n1").ready() && nodes.status("n2").ready());
        assertThat(indexer("n1").rebuilds()).isOne();
        assertThat(indexer("n2").rebuilds()).isZero();
        assertThat(nodes.status("n3").head().value()).isEqualTo(2);
    }

    @Test
    void aRestartDoesNotEndTheDistrustOfAFront() {
        differ("n2", "n1");
        await(() -> indexer("n1").index() == null);

        nodes.stop("n1");
        nodes.start("n1");

        await(() -> nodes.status("n1").ready());
        assertThat(indexer("n1").rebuilds()).isOne();
    }

    /** Their audits are held, as if they took hours. */
    private void differ(String leader, String front) {
        await(() -> {
            nodes.node(leader)
                    .administration()
                    .transferLeadership(leader)
                    .exceptionally(_ -> null)
                    .join();
            return nodes.leader().equals(leader);
        });
        await(() -> buyThrough(front, KNOWN_SEAT) instanceof AppendResult.Conflict
                && !nodes.status(leader).details().toString().contains("adopted=0"));
        await(() -> indexer(leader).reached() == 2 && indexer(front).reached() == 2);
        // A front that needs its disk for too long passes the append on unresolved, and then nothing is compared.
        await(() -> hasTheSeatInMemory(front));
        List.of(leader, front).forEach(id -> indexer(id).hold(true));

        assertThat(buyThrough(front))
                .isInstanceOf(AppendResult.Refused.class)
                .asString()
                .contains("differ");
        await(() -> String.valueOf(nodes.status(front).waitingFor()).contains("differed"));
    }

    private boolean hasTheSeatInMemory(String id) {
        IndexView view = nodes.node(id).state().indexed().view();
        byte[] seat = SEAT.getBytes(StandardCharsets.UTF_8);
        view.summarize(seat, 0, seat.length, new TagSummary());
        return view.withoutFileReads().summarize(seat, 0, seat.length, new TagSummary()) == TagSummary.Outcome.FILLED;
    }

    private AppendResult buyThrough(String id) {
        return buyThrough(id, SEAT);
    }

    private AppendResult buyThrough(String id, String seat) {
        Append sale = Append.of(Event.of("Sold", seat))
                .onlyIf(Clause.noneEver(Query.tagged(seat)))
                .withKey(Keys.next());
        return nodes.node(id)
                .store()
                .append(Group.of(sale), ScriptedNode.caller())
                .join()
                .getFirst();
    }

    private Indexer indexer(String id) {
        return nodes.node(id).state().indexer();
    }
}
