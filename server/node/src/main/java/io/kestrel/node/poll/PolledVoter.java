package io.kestrel.node.poll;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Another voter, as the leader asks it. It belongs to the thread of {@link CrossCheck}. */
final class PolledVoter {
    /** It fills a usual packet. */
    static final int LEAST_LARGE_BYTES = 1500;

    private static final int BUNDLE_BYTES = 64 << 10;

    /** A call keeps its groups in memory although another voter has agreed on them, and they are not charged for any more. */
    static final long MOST_UNANSWERED_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** Beyond the time that the voter is given. */
    private static final Duration CALL_MARGIN = Duration.ofSeconds(2);

    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(750);
    private static final long BETWEEN_PROBES_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Until the next probe has certainly ended. */
    private static final long SILENCE_LASTS_NANOS = 2 * PROBE_TIMEOUT.toNanos();

    interface Listener {
        void onOpinion(OpenQuestion question, PolledVoter voter, Opinion opinion);
    }

    final Member member;
    private final NodeEnvironment env;
    private final Peers network;
    private final long roomBytes;
    private final Executor ownThread;
    private final Listener listener;
    private final Queue<OpenQuestion> unsent = new ArrayDeque<>();

    /** Calls that share room. Slow and large ones must not keep quick ones out, nor one token's another's. */
    private record Kind(boolean isQuick, boolean isLarge, long token) {
        static Kind of(OpenQuestion question) {
            return new Kind(
                    question.isQuick, question.bytes() > BUNDLE_BYTES, question.isQuick ? 0 : question.caller.token());
        }
    }

    private final Map<Kind, Long> unansweredBytes = new HashMap<>();

    private boolean isProbed;
    private boolean failedItsProbe;
    private boolean hasALargeProbe;
    private boolean owesALargeAnswer;
    private long probedLargeNanos;
    private long probedNanos;

    PolledVoter(
            NodeEnvironment env, Member member, Peers network, long roomBytes, Executor ownThread, Listener listener) {
        this.env = env;
        this.probedLargeNanos = env.nanoTime() - BETWEEN_PROBES_NANOS;
        this.probedNanos = env.nanoTime() - SILENCE_LASTS_NANOS;
        this.member = member;
        this.network = network;
        this.roomBytes = roomBytes;
        this.ownThread = ownThread;
        this.listener = listener;
    }

    String id() {
        return member.id();
    }

    /** Unless it has a stance already. */
    void ask(OpenQuestion question) {
        if (question.stances.putIfAbsent(id(), OpenQuestion.Stance.ASKED) == null) unsent.add(question);
    }

    /** @param indexed where this node's index ends */
    void send(ChainHead indexed) {
        List<OpenQuestion> bundle = new ArrayList<>();
        int bytes = 0;
        while (unsent.poll() instanceof OpenQuestion question) {
            if (question.isQuick) {
                bundle.add(question);
                bytes += question.bytes();
            } else {
                call(List.of(question), indexed);
            }
            if (bytes >= BUNDLE_BYTES || (unsent.isEmpty() && !bundle.isEmpty())) {
                call(bundle, indexed);
                bundle = new ArrayList<>();
                bytes = 0;
            }
        }
    }

    private void call(List<OpenQuestion> questions, ChainHead indexed) {
        var answered = opinionsOf(questions, indexed);
        int bytes = answered.isDone()
                ? 0
                : questions.stream().mapToInt(OpenQuestion::bytes).sum();
        for (OpenQuestion question : questions) question.callBytes = Math.max(question.callBytes, bytes);
        Kind kind = Kind.of(questions.getFirst());
        addUnanswered(kind, bytes);
        var _ = answered.whenCompleteAsync(
                (opinions, failure) -> {
                    addUnanswered(kind, -bytes);
                    if (failure == null) failedItsProbe = false;
                    if (failure == null && bytes >= LEAST_LARGE_BYTES) owesALargeAnswer = false;
                    for (int i = 0; i < questions.size(); i++)
                        listener.onOpinion(
                                questions.get(i), this, failure == null ? opinions.get(i) : Opinion.None.BUSY);
                },
                ownThread);
    }

    private CompletableFuture<List<Opinion>> opinionsOf(List<OpenQuestion> questions, ChainHead indexed) {
        int groups = questions.size();
        long nowNanos = env.nanoTime();
        if (isSilent(nowNanos) || !hasRoomFor(Kind.of(questions.getFirst())))
            return CompletableFuture.failedFuture(Unavailable.overloaded());
        List<PollRequest.Part> parts =
                questions.stream().map(question -> question.toPart(nowNanos)).toList();
        OpenQuestion first = questions.getFirst();
        var request = new PollRequest(first.isQuick, indexed.position(), indexed.timestampMillis(), parts);
        Duration timeout = CALL_MARGIN.plusNanos(
                first.isQuick ? 0 : Math.max(0, parts.getFirst().nanosLeft()));
        PeerNetwork.Lane lane = first.bytes() > BUNDLE_BYTES ? PeerNetwork.Lane.BULK : PeerNetwork.Lane.CALLS;
        return network.call(
                        member.peerAddress(),
                        lane,
                        PeerServices.POLL_FINDINGS,
                        request.encode(),
                        request.tail(),
                        timeout)
                .thenApply(reply -> Opinion.decode(reply, groups));
    }

    private void addUnanswered(Kind kind, long bytes) {
        unansweredBytes.merge(kind, bytes, Long::sum);
        unansweredBytes.remove(kind, 0L);
    }

    /** A token may hold only as much as is still free. */
    private boolean hasRoomFor(Kind kind) {
        long ownBytes = unansweredBytes.getOrDefault(kind, 0L);
        if (kind.isQuick) return ownBytes <= roomBytes;
        long usedBytes = unansweredBytes.entrySet().stream()
                .filter(other -> !other.getKey().isQuick && other.getKey().isLarge == kind.isLarge)
                .mapToLong(Map.Entry::getValue)
                .sum();
        return ownBytes <= 2 * roomBytes - usedBytes;
    }

    /** Tells a voter that is gone from one that is still counting. */
    void probe(long nowNanos) {
        if (isProbed || nowNanos - probedNanos < BETWEEN_PROBES_NANOS) return;
        isProbed = true;
        byte[] request = new PollRequest(true, 0, 0, List.of()).encode();
        var _ = network.call(member.peerAddress(), PeerServices.POLL_FINDINGS, request, PROBE_TIMEOUT)
                .whenCompleteAsync(
                        (_, failure) -> {
                            isProbed = false;
                            failedItsProbe = failure != null;
                            probedNanos = env.nanoTime();
                        },
                        ownThread);
    }

    /** Its failure is no silence, since small questions may still pass. */
    void probeWithALargeCall(int bytes, long nowNanos) {
        if (hasALargeProbe || nowNanos - probedLargeNanos < BETWEEN_PROBES_NANOS) return;
        hasALargeProbe = true;
        owesALargeAnswer = true;
        var _ = network.call(
                        member.peerAddress(),
                        PeerServices.POLL_FINDINGS,
                        PollRequest.largeProbe(bytes, env.randomLong()),
                        PROBE_TIMEOUT)
                .whenCompleteAsync(
                        (_, failure) -> {
                            hasALargeProbe = false;
                            if (failure == null) owesALargeAnswer = false;
                            probedLargeNanos = env.nanoTime();
                        },
                        ownThread);
    }

    /** Whether it has answered no large call since the last such probe. */
    boolean owesALargeAnswer() {
        return owesALargeAnswer;
    }

    boolean isSilent(long nowNanos) {
        return failedItsProbe && nowNanos - probedNanos < SILENCE_LASTS_NANOS;
    }
}
