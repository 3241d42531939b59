package io.kestrel.lab.bench.floor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One process of the floor. {@link Floor} sends it commands on standard input, and gets one line back for each. */
public final class FloorNode implements CommitListener {
    /** The load runs in the leader and cannot follow another, so a stall must show as a wait and not as an election. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

    private final SegmentLog log;
    private final Consensus consensus;
    private final FloorLoad load;
    private CompletableFuture<FloorResult> result = new CompletableFuture<>();

    private FloorNode(String id, Path folder, Map<String, String> voters, long seed) throws IOException {
        String address = Objects.requireNonNull(voters.get(id));
        Files.createDirectories(folder);
        log = SegmentLog.open(folder.resolve("log"), LogOptions.defaults());
        PeerNetwork network = PeerNetwork.open(
                PeerOptions.of("floor", new Member(id, address, "", "", true), Deployment.listening(address)));
        ConsensusOptions options = ConsensusOptions.of(folder, voters)
                .withElectionTimeout(LONGEST_STALL)
                .withDiskStallLimit(LONGEST_STALL);
        consensus = Consensus.open(options, log, network, FloorNode::halt);
        load = new FloorLoad(consensus, seed);
    }

    /** Takes its id, its folder, the seed, and then each voter as {@code id=host:port}. */
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(failure));
        Map<String, String> voters = Arrays.stream(arguments, 3, arguments.length)
                .map(voter -> voter.split("="))
                .collect(Collectors.toMap(voter -> voter[0], voter -> voter[1]));
        var node = new FloorNode(arguments[0], Path.of(arguments[1]), voters, Long.parseLong(arguments[2]));
        // Libraries may print, and must not be taken for an answer.
        var answers = System.out;
        System.setOut(System.err);
        node.consensus.start(node);
        var commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = commands.readLine(); line != null; line = commands.readLine()) {
            answers.println(Floor.ANSWER + node.answer(line.split(" ")));
        }
        Runtime.getRuntime().halt(0);
    }

    @Override
    public void onApply(long index, long term, byte @Nullable [] batch) {
        if (batch != null) load.onApplied();
    }

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}

    @Override
    public void onHistoryChange(HistoryChange change) {
        halt(new IllegalStateException("nobody accepts a loss on the floor"));
    }

    private Object answer(String[] command) throws IOException {
        return switch (command[0]) {
            case "found" ->
                consensus.found().handle((history, failure) -> failure == null).join();
            case "role" -> consensus.confirmed() ? consensus.role() : "UNCONFIRMED";
            case "load" -> {
                result = CompletableFuture.supplyAsync(() -> load.run(
                        Double.parseDouble(command[1]), Duration.parse(command[2]), Duration.parse(command[3])));
                yield "started";
            }
            case "appends" -> load.appends.sum();
            case "recent" -> load.recent.takeP99Ms();
            case "result" -> new ObjectMapper().writeValueAsString(result.join());
            case "head" -> log.head();
            case "chain" -> chainOnDisk();
            default -> throw new IllegalArgumentException("unknown command " + command[0]);
        };
    }

    /** Reads every batch back, and follows the hash chain as far as it holds. */
    private ChainHead chainOnDisk() {
        ChainHead head = ChainHead.EMPTY;
        for (long index = 1; index <= log.lastIndex(); index++) {
            LogEntry entry = log.entry(index);
            if (entry.kind() == LogEntry.Kind.BATCH) head = head.after(Batch.parse(entry.payload()));
        }
        return head;
    }

    private static void halt(Throwable failure) {
        LoggerFactory.getLogger(FloorNode.class).error("The floor's node cannot go on", failure);
        Runtime.getRuntime().halt(1);
    }
}
