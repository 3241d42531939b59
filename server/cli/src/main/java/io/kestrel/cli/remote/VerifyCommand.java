package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Verification;
import io.kestrel.node.heal.FolderCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        sortOptions = false,
        description = "Read all the data of a running cluster, or of a stopped node's folder, and check it.",
        footer = """

        Running nodes check themselves one after the other, repair what they can, and
        compare their hash chains. A folder is only read.

        Examples:
          kestrel verify
          kestrel verify --connect 10.0.0.1:50051
          kestrel verify --data /var/lib/kestrel

        Exit codes:
          0 all is sound, 1 something is not, 4 no node answers""")
public final class VerifyCommand implements Callable<Integer> {
    @Option(names = "--data", paramLabel = "DIR", description = "Check this data folder instead of a cluster.")
    @Nullable
    Path data;

    @Parameters(arity = "0..1", paramLabel = "DIR", description = "The same as --data.")
    @Nullable
    Path folder;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() {
        Path named = data != null ? data : folder;
        return (named != null ? checkFolder(named) : checkCluster()) ? ExitCode.OK : ExitCode.FAILED;
    }

    private boolean checkFolder(Path named) {
        var bytes = new AtomicLong();
        var result = new CompletableFuture<FolderCheck>();
        Progress.during(
                () -> result.complete(read(named, bytes)), output, () -> "read %,d MB".formatted(bytes.get() >> 20));
        FolderCheck check = result.join();
        boolean sound = check.problems().isEmpty();
        ChainHead head = check.last().chain();
        output.result(
                () -> "%s: %s. %,d segments, %,d entries, head %d, hash %s"
                                .formatted(
                                        named,
                                        sound ? "sound" : "DAMAGED",
                                        check.segments(),
                                        check.last().index(),
                                        head.position(),
                                        head.hash())
                        + lines("problem", check.problems())
                        + lines("note", check.notes())
                        + (sound ? "" : "\n" + check.remedy()),
                () -> json(Map.of(
                        "folder",
                        named.toString(),
                        "sound",
                        sound,
                        "head",
                        head.position(),
                        "hash",
                        head.hash().toString(),
                        "problems",
                        check.problems(),
                        "notes",
                        check.notes())));
        return sound;
    }

    private static FolderCheck read(Path named, AtomicLong bytes) {
        try {
            return FolderCheck.of(named, bytes::addAndGet);
        } catch (IOException e) {
            throw new CommandFailure(ExitCode.FAILED, "Cannot read " + named + ": " + e);
        }
    }

    private boolean checkCluster() {
        ClusterProbe probe = ClusterProbe.ofOneCluster(connection);
        probe.notes().forEach(output::note);
        var ids = new TreeSet<String>();
        probe.voters().forEach(member -> ids.add(member.id()));
        probe.statuses().forEach(status -> ids.add(status.node()));
        boolean sound = true;
        for (String id : ids) {
            Verification found = inHistory(verify(probe, id), probe);
            output.result(() -> describe(found), () -> toJson(found));
            sound &= found.isSound();
        }
        return sound;
    }

    private Verification verify(ClusterProbe probe, String id) {
        var result = new CompletableFuture<Verification>();
        try {
            new AdminCall(connection, output)
                    .askInAnyHistory(probe, id, id + " is reading its data", admin -> result.complete(admin.verify()));
            return result.join();
        } catch (CommandFailure | UnavailableException failure) {
            return new Verification(
                    id,
                    Position.START,
                    "unknown",
                    false,
                    0,
                    List.of(),
                    List.of("not checked: " + failure.getMessage()));
        }
    }

    /** Nodes of two histories do not compare chains, so each side could find itself sound. */
    private static Verification inHistory(Verification found, ClusterProbe probe) {
        UUID clusters = probe.bestInformed().map(NodeStatus::history).orElse(null);
        UUID own = probe.statusOf(found.node()).map(NodeStatus::history).orElse(null);
        if (clusters == null || own == null || own.equals(clusters)) return found;
        List<String> problems = new ArrayList<>(found.problems());
        problems.add("it holds history %s, and other nodes hold %s".formatted(own, clusters));
        return new Verification(
                found.node(), found.head(), found.hash(), false, found.bytesRead(), found.repaired(), problems);
    }

    private static String describe(Verification found) {
        return "%s: %s. Read %,d bytes; head %s, hash %s"
                        .formatted(
                                found.node(),
                                found.isSound() ? "sound" : "NOT SOUND",
                                found.bytesRead(),
                                found.head(),
                                found.hash())
                + lines("repaired", found.repaired())
                + lines("problem", found.problems());
    }

    private static JsonNode toJson(Verification found) {
        return json(Map.of(
                "node",
                found.node(),
                "sound",
                found.isSound(),
                "head",
                found.head().value(),
                "hash",
                found.hash(),
                "bytesRead",
                found.bytesRead(),
                "repaired",
                found.repaired(),
                "problems",
                found.problems()));
    }

    private static JsonNode json(Map<String, Object> fields) {
        return new ObjectMapper().valueToTree(new TreeMap<>(fields));
    }

    private static String lines(String label, List<String> texts) {
        return texts.stream().map(text -> "\n  " + label + ": " + text).collect(Collectors.joining());
    }
}
