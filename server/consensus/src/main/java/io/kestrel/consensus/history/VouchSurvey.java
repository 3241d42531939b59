package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.StoredPledge;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Vouch.Word;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new history may begin, and from which log. No I/O.
 *
 * @param running the nodes of one history that answer and can write, the asking one included
 */
record VouchSurvey(List<VouchStatus> running, Quorum quorum) {
    static final String LAST_RESORT =
            "Nothing was changed. Bring back the other voters or their disks, or restore a backup. "
                    + "As a last resort, follow docs/recovery.md and repeat this with --accept-loss.";

    /** Among equals a leader comes first, since only its log can still grow. */
    private static final Comparator<VouchStatus> BEST_LOG_LAST = Comparator.comparing(VouchStatus::lastEntry)
            .thenComparing(voter -> voter.status().canLead())
            .thenComparing(VouchStatus::leads)
            .thenComparing(VouchStatus::id, Comparator.reverseOrder());

    sealed interface Verdict {
        /** The cluster commits, or will once a laggard has caught up. */
        record Needless() implements Verdict {}

        /** A plain vouch cannot be true. */
        record Refused(String reason) implements Verdict {}

        /** It needs more voters, or another word. */
        record NotYet(String reason) implements Verdict {}

        /** A voter that is needed has yet to read its disk. */
        record Starting() implements Verdict {}

        /** @param willing in the order of their ids */
        record Begin(VouchStatus base, List<VouchStatus> willing, Cause cause, boolean parentDead) implements Verdict {
            UUID newHistory() {
                return Lineage.newChildOf(base.status().history(), lineageAmong(), base.head());
            }

            /** A leader's log grows until it has pledged, so all of its term is taken over. */
            StoredPledge pledgeTo(UUID history) {
                LogPoint end = base.lastEntry();
                return new StoredPledge(
                        history, base.id(), base.boot(), base.leads() ? new LogPoint(Long.MAX_VALUE, end.term()) : end);
            }

            /** The base, so that its disk knows of every pledge. Then in the order of the ids, so that of two bases one gets them all. */
            List<VouchStatus> pledgers() {
                return Stream.concat(Stream.of(base), willing.stream())
                        .distinct()
                        .toList();
            }

            HistoryChange changeOfTheBase(UUID id) {
                HistoryStatus own = base.status();
                Set<Long> boots = willing.stream().map(VouchStatus::boot).collect(Collectors.toSet());
                var fork = Fork.at(own.history(), cause, parentDead, own.lastEntry(), base.head(), provenPosition());
                return new HistoryChange(
                        Lineage.of(id, fork, lineageAmong(), boots),
                        boots.contains(base.boot()),
                        base.leads(),
                        HistoryChange.NO_CUT);
            }

            /** How far the parent can have committed nothing but what the base holds. An old disk's evidence is as good as any. */
            private long provenPosition() {
                if (cause != Cause.VOUCH) return base.committedPosition();
                Voters voters = base.voters();
                long held = heldByAMajorityOf(voters.current());
                if (voters.isChanging()) held = Math.min(held, heldByAMajorityOf(voters.outgoing()));
                return Math.max(base.committedPosition(), held);
            }

            /**
             * A majority's copies do not commit an entry of an earlier term, since a leader in between may have lacked it. So only
             * logs count that end in the base's last term, or in the very one before.
             */
            private long sharedWith(VouchStatus voter) {
                long termsBehind = base.lastEntry().term() - voter.lastEntry().term();
                if (termsBehind == 0) return voter.head().position();
                return termsBehind == 1 ? Math.min(voter.head().position(), base.previousTermEnd()) : 0;
            }

            private long heldByAMajorityOf(List<String> group) {
                return pledgers().stream()
                        .filter(voter -> group.contains(voter.id()))
                        .map(this::sharedWith)
                        .sorted(Comparator.reverseOrder())
                        .skip(group.size() / 2)
                        .findFirst()
                        .orElse(0L);
            }

            /** The base's own file may have been damaged. */
            private @Nullable Lineage lineageAmong() {
                return pledgers().stream()
                        .flatMap(voter -> Stream.ofNullable(voter.status().lineage()))
                        .findFirst()
                        .orElse(null);
            }
        }
    }

    /** The node whose log ranks highest. It holds every entry that any of the others knows to be committed. */
    VouchStatus base() {
        return Collections.max(running, BEST_LOG_LAST);
    }

    /** As it would be if these nodes had been given that word. */
    VouchSurvey given(Word word, Predicate<String> nodes) {
        return new VouchSurvey(
                running.stream()
                        .map(voter -> nodes.test(voter.id()) ? voter.given(word) : voter)
                        .toList(),
                quorum);
    }

    boolean hasLeader() {
        return running.stream().anyMatch(voter -> voter.status().hasLeader());
    }

    /** Whether the running voters are enough for a quorum with no operator. They may lack a leader all the same. */
    boolean hasQuorum() {
        return quorum.reached(
                base().voters(),
                id -> named(id)
                        .filter(voter -> !voter.seals().abstains())
                        .map(this::worthOf)
                        .orElse(null));
    }

    Verdict verdict() {
        if (hasLeader() && hasQuorum()) return new Verdict.Needless();
        VouchStatus base = base();
        Voters voters = base.voters();
        List<VouchStatus> willing = running.stream()
                .filter(voter -> voters.contains(voter.id()) && isWilling(voter))
                .sorted(Comparator.comparing(VouchStatus::id))
                .toList();
        List<Word> words = willing.stream()
                .flatMap(voter -> Stream.ofNullable(voter.word()))
                .toList();
        boolean acceptsLoss = words.stream().anyMatch(Word::acceptsLoss);
        if (acceptsLoss && hasLeader()) return new Verdict.NotYet("the cluster has a leader.");
        // That leader may well be committing, with voters that this survey does not reach.
        if (hasLeader() && !base.leads()) return new Verdict.NotYet(whoFollowsALeader());
        if (!isMajority(willing, voters.current())
                || (voters.isChanging() && !isMajority(willing, voters.outgoing()))) {
            boolean starting = running.stream()
                    .anyMatch(voter -> voter.word() != null && !voter.hasReadItsSeal() && !willing.contains(voter));
            return starting ? new Verdict.Starting() : new Verdict.NotYet(whoIsMissing(voters, willing));
        }
        if (words.isEmpty()) return new Verdict.NotYet("the voter that was vouched for has restarted, or is no voter.");
        if (!acceptsLoss && proofOfLoss(base) instanceof String proof)
            return new Verdict.Refused(proof + " " + LAST_RESORT);
        if (!base.hasReadItsSeal()) return new Verdict.Starting();
        if (!base.status().canLead()) {
            return new Verdict.NotYet(
                    "the longest log is that of %s, which does not name that node as a voter, or has no owner. Stop that node, or see its status for `kestrel member adopt`."
                            .formatted(base.id()));
        }
        return new Verdict.Begin(
                base,
                willing,
                acceptsLoss ? Cause.ACCEPTED_LOSS : Cause.VOUCH,
                words.contains(Word.ACCEPT_LOSS_OF_DEAD_PARENT));
    }

    /** Why that node's disk cannot be vouched for. Null if nothing speaks against it. */
    @Nullable
    String lossOf(VouchStatus voter) {
        if (voter.knownLoss() != null || !hasExpiredSeal(voter)) return voter.knownLoss();
        return "%s runs on an old disk: another voter's log shows that it has run elsewhere since."
                .formatted(voter.id());
    }

    /** What any running node knows counts, also if it is not needed for the majority: the new history would erase it. */
    private @Nullable String proofOfLoss(VouchStatus base) {
        for (VouchStatus voter : running) {
            if (voter.status().incarnation().floor().isAfter(base.lastEntry())) {
                return "%s knows that a majority stored entry %d, and no running voter holds it, so acknowledged events may be lost."
                        .formatted(
                                voter.id(), voter.status().incarnation().floor().index());
            }
            if (voter.lackedInArchive() instanceof ChainHead end
                    && (voter.equals(base) || base.head().isBefore(end))) {
                return "The archive reaches position %d, and the best log, that of %s, lacks some of it, so acknowledged events are lost."
                        .formatted(end.position(), base.id());
            }
        }
        return null;
    }

    private boolean isWilling(VouchStatus voter) {
        if (worthOf(voter).trusted()) return true;
        return voter.word() instanceof Word word
                && (word.acceptsLoss() || (voter.hasReadItsSeal() && lossOf(voter) == null));
    }

    private String whoFollowsALeader() {
        return running.stream()
                .filter(voter -> voter.status().hasLeader())
                .map(VouchStatus::id)
                .collect(Collectors.joining(
                        ", ",
                        "the cluster has a leader, according to ",
                        ". Mend the links to it. If it cannot commit, vouch through the leader."));
    }

    private String whoIsMissing(Voters voters, List<VouchStatus> willing) {
        return voters.all().stream()
                .filter(id -> willing.stream().noneMatch(voter -> voter.id().equals(id)))
                .map(id -> named(id).map(this::whyUnwilling).orElse(id + " cannot be reached or cannot write."))
                .collect(Collectors.joining(" ", "a majority of the voters must be vouched for. ", ""));
    }

    private String whyUnwilling(VouchStatus voter) {
        if (lossOf(voter) instanceof String loss) return loss;
        return voter.id() + " has not been vouched for.";
    }

    private Standing worthOf(VouchStatus voter) {
        return hasExpiredSeal(voter)
                ? Standing.UNCONFIRMED
                : voter.status().incarnation().standing();
    }

    private boolean hasExpiredSeal(VouchStatus voter) {
        return running.stream()
                .anyMatch(peer ->
                        peer.seals().showsExpired(voter.id(), voter.status().incarnation(), voter.lastEntry()));
    }

    Optional<VouchStatus> named(String id) {
        return running.stream().filter(voter -> voter.id().equals(id)).findFirst();
    }

    private static boolean isMajority(List<VouchStatus> some, List<String> group) {
        return some.stream().filter(voter -> group.contains(voter.id())).count() > group.size() / 2;
    }
}
