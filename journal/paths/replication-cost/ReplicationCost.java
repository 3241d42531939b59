import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * One of three voters with nothing on top. The leader proposes 20 KB each millisecond; after that each follower sends itself 2,000
 * calls of 10 KB a second. Start three: java -cp CLASSES ReplicationCost.java NUMBER FOLDER BASE_PORT
 */
public class ReplicationCost implements CommitListener {
    static final int WARM_UP = 15_000, MEASURED = 5_000, SERVICE = 200;
    final long[] waits = new long[MEASURED];
    final Semaphore ended = new Semaphore(0);
    long[] before;
    int count;
    String role = "follower";

    public static void main(String[] words) throws Exception {
        Map<String, String> voters = new TreeMap<>();
        for (int i = 1; i <= 3; i++) voters.put("n" + i, "127.0.0.1:" + (Integer.parseInt(words[2]) + i));
        String id = "n" + words[0];
        Path folder = Files.createDirectories(Path.of(words[1], id));
        var network = PeerNetwork.open(PeerOptions.of("cost", new Member(id, voters.get(id), "", "", true), voters.get(id)));
        var log = SegmentLog.open(folder.resolve("log"), LogOptions.defaults());
        var options = ConsensusOptions.of(folder, voters).withElectionTimeout(Duration.ofSeconds(2));
        var consensus = Consensus.open(options, log, network, Throwable::printStackTrace);
        var node = new ReplicationCost();
        network.serve(SERVICE, _ -> CompletableFuture.completedFuture(new byte[500]));
        consensus.start(node);
        while (id.equals("n1") && consensus.found().handle((_, failure) -> failure != null).join()) Thread.sleep(100);
        while (!consensus.confirmed()) Thread.sleep(100);
        Thread.sleep(1000);
        if (consensus.role().toString().equals("LEADER")) {
            node.role = "leader";
            ChainHead tip = ChainHead.EMPTY;
            byte[] data = new byte[20_000];
            new Random().nextBytes(data);
            var appends = List.of(EncodedAppend.of("key", List.of(Event.of("A", List.of("t"), io.kestrel.model.Data.copyOf(data)))));
            for (long i = 0, due = System.nanoTime(); i < WARM_UP + MEASURED; i++) {
                LockSupport.parkNanos((due += 1_000_000) - System.nanoTime());
                // All three share this clock.
                Batch batch = Batch.seal(tip, consensus.term(), System.nanoTime(), appends);
                tip = batch.head();
                consensus.propose(consensus.term(), batch.bytes(), () -> System.exit(1));
            }
            Thread.sleep(12_000);
        } else {
            node.ended.acquire();
            byte[] bundle = new byte[10_000];
            for (long i = 0, due = System.nanoTime(); i < WARM_UP + MEASURED; i++) {
                LockSupport.parkNanos((due += 500_000) - System.nanoTime());
                long began = System.nanoTime();
                network.call(voters.get(id), Lane.CALLS, SERVICE, bundle, Duration.ofSeconds(5)).thenRun(() -> node.onDone("call", began));
            }
            node.ended.acquire();
        }
        Runtime.getRuntime().halt(0);
    }

    synchronized void onDone(String what, long beganNanos) {
        if (++count == WARM_UP) before = used();
        if (count > WARM_UP) waits[count - WARM_UP - 1] = (System.nanoTime() - beganNanos) / 1000;
        if (count < WARM_UP + MEASURED) return;
        long[] after = used();
        Arrays.sort(waits);
        System.out.printf("RESULT %-8s %s: %d us, %.1f switches, %d bytes; p50 %d, p99 %d us%n", role, what,
                (after[0] - before[0]) / 1000 / MEASURED, (double) (after[1] - before[1]) / MEASURED,
                (after[2] - before[2]) / MEASURED, waits[MEASURED / 2], waits[MEASURED * 99 / 100]);
        count = 0;
        ended.release();
    }

    /** Processor time and turns on a core, without the compilers', and bytes allocated. */
    static long[] used() {
        long[] used = {0, 0, ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes()};
        for (var thread : new java.io.File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(thread.toPath().resolve("comm")).contains("Compiler")) continue;
                String[] fields = Files.readString(thread.toPath().resolve("schedstat")).strip().split(" ");
                used[0] += Long.parseLong(fields[0]);
                used[1] += Long.parseLong(fields[2]);
            } catch (java.io.IOException hasEnded) {
                // It took no part.
            }
        }
        return used;
    }

    public void onApply(long index, long term, byte[] batch) {
        if (index == 100) used();
        if (batch != null) onDone("batch", Batch.parseChecksummed(batch).head().timestampMillis());
    }

    public void onLeaderStart(long term) {}

    public void onLeaderStop() {}

    public void onHistoryChange(HistoryChange change) {}
}
