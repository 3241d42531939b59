package io.kestrel.node.oldlog;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DroppedEntries;
import io.kestrel.log.read.Stretch;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.model.Member;
import io.kestrel.node.work.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a small replica gets what it has dropped. The archive comes first, since it spares the other nodes; then the parent,
 * the followers and the leader. One that has just failed is asked last.
 */
final class OldLogSources implements DroppedEntries.Source, AutoCloseable {
    /** Short enough that a reader still gets its answer from the next source. */
    static final Duration LONGEST_SILENCE = Duration.ofMillis(1_500);

    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Each holds a stretch a few times over while it checks it. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 2, 32);

    private static final int MOST_QUEUED = 1024;

    interface Source {
        String name();

        /** Blocks. They are not checked. */
        List<LogEntry> entries(Waypoints.Interval interval) throws IOException;
    }

    interface Question<S, T> {
        T to(S source) throws IOException;
    }

    private record Failure(String why, long atNanos) {}

    private final Consensus consensus;
    private final PeerNetwork network;
    private final @Nullable OldLogArchive archive;
    private final ThreadPoolExecutor threads = newPool("kestrel-old-log-", THREADS, MOST_QUEUED);
    private final Map<String, Failure> failures = new ConcurrentHashMap<>();
    private final AtomicLong archiveBytes = new AtomicLong();
    private final AtomicLong peerBytes = new AtomicLong();
    private final AtomicLong failedFetches = new AtomicLong();

    OldLogSources(Consensus consensus, PeerNetwork network, @Nullable OldLogArchive archive) {
        this.consensus = consensus;
        this.network = network;
        this.archive = archive;
    }

    @Override
    public CompletableFuture<Stretch> fetch(Waypoints.Interval interval) {
        long askedNanos = System.nanoTime();
        return submit(threads, () -> {
                    // Otherwise a backlog from while the sources were away would keep new readers waiting.
                    if (System.nanoTime() - askedNanos > DroppedEntries.PATIENCE.toNanos())
                        throw new IOException("too many fetches are waiting");
                    return askInTurn(
                            Stream.<Source>concat(Stream.ofNullable(archive), peers()),
                            source -> fetch(interval, source));
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) failedFetches.incrementAndGet();
                });
    }

    /** Blocks. */
    <T> T askPeers(Question<OldLogPeer, T> question) throws IOException {
        return askInTurn(peers(), question);
    }

    List<String> warnings() {
        return failures.entrySet().stream()
                .filter(failure -> isShunned(failure.getKey()))
                .map(failure ->
                        "it cannot fetch old events from %s: %s".formatted(failure.getKey(), failure.getValue().why))
                .sorted()
                .toList();
    }

    Map<String, Object> details() {
        return Map.of(
                "archiveBytes", archiveBytes.get(), "peerBytes", peerBytes.get(), "failedFetches", failedFetches.get());
    }

    @Override
    public void close() {
        threads.shutdown();
    }

    static ThreadPoolExecutor newPool(String name, int threads, int mostQueued) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(mostQueued),
                Thread.ofPlatform().name(name, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    static <T> CompletableFuture<T> submit(ThreadPoolExecutor pool, Callable<T> work) {
        var answer = new CompletableFuture<T>();
        try {
            pool.execute(() -> {
                try {
                    answer.complete(work.call());
                } catch (Exception | Error failure) {
                    answer.completeExceptionally(failure);
                }
            });
        } catch (RejectedExecutionException _) {
            answer.completeExceptionally(pool.isShutdown() ? Unavailable.stopping() : Unavailable.overloaded());
        }
        return answer;
    }

    private Stretch fetch(Waypoints.Interval interval, Source source) throws IOException {
        if (!(Stretch.verified(interval, source.entries(interval)) instanceof Stretch stretch))
            throw new IOException("its entries after %d do not fit the hash chain"
                    .formatted(interval.before().index()));
        (source instanceof OldLogArchive ? archiveBytes : peerBytes).addAndGet(interval.bytes());
        return stretch;
    }

    private <S extends Source, T> T askInTurn(Stream<S> sources, Question<S, T> question) throws IOException {
        List<String> reasons = new ArrayList<>();
        Map<Boolean, List<S>> byShunning =
                sources.collect(Collectors.partitioningBy(source -> isShunned(source.name())));
        for (S source : Stream.of(false, true)
                .flatMap(shunned -> byShunning.getOrDefault(shunned, List.of()).stream())
                .toList()) {
            try {
                T answer = question.to(source);
                failures.remove(source.name());
                return answer;
            } catch (IOException | RuntimeException failure) {
                failures.put(source.name(), new Failure(String.valueOf(failure.getMessage()), System.nanoTime()));
                reasons.add(source.name() + ": " + failure.getMessage());
            }
        }
        throw new IOException(reasons.isEmpty() ? "it knows of no other node yet" : String.join("; ", reasons));
    }

    private boolean isShunned(String source) {
        return failures.get(source) instanceof Failure last && System.nanoTime() - last.atNanos < SHUN_NANOS;
    }

    private Stream<OldLogPeer> peers() {
        Member leader = consensus.leader();
        List<Member> voters = new ArrayList<>(consensus.members());
        Collections.shuffle(voters);
        voters.sort(Comparator.comparing(voter -> leader != null && voter.id().equals(leader.id())));
        if (consensus.upstream() instanceof Member parent) {
            voters.removeIf(voter -> voter.id().equals(parent.id()));
            voters.addFirst(parent);
        }
        return voters.stream().map(member -> new OldLogPeer(member, network));
    }
}
