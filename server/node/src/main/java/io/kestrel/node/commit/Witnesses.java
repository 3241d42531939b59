package io.kestrel.node.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.WitnessWire;
import io.kestrel.node.poll.BareBody;
import io.kestrel.node.previous.PreviousPeers;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Deadlines;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The other voters, as a front asks one of them to be the witness of some appends. It asks the one that is likely to answer first,
 * and so the one whose disk and cores have room. Now and then it asks the others as well, to learn their speed at no
 * cost in time. It asks once: the leader sees to whatever has no note.
 */
final class Witnesses {
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long MOST_PATIENCE_NANOS = ColdLookUps.LONGEST_WAIT.toNanos();

    /** So many times the usual wait. */
    private static final int PATIENCE_FACTOR = 4;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** What a call counts as that has failed, or has brought no note. */
    private static final long FAILED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A voter that has not answered for this long is asked beside the best. */
    private static final long FORGOTTEN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The leader has the most to do, so it is asked only when the followers are this many times as slow. */
    private static final int LEADER_FACTOR = 3;

    /** A new wait moves an average by this part of the difference. */
    private static final int SMOOTHING = 4;

    private static final class Voter {
        /** When each of its open calls began, oldest first. */
        final Queue<Long> openSince = new ArrayDeque<>();

        long waitNanos;
        long answeredNanos;

        Voter(long nowNanos) {
            answeredNanos = nowNanos - FORGOTTEN_NANOS;
        }

        boolean isForgotten(long nowNanos) {
            return nowNanos - answeredNanos >= FORGOTTEN_NANOS;
        }

        /** A voter that has stopped answering soon shows it by the age of its oldest call. */
        long likelyWaitNanos(long nowNanos) {
            long nanos = Math.max(waitNanos, openSince.peek() instanceof Long oldest ? nowNanos - oldest : 0);
            return (nanos + 1) * (openSince.size() + 1);
        }
    }

    private final Consensus consensus;
    private final Peers network;
    private final Deadlines deadlines;
    private final Map<String, Voter> voters = new HashMap<>();
    private final LongAdder late = new LongAdder();
    private volatile long usualNanos;

    Witnesses(Consensus consensus, Peers network, Deadlines deadlines) {
        this.consensus = consensus;
        this.network = network;
        this.deadlines = deadlines;
    }

    /** How many bundles have gone on without the answer of the witness that was asked. */
    long late() {
        return late.sum();
    }

    /** Gives a note for each append, or null. It never fails, and never takes long. */
    CompletableFuture<List<@Nullable Note>> ask(List<PendingAppend> appends, ChainHead head) {
        int count = appends.size();
        long askedNanos = deadlines.env().nanoTime();
        List<Member> chosen = choose(askedNanos);
        if (chosen.isEmpty()) return CompletableFuture.completedFuture(Note.none(count));

        long patienceNanos = Math.clamp(PATIENCE_FACTOR * usualNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
        for (PendingAppend pending : appends) {
            pending.timeAs(Stage.SECOND_INDEX);
            patienceNanos =
                    Math.min(patienceNanos, Math.max(LEAST_PATIENCE_NANOS, (pending.giveUpNanos() - askedNanos) / 2));
        }
        var notes = new CompletableFuture<List<@Nullable Note>>();
        byte[] question = question(appends, head);
        var open = new AtomicInteger(chosen.size());
        var isFirst = new AtomicBoolean(true);
        for (Member witness : chosen) {
            var _ = network.call(witness.peerAddress(), PeerServices.WITNESS, question, CALL_TIMEOUT)
                    .thenApply(reply -> notesIn(reply, count))
                    .whenComplete((heard, failure) -> {
                        boolean hasNotes = failure == null && heard.stream().anyMatch(Objects::nonNull);
                        onAnswer(witness, askedNanos, hasNotes, hasNotes && isFirst.getAndSet(false));
                        if (hasNotes) notes.complete(heard);
                        else if (open.decrementAndGet() == 0) notes.complete(Note.none(count));
                    });
        }

        long untilNanos = askedNanos + patienceNanos;
        // The call may last much longer, and must not keep the appends in memory. A future that is done has let go of
        // them.
        deadlines.watch(nowNanos -> {
            if (nowNanos - untilNanos >= 0 && notes.complete(Note.none(count))) late.increment();
            return notes.isDone();
        });
        return notes;
    }

    private List<Member> choose(long nowNanos) {
        List<Member> members = consensus.members();
        String leader = consensus.upstream() instanceof Member upstream ? upstream.id() : "";
        synchronized (voters) {
            List<Member> chosen = new ArrayList<>(1);
            Member best = null;
            long leastNanos = Long.MAX_VALUE;
            for (Member member : members) {
                if (isThisNode(member) || PreviousPeers.isOne(network, member)) continue;
                Voter voter = voterOf(member, nowNanos);
                if (voter.isForgotten(nowNanos) && voter.openSince.isEmpty()) chosen.add(member);
                if (voter.openSince.peek() instanceof Long oldest && nowNanos - oldest > MOST_PATIENCE_NANOS) continue;
                long nanos = voter.likelyWaitNanos(nowNanos);
                if (member.id().equals(leader)) nanos = LEADER_FACTOR * Math.max(nanos, usualNanos);
                if (nanos >= leastNanos) continue;
                best = member;
                leastNanos = nanos;
            }
            if (best != null && !chosen.contains(best)) chosen.add(best);
            for (Member member : chosen) voterOf(member, nowNanos).openSince.add(nowNanos);
            return chosen;
        }
    }

    private boolean isThisNode(Member member) {
        return member.id().equals(network.self().id());
    }

    private void onAnswer(Member witness, long askedNanos, boolean hasNotes, boolean isFirst) {
        long nowNanos = deadlines.env().nanoTime();
        synchronized (voters) {
            Voter voter = voterOf(witness, nowNanos);
            voter.openSince.remove(askedNanos);
            long tookNanos = nowNanos - askedNanos;

            if (!hasNotes) voter.waitNanos = FAILED_NANOS;
            else voter.waitNanos += (tookNanos - voter.waitNanos) / (voter.isForgotten(nowNanos) ? 1 : SMOOTHING);
            voter.answeredNanos = nowNanos;
            if (isFirst) usualNanos += (Math.min(tookNanos, MOST_PATIENCE_NANOS) - usualNanos) / SMOOTHING;
        }
    }

    private Voter voterOf(Member member, long nowNanos) {
        return voters.computeIfAbsent(member.id(), _ -> new Voter(nowNanos));
    }

    private static byte[] question(List<PendingAppend> appends, ChainHead head) {
        var question = WitnessWire.Question.newBuilder()
                .setPosition(head.position())
                .setTimestampMillis(head.timestampMillis());
        List<ByteBuffer> bodies = new ArrayList<>(appends.size());
        int bytes = 0;
        for (PendingAppend pending : appends) {
            ByteBuffer body = BareBody.of(pending.group);
            question.addClients(pending.caller.client())
                    .addIsLone(pending.group.isLone())
                    .addLengths(body.remaining());
            bodies.add(body);
            bytes += body.remaining();
        }
        ByteBuffer all = ByteBuffer.allocate(bytes);
        bodies.forEach(all::put);
        return question.setBodies(UnsafeByteOperations.unsafeWrap(all.array()))
                .build()
                .toByteArray();
    }

    private static List<@Nullable Note> notesIn(byte[] reply, int appends) {
        try {
            return Note.fromWire(List.of(WitnessWire.Testimony.parseFrom(reply)), appends);
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
