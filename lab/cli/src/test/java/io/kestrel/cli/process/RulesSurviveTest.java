package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Rules and closed keys take no position, so whatever goes by positions could lose them. Each scenario therefore leaves
 * some at the very end of the log, with no event after them.
 */
class RulesSurviveTest extends RealProcessTest {
    private static final Rule ONE_A_SEAT =
            Rule.onPrefix("one-a-seat", "held:", 1, "SeatHeld").less("SeatReleased");
    private static final Rule SALES_CLOSED = Rule.onPrefix("sales-closed", "held:", 0, "SeatHeld");

    /** Each of these would pass now, if its key were open. */
    private final Map<Append, Declined> closed = new LinkedHashMap<>();

    private final Map<Position, Event> ownEvents = new LinkedHashMap<>();

    @Test
    void aFailoverUnderLoadARestartAnIndexRebuildAndAnEmptyDisk() {
        start(options(3).replicas(1));
        Buyers buyers = startBuyers();
        setRulesAndCloseKeys();

        LocalNode first = cluster.leader();
        first.kill();
        buyers.awaitMoreSales();
        first.start();
        cluster.awaitReady();
        requireAllInForce();
        buyers.close();

        closeKeys("B");
        cluster.killAll();
        cluster.startAll();
        cluster.awaitReady();
        requireAllInForce();

        closeKeys("C");
        cluster.stopAll();
        for (LocalNode node : cluster.nodes()) {
            assertThat(node.dataDir().resolve("index")).isDirectory();
            Folders.delete(node.dataDir().resolve("index"));
            CommandRun.of("verify", "--data", node.dataDir().toString()).succeeded();
        }
        cluster.startAll();
        cluster.awaitReady();
        requireAllInForce();

        closeKeys("D");
        LocalNode emptied = cluster.followers().getFirst();
        for (LocalNode node : List.of(emptied, cluster.replicas().getFirst())) {
            node.kill();
            node.wipe();
            node.start();
        }
        cluster.awaitReady();
        kestrel("member", "transfer-leader", emptied.id(), "--timeout", Long.toString(PATIENCE.toSeconds()))
                .succeeded();
        requireAllInForce();
        kestrel("verify").succeeded();
        buyers.checkAgainst(logOfEveryNode(), ownEvents);
    }

    @Test
    void aBackupThatGainsNoEventAndItsRestore() {
        start(1);
        String backup = dir.resolve("backup").toString();
        client().admin().setRule(SALES_CLOSED);
        kestrel("backup", backup).succeeded();
        setRulesAndCloseKeys();
        kestrel("backup", backup).succeeded();
        abandon();
        client().admin().setRule(SALES_CLOSED);
        kestrel("backup", backup).succeeded();
        client().admin().removeRule(SALES_CLOSED.name());
        abandon();
        kestrel("backup", backup).succeeded();
        CommandRun.of("backup", backup, "--check").succeeded();
        List<StoredEvent> log = logOfEveryNode();
        cluster.killAll();

        Path restored = dir.resolve("restored");
        CommandRun.of("restore", backup, "--dir", restored.toString(), "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(restored).light());

        assertThat(logOfEveryNode()).isEqualTo(log);
        requireAllInForce();
        kestrel("verify").succeeded();
    }

    private void setRulesAndCloseKeys() {
        KestrelClient client = client();
        client.admin().setRule(SALES_CLOSED);
        client.admin().setRule(ONE_A_SEAT);
        client.admin().removeRule(SALES_CLOSED.name());
        commit(client, hold("taken"));
        closeKeys("A");
    }

    private void closeKeys(String seat) {
        KestrelClient client = client();
        commit(client, hold(seat));
        Append tooLate = hold(seat);
        closed.put(tooLate, declined(client.append(tooLate)));
        commit(client, Append.of(Event.of("SeatReleased", "held:" + seat)));
        abandon();
    }

    private void commit(KestrelClient client, Append append) {
        ownEvents.put(committed(client.append(append)).first(), append.events().getFirst());
    }

    private void abandon() {
        Append cancelled = hold(Keys.next());
        closed.put(cancelled, declined(client().abandon(cancelled.key())));
    }

    private void requireAllInForce() {
        for (LocalNode node : cluster.nodes()) {
            Direct direct = at(node);
            // These two are answered from the node's own index, whoever leads.
            awaitAnswer(() -> assertThat(direct.handle().admin(PATIENCE).rules())
                    .as("the rules of %s", node.id())
                    .containsExactly(ONE_A_SEAT));
            closed.forEach((append, first) -> {
                awaitAnswer(() -> assertThat(direct.handle()
                                .lookUp(append.key(), Consistency.FRESH, PATIENCE)
                                .join()
                                .declined())
                        .as("%s at %s", append.key(), node.id())
                        .isNotNull()
                        .extracting(Declined::asDuplicate)
                        .isEqualTo(first.asDuplicate()));
                assertThat(direct.settle(append)).isEqualTo(first.asDuplicate());
            });
            assertThat(declined(direct.settle(hold("taken"))).reason())
                    .isEqualTo(new BrokenRule(ONE_A_SEAT.name(), "held:taken", 1, 1));
        }
    }

    /** Repeats only while the node says "not now". A wrong answer fails at once. */
    private static void awaitAnswer(Runnable check) {
        await("an answer", () -> {
            try {
                check.run();
                return true;
            } catch (RuntimeException e) {
                if (Causes.unwrap(e) instanceof UnavailableException) return false;
                throw e;
            }
        });
    }

    private static Append hold(String seat) {
        return Append.of(Event.of("SeatHeld", "held:" + seat)).withKey(Keys.next());
    }

    private static Declined declined(AppendResult answer) {
        assertThat(answer).isInstanceOf(Declined.class);
        return (Declined) answer;
    }
}
