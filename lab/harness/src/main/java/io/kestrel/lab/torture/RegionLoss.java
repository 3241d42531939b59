package io.kestrel.lab.torture;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.Scan;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.archive.ReplacedArchive;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Every voter dies under load, and copies of the read replicas are promoted to a cluster of three. The old voters then return and go on
 * with the recorded clients, so their log is the judge of the new cluster's.
 *
 * @param archive null if the round has none
 */
record RegionLoss(
        Rig rig,
        Workload workload,
        HistoryWriter history,
        Path folder,
        @Nullable String archive) {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final int EVENTS_TO_CONTEST = 200;

    /** The first replica stops early, so that the promoted logs differ. Returns the furthest position that one had served. */
    long strike() {
        long served = stopAndCopy(0);
        workload.awaitNextCommit();
        rig.machines().forEach(Machine::kill);
        for (int i = 1; i < sources().size(); i++) served = Math.max(served, stopAndCopy(i));
        return served;
    }

    /** A small replica that has no archive may drop what the archive lacks, and its promotion is then rightly refused. */
    List<Machine> sources() {
        return rig.replicas().stream()
                .filter(replica -> {
                    List<String> arguments = replica.node().spec().arguments();
                    return !arguments.contains("--keep-local") || arguments.contains("--archive");
                })
                .limit(3)
                .toList();
    }

    private long stopAndCopy(int source) {
        Machine replica = sources().get(source);
        long served = replica.node()
                .status()
                .map(NodeStatus::head)
                .orElse(Position.START)
                .value();
        replica.stopPolitely();
        Folders.copy(replica.node().dataDir(), copyOf(source));
        return served;
    }

    private Path copyOf(int source) {
        return folder.resolveSibling("to-promote-" + source);
    }

    /** While the voters are dead. Null if a command failed. */
    @Nullable
    LocalCluster promote() {
        LocalCluster next = LocalCluster.prepare(ClusterOptions.in(folder).light());
        next.save();
        for (LocalNode voter : next.nodes()) {
            Folders.copy(copyOf((voter.spec().number() - 1) % sources().size()), voter.dataDir());
            // The faulty network's proxies go on listening for the dead, and it may have cut a replica off for any
            // time.
            List<String> words = new ArrayList<>(List.of(
                    "promote",
                    "--data",
                    voter.dataDir().toString(),
                    "--old-voters-stopped",
                    "--addresses-reused",
                    "--lost-at=" + Instant.EPOCH,
                    "--keep-rules"));
            if (archive != null) words.addAll(List.of("--archive", archive));
            var said = new StringWriter();
            var out = new PrintWriter(said, true);
            boolean promoted = Main.run(out, out, words.toArray(String[]::new)) == 0;
            history.observe(Promise.HEALS_BY_ITSELF, promoted, "the promotion of a replica said: " + said);
            if (!promoted) return null;
            keepFromTheArchive(voter);
        }
        return next;
    }

    /** It would mark the archive, and so stop the old voters. And it has no credentials, so it would look for some elsewhere. */
    private static void keepFromTheArchive(LocalNode promoted) {
        try {
            ReplacedArchive.forget(promoted.dataDir());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Once the load has ended. Returns the fork point, or 0 if there is no new cluster. */
    long check(LocalCluster next, long served) {
        try (next;
                var runtime = ClientRuntime.start(1)) {
            next.startAll();
            next.found();
            next.awaitReady();
            NodeStatus promoted = next.leader().awaitReady();
            Ancestor parent = promoted.ancestors().getFirst();
            Position fork = parent.fork().position();
            history.observe(
                    Promise.DURABLE,
                    fork.value() >= served,
                    "a replica had served %d events, and its promotion kept %s".formatted(served, fork));
            Optional<Long> old =
                    digest(workload.handle(rig.machines().getFirst().id()), fork);
            for (LocalNode voter : next.nodes()) {
                try (var node = NodeHandle.open(runtime, voter.spec().grpc())) {
                    history.observe(
                            Promise.LOGS_ARE_IDENTICAL,
                            old.isPresent() && digest(node, fork).equals(old),
                            "the promoted log of " + voter + " is not the old one up to " + fork);
                }
            }
            try (var client = KestrelClient.builder(next.addressList())
                    .runtime(runtime)
                    .timeout(LIMIT)
                    .build()) {
                contest(client, client.positionIn(Objects.requireNonNull(promoted.history()), fork));
            }
            return fork.value();
        } catch (ClusterException stuck) {
            history.observe(
                    Promise.HEALS_BY_ITSELF, false, "the promoted cluster does not serve: " + stuck.getMessage());
            return 0;
        }
    }

    /** The last events are those that came from the archive or from another replica, and the index must have them too. */
    private void contest(KestrelClient client, Position fork) {
        Read last =
                Read.of(Selection.events(Query.ALL).backwards().startingAt(fork).limit(EVENTS_TO_CONTEST));
        for (StoredEvent stored : client.read(last).first().events()) {
            if (stored.event().tags().isEmpty()) continue;
            var missed = new Clause(
                    Query.tagged(stored.event().tags().getFirst()),
                    stored.position().previous(),
                    0);
            AppendResult answer = client.append(Append.of(Event.of("Rival")).onlyIf(missed));
            history.observe(
                    Promise.CONDITIONAL,
                    answer instanceof AppendResult.Conflict,
                    "after a promotion, a rival of the event at " + stored.position() + " got " + answer);
        }
        AppendResult answer = client.append(Append.of(Event.of("AfterThePromotion")));
        history.observe(
                Promise.HEALS_BY_ITSELF,
                answer instanceof AppendResult.Committed sale && sale.first().isAfter(fork),
                "the first append after a promotion got " + answer);
    }

    private static Optional<Long> digest(NodeHandle node, Position through) {
        var found = new AtomicReference<@Nullable Long>();
        Patience.within(LIMIT, () -> {
            try (Scan scan = node.scan(Selection.events(Query.ALL), Consistency.FRESH)) {
                long digest = 0;
                // The two clusters have no cursor in common for the position after it.
                for (StoredEvent stored : scan) {
                    if (stored.position().isAfter(through)) break;
                    digest = 1_000_003 * digest + stored.hashCode();
                }
                found.set(digest);
                return true;
            } catch (UnavailableException _) {
                return false;
            }
        });
        return Optional.ofNullable(found.get());
    }
}
