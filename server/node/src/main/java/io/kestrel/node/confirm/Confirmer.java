package io.kestrel.node.confirm;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Another voter, as the leader asks it. It belongs to the thread of {@link CrossCheck}. */
final class Confirmer {
    private static final int FIRST_PROTOCOL = 5;
    private static final int BUNDLE_BYTES = 64 << 10;

    /** A call keeps its groups in memory although another voter has confirmed them, and they are not charged for any more. */
    private static final long MOST_UNANSWERED_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** Beyond the time that the voter is given. */
    private static final Duration CALL_MARGIN = Duration.ofSeconds(2);

    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(750);
    private static final long BETWEEN_PROBES_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Until the next probe has certainly ended. */
    private static final long SILENCE_LASTS_NANOS = 2 * PROBE_TIMEOUT.toNanos();

    interface Listener {
        void onOpinion(OpenQuestion question, Confirmer voter, Opinion opinion);
    }

    final Member member;
    private final PeerNetwork network;
    private final Executor ownThread;
    private final Listener listener;
    private final Queue<OpenQuestion> unsent = new ArrayDeque<>();

    /** Of small groups, and of large ones, which must not keep those out. */
    private final long[] unansweredBytes = new long[2];

    private boolean isProbed;
    private boolean failedItsProbe;
    private long probedNanos = System.nanoTime() - SILENCE_LASTS_NANOS;

    Confirmer(Member member, PeerNetwork network, Executor ownThread, Listener listener) {
        this.member = member;
        this.network = network;
        this.ownThread = ownThread;
        this.listener = listener;
    }

    String id() {
        return member.id();
    }

    boolean isOfEarlierRelease() {
        return network.versionsAt(member.peerAddress()) instanceof Versions its
                && its.newestProtocol() < FIRST_PROTOCOL;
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
        long bytes = answered.isDone()
                ? 0
                : questions.stream().mapToLong(OpenQuestion::bytes).sum();
        int kind = kindOf(questions);
        unansweredBytes[kind] += bytes;
        var _ = answered.whenCompleteAsync(
                (opinions, failure) -> {
                    unansweredBytes[kind] -= bytes;
                    if (failure == null) failedItsProbe = false;
                    for (int i = 0; i < questions.size(); i++)
                        listener.onOpinion(
                                questions.get(i), this, failure == null ? opinions.get(i) : Opinion.None.BUSY);
                },
                ownThread);
    }

    private CompletableFuture<List<Opinion>> opinionsOf(List<OpenQuestion> questions, ChainHead indexed) {
        int groups = questions.size();
        if (isOfEarlierRelease())
            return CompletableFuture.completedFuture(Collections.nCopies(groups, Opinion.None.UNABLE));
        long nowNanos = System.nanoTime();
        if (isSilent(nowNanos) || unansweredBytes[kindOf(questions)] > MOST_UNANSWERED_BYTES)
            return CompletableFuture.failedFuture(Unavailable.overloaded());
        List<ConfirmRequest.Part> parts =
                questions.stream().map(question -> question.toPart(nowNanos)).toList();
        OpenQuestion first = questions.getFirst();
        var request = new ConfirmRequest(first.isQuick, indexed.position(), indexed.timestampMillis(), parts);
        Duration timeout = CALL_MARGIN.plusNanos(
                first.isQuick ? 0 : Math.max(0, parts.getFirst().nanosLeft()));
        PeerNetwork.Lane lane = first.bytes() > BUNDLE_BYTES ? PeerNetwork.Lane.BULK : PeerNetwork.Lane.CALLS;
        return network.call(
                        member.peerAddress(),
                        lane,
                        PeerServices.CONFIRM_FINDINGS,
                        request.encode(),
                        request.tail(),
                        timeout)
                .thenApply(reply -> Opinion.decode(reply, groups));
    }

    private static int kindOf(List<OpenQuestion> questions) {
        return questions.getFirst().bytes() <= BUNDLE_BYTES ? 0 : 1;
    }

    /** Tells a voter that is gone from one that is still counting. */
    void probe(long nowNanos) {
        if (isProbed || nowNanos - probedNanos < BETWEEN_PROBES_NANOS || isOfEarlierRelease()) return;
        isProbed = true;
        byte[] request = new ConfirmRequest(true, 0, 0, List.of()).encode();
        var _ = network.call(member.peerAddress(), PeerServices.CONFIRM_FINDINGS, request, PROBE_TIMEOUT)
                .whenCompleteAsync(
                        (_, failure) -> {
                            isProbed = false;
                            failedItsProbe = failure != null;
                            probedNanos = System.nanoTime();
                        },
                        ownThread);
    }

    boolean isSilent(long nowNanos) {
        return failedItsProbe && nowNanos - probedNanos < SILENCE_LASTS_NANOS;
    }
}
