package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.BRIEFLY;
import static io.kestrel.cli.process.RealProcessTest.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.process.DrivenClient.Reply;
import io.kestrel.cli.process.DrivenClient.Subscribed;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Which cluster a client goes to, and who carries on when that begins a new history. Most have a cluster of their own. */
abstract class HistoryScenarios extends SlowLinkScenarios {
    private final List<DrivenClient> others = new ArrayList<>();

    @AfterEach
    final void closeOthers() {
        others.forEach(DrivenClient::close);
        others.clear();
    }

    @Scenario
    void goesOnlyToTheClusterThatItsAddressesName() {
        try (LocalCluster other = LocalCluster.start(singleNode())) {
            LocalNode stranger = other.leader();
            String stray = stranger.spec().grpc();
            String both = stray + "," + String.join(",", cluster.bareAddresses());
            UUID own = historyOf(cluster.nodes);

            client.connect(List.of(both)).expect("connected");
            assertThat(client.append(sale()).expect("invalid").text("message"))
                    .contains("different clusters", own.toString(), historyOf(other) + "@" + stray);
            client.read(ofSeat).expect("invalid").has("kind", "MALFORMED");
            client.subscribe(ofSeat, 0).first().is("invalid");
            assertThat(cluster.log(ofSeat)).isEmpty();

            clientOf(own + "@" + both).append(sale()).expect("committed");
            assertThat(cluster.log(ofSeat)).hasSize(1);

            // The cluster that it names is down, and only a stranger answers.
            DrivenClient lost = clientOf(own + "@127.0.0.1:1", stray);
            isStopped(lost.append(sale()).start().join());
            isStopped(lost.subscribe(ofSeat, 0).first());
            assertThat(stranger.awaitReady().head().value()).isZero();
        }
    }

    @Scenario
    void aRehearsalAtOneAddressIsNeitherUsedNorBelievedWhileTheOtherVotersArePaused() {
        ClusterOptions options = singleNode().nodes(3);
        Path backup = options.dir().resolveSibling(tag("backup"));
        try (LocalCluster own = LocalCluster.start(options)) {
            String bare = String.join(",", own.grpcAddresses());
            String named = historyOf(own) + "@" + bare;
            client.connect(List.of(named)).expect("connected");
            client.append(sale()).expect("committed");
            Subscribed running = client.subscribe(Query.ALL, 0);
            reaches(running, 1);
            backUp(named, backup);
            LocalNode lent = own.allBut(own.leader()).getFirst();
            List<LocalNode> rest = own.allBut(lent);
            lent.kill();

            try (LocalCluster drill = restore(backup, lent.spec().grpc(), "drill")) {
                rest.forEach(LocalNode::pause);
                DrivenClient late = clientOf(named);
                // Longer than any client waits for a silent address.
                Duration pause = Duration.ofSeconds(8);
                var calls = Stream.of(late.append(sale()), client.read(Query.ALL))
                        .map(call -> call.timeout(pause).start())
                        .toList();
                clientOf(bare).append(sale()).expect("invalid");
                CommandRun.of("append", "SeatSold", "--connect", bare, "--timeout", "120")
                        .endedWith(ExitCode.INVALID);
                CommandRun.of("append", "SeatSold", "--connect", named, "--timeout", "2")
                        .endedWith(ExitCode.UNAVAILABLE);
                CommandRun.of("member", "list", "--connect", named, "--timeout", "2")
                        .endedWith(ExitCode.UNAVAILABLE);
                calls.forEach(call -> call.join().is("refused"));
                rest.forEach(LocalNode::resume);

                late.append(sale()).expect("committed").has("last", 2);
                reaches(running, 1, 2);
                assertThat(drill.leader().awaitReady().head().value()).isEqualTo(1);
                clientOf(lent.spec().grpc()).append(sale()).expect("committed");
            }
        }
    }

    @Scenario
    void severalAddressesNeedTheIdThoughOnlyOneClusterAnswers() {
        String bare = "127.0.0.1:1,127.0.0.2:1," + cluster.bareAddresses().getFirst();
        String named = historyOf(cluster.nodes) + "@" + bare;

        client.connect(List.of(bare)).expect("connected");
        assertThat(client.append(sale()).expect("invalid").text("message")).endsWith(named);
        client.read(ofSeat).expect("invalid").has("kind", "MALFORMED");
        client.subscribe(ofSeat, 0).first().is("invalid");
        assertThat(cluster.log(ofSeat)).isEmpty();

        clientOf(named).append(sale()).expect("committed");
    }

    @Scenario
    void afterAVouchOnlyThoseStopThatHaveSeenBeyondTheForkPoint() {
        try (LocalCluster own = LocalCluster.start(singleNode().nodes(3))) {
            UUID first = historyOf(own);
            String list = first + "@" + String.join(",", own.grpcAddresses());
            client.connect(List.of(list)).expect("connected");
            client.append(sale()).expect("committed").has("last", 1);
            List<LocalNode> survivors = own.voters().subList(0, 2);
            survivors.forEach(node ->
                    node.await("it to have the sale", status -> status.head().value() == 1));
            own.stopAll();
            survivors.forEach(node -> Folders.copy(node.dataDir(), snapshotOf(node)));
            own.startAll();
            own.awaitReady();
            DrivenClient late = clientOf(list);
            Subscribed lateSubscription = late.subscribe(Query.ALL, 0);
            late.append(sale()).expect("committed").has("last", 2);
            reaches(lateSubscription, 1, 2);

            // The operator's word is false: both disks are from before the second sale.
            own.killAllAndLoseSeals();
            for (LocalNode node : survivors) {
                Folders.delete(node.dataDir());
                Folders.copy(snapshotOf(node), node.dataDir());
            }
            vouchFor(survivors, own);

            long cursor =
                    client.append(sale()).expect("committed").has("last", 2).number("cursor");
            client.append(sale()).with("afterARead", true).expect("committed").has("last", 3);
            UUID second = historyOf(own);
            assertThat(second).isNotEqualTo(first);
            client.state().has("history", second);
            isStopped(late.read(Query.ALL).start().join());
            late.append(sale()).timeout(BRIEFLY).expect("invalid", "unknown", "refused");
            await("its subscription to end", () -> lateSubscription.replies().size() > 2);
            isStopped(List.copyOf(lateSubscription.replies()).get(2));
            late.state().has("history", first);

            DrivenClient restarted = clientOf(list);
            reaches(restarted.subscribe(Query.ALL, 1, first), 2, 3);
            isStopped(restarted.subscribe(Query.ALL, 2, first).first());
            refuses(restarted, 2);
            reaches(restarted.subscribe(Query.ALL, cursor), 3);
            DrivenClient given = another();
            given.connect(List.of(list)).with("history", first.toString()).expect("connected");
            given.read(Query.ALL).expect("events").has("head", 3);
            isStopped(given.subscribe(Query.ALL, 2).first());
            reaches(given.subscribe(Query.ALL, 1), 2, 3);

            // It has now handed out the number 3 itself, which does not make a stored one good.
            isStopped(given.subscribe(Query.ALL, 3).first());
            isStopped(given.read(Query.ALL).with("after", 2).start().join());
            given.read(Query.ALL).with("consistency", "any").expect("events").has("head", 3);
            for (int tries = 0; tries < 2; tries++)
                given.number(tag("series"), fan).key(key).expect("accepted").has("last", 4);
            reaches(given.subscribe(Query.ALL, 3, second), 4);
            given.append(sale()).with("afterARead", true).expect("committed").has("cursor", cursor + 3);
        }
    }

    @Scenario
    void sellsEachSeatOnceThroughPowerCutsAndVouches() {
        try (LocalCluster own = LocalCluster.start(singleNode().nodes(3))) {
            UUID first = historyOf(own);
            client.connect(List.of(first + "@" + String.join(",", own.grpcAddresses())))
                    .expect("connected");
            Subscribed subscription = client.subscribe(Query.ALL, 0);
            var rush = new Rush(client, tag(""));
            try {
                for (int cuts = 0; cuts < 2; cuts++) {
                    rush.awaitMoreAnswers();
                    own.killAllAndLoseSeals();
                    vouchFor(own.voters().subList(0, 2), own);
                }
                rush.awaitMoreAnswers();
            } finally {
                rush.stop();
            }
            assertThat(own.leader().awaitReady().ancestors()).hasSize(2);
            client.state().has("history", historyOf(own));
            List<StoredEvent> log = cluster.at(own.leader(), Direct::wholeLog);
            rush.checkAgainst(log);
            subscription.delivers(log);
            long lastButOne =
                    List.copyOf(subscription.replies()).get(log.size() - 2).number("cursor");
            reaches(client.subscribe(Query.ALL, lastButOne), log.size());
        }
    }

    @Scenario
    void aSubscriptionCrossesATrueVouchThoughOnlyTheBaseHoldsItsLastEvent() {
        try (LocalCluster own = LocalCluster.start(singleNode().nodes(3))) {
            LocalNode base = own.leader();
            LocalNode laggard = own.allBut(base).getFirst();
            laggard.kill();
            client.connect(own.addressList()).expect("connected");
            Subscribed subscription = client.subscribe(Query.ALL, 0);
            client.append(sale()).expect("committed");
            reaches(subscription, 1);
            List<DrivenClient> witnesses = witnessesOf(own, 1);
            long term = client.state().number("term");
            own.killAllAndLoseSeals();
            // Or the base might have had time to note that the sale committed.
            for (String file : List.of("checkpoint-a", "checkpoint-b", "log/synced"))
                Folders.delete(base.dataDir().resolve(file));

            vouchFor(List.of(base, laggard), own);

            assertThat(base.awaitReady().ancestors().getFirst().sharedThrough().value())
                    .isZero();
            client.append(sale()).expect("committed");
            reaches(subscription, 1, 2);
            DrivenClient restarted = clientOf(String.join(",", own.addressList()));
            refuses(restarted, 1);
            reaches(restarted.subscribeWithTerm(Query.ALL, 1, term), 2);
            sellAfter(client, 1).expect("conflict").has("position", 2);
            witnesses.forEach(witness -> witness.append(sale()).expect("committed"));
        }
    }

    @Scenario
    void aFalseVouchStopsASubscriptionWhoseLastPositionTheBaseGaveToAnotherEvent() {
        try (LocalCluster own = LocalCluster.start(singleNode().nodes(3))) {
            LocalNode base = own.leader();
            List<LocalNode> rest = own.allBut(base);
            List<LocalNode> rolledBack = List.of(base, rest.getFirst());
            cluster.at(base, direct -> direct.settle(Append.of(sale())));
            rest.forEach(node -> node.await("the sale", status -> status.head().value() == 1));
            cluster.at(base, Direct::wholeLog);
            rest.forEach(LocalNode::pause);
            own.killAll();
            UnsentSale.leaveWith(base, List.of(sale()));
            rolledBack.forEach(node -> Folders.copy(node.dataDir(), snapshotOf(node)));
            rest.forEach(LocalNode::start);
            rest.forEach(LocalNode::awaitReady);
            client.connect(own.addressList()).expect("connected");
            Subscribed subscription = client.subscribe(Query.ALL, 0);
            client.append(sale()).expect("committed").has("last", 2);
            reaches(subscription, 1, 2);
            List<DrivenClient> witnesses = witnessesOf(own, 1, 2);
            own.killAllAndLoseSeals();
            for (LocalNode node : rolledBack) {
                Folders.delete(node.dataDir());
                Folders.copy(snapshotOf(node), node.dataDir());
            }

            vouchFor(rolledBack, own);

            assertThat(base.awaitReady()
                            .ancestors()
                            .getFirst()
                            .fork()
                            .position()
                            .value())
                    .isEqualTo(2);
            await("its subscription to end", () -> subscription.replies().size() > 2);
            isStopped(List.copyOf(subscription.replies()).get(2));
            // Their callers could use 2 as an `after`, and pass over the event that has it now.
            witnesses.forEach(
                    witness -> isStopped(witness.read(Query.ALL).start().join()));
            witnesses.forEach(
                    witness -> witness.append(sale()).timeout(BRIEFLY).expect("invalid", "unknown", "refused"));
            assertThat(base.awaitReady().head().value()).isEqualTo(2);
        }
    }

    /** Clients that have come to know the whole log, each in one way only. */
    private List<DrivenClient> witnessesOf(LocalCluster own, long... positions) {
        String list = String.join(",", own.addressList());
        DrivenClient reader = clientOf(list);
        DrivenClient subscriber = clientOf(list);
        reader.read(ofFan).expect("events").has("head", positions.length);
        reaches(subscriber.subscribe(Query.ALL, 0), positions);
        return List.of(reader, subscriber);
    }

    @Scenario
    void afterARestoreOnlyReadersCarryOnAndOnlyIfTheParentIsDead() {
        ClusterOptions options = singleNode();
        Path backup = options.dir().resolveSibling(tag("backup"));
        String address;
        UUID parent;
        Subscribed running;
        DrivenClient late;
        try (LocalCluster own = LocalCluster.start(options)) {
            address = own.leader().spec().grpc();
            parent = historyOf(own);
            client.connect(List.of(parent + "@" + address)).expect("connected");
            client.append(sale()).expect("committed");
            backUp(address, backup);
            running = client.subscribe(Query.ALL, 0);
            reaches(running, 1);
        }

        try (LocalCluster restored = restore(backup, address, "restored", "--parent-dead", "--keep-rules")) {
            late = clientOf(parent + "@" + address);
            late.append(sale()).expect("committed").has("last", 2);
            reaches(running, 1, 2);
            isStopped(client.append(sale()).start().join());
            reaches(late.subscribe(Query.ALL, 1, parent), 2);
            isStopped(late.subscribe(Query.ALL, 2, parent).first());
            assertThat(restored.leader().awaitReady().head().value()).isEqualTo(2);
        }

        try (LocalCluster rehearsal = restore(backup, address, "rehearsal")) {
            isStopped(clientOf(parent + "@" + address).append(sale()).start().join());
            isStopped(clientOf(address).subscribe(Query.ALL, 1, parent).first());
            isStopped(late.read(Query.ALL).start().join());
            assertThat(rehearsal.leader().awaitReady().head().value()).isEqualTo(1);
        }
    }

    @Scenario
    void aCursorNamesOneEventThroughTwoRestores() {
        ClusterOptions options = singleNode();
        Path firstBackup = options.dir().resolveSibling(tag("first-backup"));
        Path secondBackup = options.dir().resolveSibling(tag("second-backup"));
        String address;
        try (LocalCluster own = LocalCluster.start(options)) {
            address = own.leader().spec().grpc();
            client.connect(List.of(address)).expect("connected");
            client.append(sale()).expect("committed").has("cursor", 1);
            backUp(address, firstBackup);
            client.append(sale()).expect("committed").has("cursor", 2);
        }

        long kept;
        long lost;
        try (var _ = restore(firstBackup, address, "second", "--parent-dead", "--keep-rules")) {
            DrivenClient seller = clientOf(address);
            kept = sellAfter(seller, 1).expect("committed").has("last", 2).number("cursor");
            refuses(seller, 2);
            backUp(address, secondBackup);
            lost = sellAfter(clientOf(address), kept).expect("committed").number("cursor");
        }

        try (var _ = restore(secondBackup, address, "third", "--parent-dead", "--keep-rules")) {
            DrivenClient seller = clientOf(address);
            long last =
                    sellAfter(seller, kept).expect("committed").has("last", 3).number("cursor");
            refuses(seller, 2);
            refuses(seller, 3);
            refuses(seller, lost);
            sellAfter(seller, kept).expect("conflict").has("position", 3);
            Reply all = seller.read(Query.ALL).expect("events").has("head", 3).has("cursor", last);
            assertThat(all.json()
                            .get("events")
                            .valueStream()
                            .map(event -> event.get("cursor").asLong()))
                    .containsExactly(1L, kept, last);
            reaches(seller.subscribe(Query.ALL, kept), 3);
            seller.append(sale()).with("afterARead", true).expect("committed").has("cursor", last + 1);
        }
    }

    private void refuses(DrivenClient caller, long lost) {
        isStopped(sellAfter(caller, lost).start().join());
        isStopped(caller.read(Query.ALL).with("after", lost).start().join());
        isStopped(caller.subscribe(Query.ALL, lost).first());
    }

    private DrivenClient.Command sellAfter(DrivenClient caller, long cursor) {
        return caller.append(sale()).onlyIf(Clause.noneAfter(ofSeat, Position.of(cursor)));
    }

    private static void backUp(String addresses, Path to) {
        CommandRun.of("backup", to.toString(), "--connect", addresses, "--timeout", "120")
                .succeeded();
    }

    private LocalCluster restore(Path backup, String grpc, String name, String... more) {
        Path dir = backup.resolveSibling(tag(name));
        List<String> words = new ArrayList<>(
                List.of("restore", backup.toString(), "--dir", dir.toString(), "--nodes", "1", "--base-port", "0"));
        words.addAll(List.of(more));
        CommandRun.of(words.toArray(String[]::new)).succeeded();
        return LocalCluster.start(
                ClusterOptions.in(dir).light().customise(spec -> TwoLocalClustersTest.listeningAt(grpc, spec)));
    }

    private static void vouchFor(List<LocalNode> survivors, LocalCluster own) {
        survivors.forEach(LocalNode::start);
        survivors.forEach(node -> node.await("it to have its history", status -> status.history() != null));
        CommandRun.of("member", "vouch", "--all", "--dir", own.dir().toString(), "--timeout", "120")
                .succeeded();
        survivors.forEach(LocalNode::awaitReady);
    }

    private static Path snapshotOf(LocalNode node) {
        return node.dataDir().resolveSibling("snapshot-of-" + node.id());
    }

    private static UUID historyOf(LocalCluster nodes) {
        return Objects.requireNonNull(nodes.leader().awaitReady().history());
    }

    private Event sale() {
        return Event.of("SeatSold", seat);
    }

    private DrivenClient another() {
        DrivenClient another = new DrivenClient(newRunner());
        others.add(another);
        return another;
    }

    private DrivenClient clientOf(String... addresses) {
        DrivenClient another = another();
        another.connect(List.of(addresses)).expect("connected");
        return another;
    }

    private static void reaches(Subscribed subscription, long... positions) {
        await("the subscription's events", () -> {
            subscription.replies().forEach(reply -> reply.is("event"));
            return subscription.replies().size() >= positions.length;
        });
        assertThat(subscription.replies().stream()
                        .mapToLong(reply -> reply.number("position"))
                        .toArray())
                .containsExactly(positions);
    }

    private static void isStopped(Reply reply) {
        reply.is("invalid").has("kind", "OTHER_HISTORY");
    }
}
