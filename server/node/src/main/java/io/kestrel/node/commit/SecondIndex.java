package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.Member;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.poll.CrossCheck;
import io.kestrel.node.poll.IndexDisputes;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.FindingsDigest.Match;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, lets a bundle's appends through to the serial step once a second index agrees with their front's: a witness's, or
 * else the leader's own. Only voters count, and a front's findings only as of a head in this epoch's own chain. Every doubt is
 * left to the {@link Resolver}, which polls the voters.
 */
final class SecondIndex implements Intake.Claims {
    /** Commits must not wait for this node's index. If that stays behind the front's, the append is resolved alone. */
    private static final Duration LONGEST_WAIT_FOR_INDEX = Duration.ofMillis(250);

    private final LongAdder adopted = new LongAdder();
    private final LongAdder witnessed = new LongAdder();
    private final LongAdder unplaced = new LongAdder();

    private final Consensus consensus;
    private final String self;
    private final LocalState state;
    private final Workers workers;
    private final CrossCheck crossCheck;
    private final IndexDisputes disputes;
    private final Resolver resolver;
    private final CommitLoop commitLoop;

    SecondIndex(
            Consensus consensus,
            String self,
            LocalState state,
            Workers workers,
            CrossCheck crossCheck,
            IndexDisputes disputes,
            Resolver resolver,
            CommitLoop commitLoop) {
        this.consensus = consensus;
        this.self = self;
        this.state = state;
        this.workers = workers;
        this.crossCheck = crossCheck;
        this.disputes = disputes;
        this.resolver = resolver;
        this.commitLoop = commitLoop;
    }

    Map<String, Object> details() {
        return Map.of("adopted", adopted.sum(), "witnessed", witnessed.sum(), "unplaced", unplaced.sum());
    }

    @Override
    public boolean isAnotherVoter(String front) {
        return !front.equals(self) && isAmong(consensus.members(), front);
    }

    @Override
    public AppendState.@Nullable Claimed claimOf(String front, Forwarded.Resolved found, @Nullable Note note) {
        if (commitLoop.epochs().current() instanceof Epoch epoch
                && epoch.headAt(found.head()) instanceof Epoch.Head head) {
            // A copy, since the rest of its bundle is not charged for while it waits.
            ByteBuffer counts = ByteBuffer.allocate(found.counts().remaining())
                    .put(found.counts())
                    .flip();
            return new AppendState.Claimed(front, head, counts, note);
        }
        unplaced.increment();
        return null;
    }

    /** For the leader's own front. Returns those that are agreed. */
    List<PendingAppend> checkOwn(List<Destination.Found> bundle) {
        List<Member> voters = consensus.members();
        boolean isSoleVoter = !crossCheck.areNeeded();
        List<PendingAppend> agreed = new ArrayList<>(bundle.size());
        for (Destination.Found found : bundle) {
            Note note = found.note();
            Match match = isSoleVoter ? Match.SAME : compare(self, found.findings(), note, voters);
            if (match == Match.SAME) agree(found.pending(), found.findings(), agreed);
            else resolver.resolve(found.pending(), match == Match.DIFFERENT && note != null ? note.witness() : null);
        }
        if (!isSoleVoter) witnessed.add(agreed.size());
        return agreed;
    }

    /** For those that another front has {@link AppendState.Claimed}. It waits for this node's index once, and without blocking. */
    void check(List<PendingAppend> bundle) {
        List<Member> voters = consensus.members();
        List<PendingAppend> agreed = new ArrayList<>(bundle.size());
        List<PendingAppend> rest = new ArrayList<>(bundle.size());
        long furthest = 0;
        for (PendingAppend pending : bundle) {
            if (!(pending.state() instanceof AppendState.Claimed claim)) continue;
            if (claim.note() != null
                    && adopt(pending, claim) instanceof Findings findings
                    && compare(claim.front(), findings, claim.note(), voters) == Match.SAME) {
                agree(pending, findings, agreed);
            } else {
                rest.add(pending);
                furthest = Math.max(furthest, claim.head().position());
            }
        }
        witnessed.add(agreed.size());

        if (state.indexed().head() >= furthest) {
            lookUp(rest, agreed);
            return;
        }
        offer(agreed);
        long nowNanos = workers.env().nanoTime();
        long waitNanos = LONGEST_WAIT_FOR_INDEX.toNanos();
        for (PendingAppend pending : rest) waitNanos = Math.min(waitNanos, pending.caller.nanosLeft(nowNanos) / 2);
        workers.orFatal(state.indexed()
                .reach(furthest, nowNanos + waitNanos)
                .exceptionally(_ -> null)
                .thenRunAsync(() -> lookUp(rest, new ArrayList<>()), workers.checks()));
    }

    /** With this node's index as the second. Those that need its disk follow by themselves.  */
    private void lookUp(List<PendingAppend> claimed, List<PendingAppend> agreed) {
        IndexView view = state.indexed().current();
        if (view != null) BundleLookUp.expect(view, claimed, pending -> pending.group);
        Epoch.Head head = null;
        BundleLookUp index = null;
        for (PendingAppend pending : claimed) {
            if (!(pending.state() instanceof AppendState.Claimed claim)) continue;
            if (view == null || view.head() < claim.head().position()) {
                resolver.resolve(pending, null);
                continue;
            }
            if (index == null || !claim.head().equals(head)) {
                head = claim.head();
                index = new BundleLookUp(state, workers, view, head.position(), head.closedKeys(), head.rules());
            }

            var own = index.find(pending.group, pending.caller, false);
            if (own != null) compareWithOwn(pending, claim, own.getNow(null), agreed);
            else if (pending.leaveBundle())
                workers.orFatal(index.findPatiently(pending.group, pending.caller)
                        .thenAccept(found -> compareLate(pending, claim, found)));
        }
        offer(agreed);
    }

    private void compareLate(PendingAppend pending, AppendState.Claimed claim, @Nullable Findings own) {
        List<PendingAppend> agreed = new ArrayList<>(1);
        compareWithOwn(pending, claim, own, agreed);
        offer(agreed);
    }

    private void compareWithOwn(
            PendingAppend pending, AppendState.Claimed claim, @Nullable Findings own, List<PendingAppend> agreed) {
        if (own == null || own.furthestAfter() > claim.head().position()) {
            resolver.resolve(pending, null);
        } else if (own.areComplete() && ByteBuffer.wrap(own.countsToBytes()).equals(claim.counts())) {
            if (claim.note() instanceof Note note
                    && compare(claim.front(), own, note, consensus.members()) == Match.DIFFERENT
                    && !note.witness().equals(self)) disputes.accuse(note.witness());
            agree(pending, own, agreed);
        } else {
            boolean differs = own.areComplete() || own.hadKeyUsedBy(claim.head().position());
            resolver.resolve(pending, differs ? claim.front() : null);
        }
    }

    /** The front's findings, without a look-up. Null if they do not fit the append and the rules. */
    private @Nullable Findings adopt(PendingAppend pending, AppendState.Claimed claim) {
        Epoch.Head head = claim.head();
        try {
            var findings = new Findings(pending.group, _ -> {}, new ChargedGrant(pending.caller.charge()));
            return findings.tryToAdopt(claim.counts(), head.position(), head.closedKeys(), head.rules())
                    ? findings
                    : null;
        } catch (UnavailableException noRoom) {
            return null;
        }
    }

    /** A note says nothing unless it is another voter's, and about this very append as of the same position. */
    private static Match compare(String front, Findings findings, @Nullable Note note, List<Member> voters) {
        return note != null && isWitnessFor(front, note.witness(), voters) && isAbout(findings, note)
                ? findings.exactDigest().compareWith(note.digest())
                : Match.UNCLEAR;
    }

    private static boolean isWitnessFor(String front, String witness, List<Member> voters) {
        return !witness.equals(front) && isAmong(voters, witness);
    }

    private static boolean isAbout(Findings findings, Note note) {
        return note.subject() == Note.subjectOf(findings);
    }

    private static boolean isAmong(List<Member> voters, String id) {
        for (int i = 0; i < voters.size(); i++) {
            if (voters.get(i).id().equals(id)) return true;
        }
        return false;
    }

    private static void agree(PendingAppend pending, Findings findings, List<PendingAppend> agreed) {
        if (pending.moveTo(new AppendState.Agreed(findings, null))) agreed.add(pending);
    }

    private void offer(List<PendingAppend> agreed) {
        if (agreed.isEmpty()) return;
        adopted.add(agreed.size());
        commitLoop.offer(agreed, () -> {});
    }
}
