package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.StoredPledge;
import io.kestrel.consensus.history.VouchPeers.Proposal;
import io.kestrel.consensus.history.VouchSurvey.Verdict;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Vouch;
import io.kestrel.model.Vouch.Word;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out an operator's vouch. Nothing else begins a history from a running cluster.
 *
 * <ol>
 *   <li>The node that is asked surveys the voters, and refuses unless the word could be true. It then passes the word on.
 *   <li>It hands the command to the voter with the best log, the base.
 *   <li>The base surveys the voters itself, takes a {@linkplain PledgeKeeper pledge} from a majority, and restarts into the history.
 *   <li>The others find it there, and follow ({@link HistoryMonitor}).
 * </ol>
 */
public final class Vouching implements VouchPeers.Participant {
    private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);

    /** A word lasts as long as its process, but a history begins only while an operator is likely to be watching. */
    private static final Duration COMMAND_LASTS = Duration.ofMinutes(2);

    /** Voters that are a quorum get this long to elect a leader by themselves. */
    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(5);

    /** Time for the nodes that this one has forgotten to call it. */
    private static final Duration LISTENS_AFTER_START = Duration.ofSeconds(1);

    private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(3);
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(200);

    /** The voter that is vouched for. */
    public interface Subject extends PledgeKeeper.Giver {
        /** Null while it has no history, or cannot write. It may wait for the disk. */
        @Nullable
        VouchStatus vouchStatus(@Nullable Word word);

        /** Comes before any peer hears that this process is willing. */
        void onWilling();

        /** May block. False while its log might yet be replaced, or compared with the archive. */
        boolean mayBeTheBase();
    }

    private final Subject subject;
    private final HistoryFence fence;
    private final Quorum quorum;
    private final String id;
    private final Executor pool;
    private final VouchPeers peers;
    private final PledgeKeeper pledges;
    private final long startedNanos = System.nanoTime();
    private final Object beginning = new Object();

    /** The latest that this node was given. An earlier one ends when it finds itself replaced. */
    private final AtomicReference<@Nullable Progress> command = new AtomicReference<>();

    private volatile Consumer<HistoryChange> onBegin = _ -> {};
    private volatile @Nullable Word word;
    private volatile boolean begun;
    private volatile boolean stopped;
    private long surveyedAtNanos = startedNanos - TIME_TO_ELECT.toNanos();
    private long quorumSinceNanos;

    private record Progress(Proposal proposal, VouchAttempt last) {}

    public Vouching(Subject subject, HistoryFence fence, PeerNetwork network, Quorum quorum, Executor pool) {
        this.subject = subject;
        this.fence = fence;
        this.quorum = quorum;
        this.pool = pool;
        id = network.self().id();
        pledges = new PledgeKeeper(id, subject);
        peers = new VouchPeers(network, fence, this, pool);
    }

    void start(Consumer<HistoryChange> begin) {
        onBegin = begin;
        peers.serve();
    }

    void stop() {
        stopped = true;
        peers.stop();
    }

    /**
     * Blocks for a survey, and does not wait for the new history.
     *
     * @throws InvalidRequestException if the word is refused. Nothing has changed then.
     */
    public void vouch(Vouch vouch) {
        var proposal = new Proposal(UUID.randomUUID(), System.nanoTime());
        VouchSurvey survey = surveyWithThisNode();
        // It is restarting, as into the history that an earlier command has begun.
        if (stopped) throw new UnavailableException(id + " is restarting; see its status", BETWEEN_ATTEMPTS);
        if (!(survey.named(id).orElse(null) instanceof VouchStatus own))
            throw new UnavailableException(id + " cannot read or write its disk just now", BETWEEN_ATTEMPTS);
        Predicate<String> isMeant = node -> vouch.all() || node.equals(id);
        Verdict verdict = survey.given(vouch.word(), isMeant).verdict();
        if (objection(vouch, survey, own, verdict) instanceof String objection)
            throw InvalidRequestException.malformed("acceptLoss", objection);
        if (verdict instanceof Verdict.Needless) {
            command.set(new Progress(proposal, VouchAttempt.NEEDLESS));
            return;
        }
        requireThisRelease(own);
        peers.tell(
                survey.running().stream().map(VouchStatus::id).filter(isMeant).toList(), vouch.word());
        command.set(new Progress(proposal, VouchAttempt.underWay("the voters are being asked.")));
        pool.execute(() -> carryOut(proposal));
    }

    private @Nullable String objection(Vouch vouch, VouchSurvey survey, VouchStatus own, Verdict verdict) {
        if (vouch.word().acceptsLoss()) {
            return survey.hasLeader()
                    ? "the cluster has a leader, so there is no loss to accept: %s catches up by itself. Nothing was changed."
                            .formatted(id)
                    : vouch.declaresParentDead() ? null : warningOfASilentBase(survey);
        }
        if (verdict instanceof Verdict.Refused(String reason)) return reason;
        if (!vouch.all()) return survey.lossOf(own) instanceof String loss ? risk(loss, own, survey) : null;
        boolean passesOverALoss = survey.running().stream().anyMatch(voter -> survey.lossOf(voter) != null);
        return passesOverALoss && verdict instanceof Verdict.NotYet(String reason)
                ? reason + " " + VouchSurvey.LAST_RESORT
                : null;
    }

    /** It may only be slow to restart into its history. A script that repeats its command must not get past that. */
    private @Nullable String warningOfASilentBase(VouchSurvey survey) {
        for (StoredPledge pledge : pledges.stored()) {
            if (survey.named(pledge.base()).isPresent()
                    || !pledge.through().isAfter(survey.base().lastEntry())) continue;
            return ("%s has a longer log than any voter that answers, and was about to begin a history from it. Nothing was changed. "
                            + "Start it, or wait for it. If it will never be started on that disk again, add --parent-dead.")
                    .formatted(pledge.base());
        }
        return null;
    }

    private static String risk(String loss, VouchStatus own, VouchSurvey survey) {
        List<String> sentences = new ArrayList<>(List.of(loss));
        for (String voter : own.voters().all()) {
            if (voter.equals(own.id())) continue;
            sentences.add(voter
                    + survey.named(voter)
                            .map(peer ->
                                    peer.lastEntry().index() - own.lastEntry().index())
                            .map(more -> more > 0 ? " holds %d entries more.".formatted(more) : " holds no more.")
                            .orElse(" has not answered lately, and may hold more."));
        }
        sentences.add(
                "If you vouch for it, every acknowledged event after position %d can be lost for good, and its position given to another."
                        .formatted(own.head().position()));
        sentences.add(VouchSurvey.LAST_RESORT);
        return String.join(" ", sentences);
    }

    private void requireThisRelease(VouchStatus own) {
        List<String> earlier =
                fence.ask(own.status(), peers.ofAnEarlierRelease(), VouchPeers.ASK_LIMIT, _ -> false).stream()
                        .filter(peer -> peer.history().equals(own.status().history()))
                        .map(HistoryStatus::id)
                        .filter(peers.ofAnEarlierRelease()::contains)
                        .toList();
        if (earlier.isEmpty()) return;
        throw InvalidRequestException.malformed(
                "node",
                "%s still runs the previous release. Nothing was changed. Restart every running voter on this release, and vouch again."
                        .formatted(String.join(", ", earlier)));
    }

    private void carryOut(Proposal proposal) {
        while (!stopped) {
            VouchSurvey survey = survey();
            VouchAttempt last = survey.running().isEmpty()
                    ? VouchAttempt.underWay("no voter answers.")
                    : peers.begin(survey.base().id(), proposal);
            if (!last.isOver() && ageOf(proposal).compareTo(COMMAND_LASTS) > 0)
                last = new VouchAttempt(
                        VouchAttempt.State.REFUSED, last.reason() + " The command has lapsed, so give it again.");
            if (!(command.get() instanceof Progress current)
                    || !current.proposal.equals(proposal)
                    || current.last.isOver()
                    || !command.compareAndSet(current, new Progress(proposal, last))) return;
            if (last.state() == VouchAttempt.State.REFUSED) LOG.warn("No new history has begun: {}", last.reason());
            if (last.isOver()) return;
            LockSupport.parkNanos(BETWEEN_ATTEMPTS.toNanos());
        }
    }

    /** An emptied node may know fewer voters than this one, so the survey is made again. */
    @Override
    public VouchAttempt onBegin(Proposal proposal) {
        if (begun) return VouchAttempt.BEGUN;
        if (System.nanoTime() - startedNanos < LISTENS_AFTER_START.toNanos())
            return VouchAttempt.underWay(id + " has only just started.");
        // Before the survey, which must include what the archive has shown.
        boolean mayBeTheBase = subject.mayBeTheBase();
        VouchSurvey survey = survey();
        boolean mayYetElect = mayYetElect(survey);
        if (survey.named(id).isEmpty()) return VouchAttempt.underWay(id + " cannot read or write its disk.");
        if (!survey.base().id().equals(id)) return peers.begin(survey.base().id(), proposal);
        return switch (survey.verdict()) {
            case Verdict.Needless() -> VouchAttempt.NEEDLESS;
            case Verdict.Refused(String reason) -> new VouchAttempt(VouchAttempt.State.REFUSED, reason);
            case Verdict.NotYet(String reason) -> new VouchAttempt(VouchAttempt.State.WAITING, reason);
            case Verdict.Starting() -> VouchAttempt.underWay("a voter is still reading its disk.");
            case Verdict.Begin plan -> {
                if (mayYetElect) yield VouchAttempt.underWay("the voters may yet elect a leader by themselves.");
                if (!mayBeTheBase)
                    yield VouchAttempt.underWay(id + " is comparing its log with the others, or with the archive.");
                // A running voter with a better log would be shut out, though only its link to this one is down.
                List<String> willing =
                        plan.willing().stream().map(VouchStatus::id).toList();
                List<String> reachingMore = plan.base().leads()
                        ? List.of()
                        : peers.reachingMoreThan(plan.base().lastEntry(), willing);
                yield reachingMore.isEmpty() ? begin(plan, proposal) : peers.begin(reachingMore.getFirst(), proposal);
            }
        };
    }

    /** A base that left just as the others elected a leader would be alone in its history. */
    private synchronized boolean mayYetElect(VouchSurvey survey) {
        long now = System.nanoTime();
        if (!survey.hasQuorum() || now - surveyedAtNanos > TIME_TO_ELECT.toNanos()) quorumSinceNanos = now;
        surveyedAtNanos = now;
        return survey.hasQuorum() && now - quorumSinceNanos < TIME_TO_ELECT.toNanos();
    }

    /** Each attempt draws an id of its own, so one that is given up is given up for good. */
    private VouchAttempt begin(Verdict.Begin plan, Proposal proposal) {
        synchronized (beginning) {
            if (begun) return VouchAttempt.BEGUN;
            StoredPledge own = plan.pledgeTo(plan.newHistory());
            pledges.setBeginning(own.history());
            List<VouchStatus> asked = new ArrayList<>();
            for (VouchStatus voter : plan.pledgers()) {
                asked.add(voter);
                if (!peers.ofAnEarlierRelease().contains(voter.id()) && peers.askPledge(voter, proposal, own)) continue;
                pledges.setBeginning(null);
                asked.forEach(each -> peers.release(each.id(), own.history()));
                return VouchAttempt.underWay(
                        "%s has agreed to another command's history, has taken more entries, or is silent. If this lasts for %d seconds, vouch again."
                                .formatted(voter.id(), Pledge.HOLDS.toSeconds()));
            }
            begun = true;
            onBegin.accept(plan.changeOfTheBase(own.history()));
            return VouchAttempt.BEGUN;
        }
    }

    @Override
    public VouchStatus status() {
        if (subject.vouchStatus(word) instanceof VouchStatus own) return own;
        throw new IllegalStateException("this node has no history, or cannot write");
    }

    @Override
    public void onWord(Word given) {
        LOG.warn(
                given.acceptsLoss()
                        ? "An operator accepts the loss of whatever {} and the voters that it reaches do not hold"
                        : "An operator vouches for the disk of {}",
                id);
        subject.onWilling();
        word = given;
    }

    @Override
    public boolean onPledge(Proposal proposal, long boot, StoredPledge pledge) {
        if (status().boot() != boot || !pledges.give(pledge, proposal.commandedAtNanos(), System.nanoTime()))
            return false;
        // A voter that counts by itself has had no word.
        subject.onWilling();
        return true;
    }

    @Override
    public LogPoint bestLog() {
        return survey().running().stream().map(VouchStatus::lastEntry).reduce(LogPoint.START, LogPoint::later);
    }

    @Override
    public void onRelease(UUID history) {
        pledges.release(history);
    }

    @Override
    public boolean provesVoid(StoredPledge pledge) {
        return pledges.provesVoid(pledge);
    }

    /** Blocks. A base's word that it has given up may be lost, or overtake its request. */
    void releaseVoidPledges() {
        pledges.stored().stream().filter(peers::anyProvesVoid).forEach(pledge -> pledges.release(pledge.history()));
    }

    /** There is no loss to accept while the cluster has a leader, and the word must not wait for a later outage. */
    void onLeader() {
        if (!acceptsLoss()) return;
        word = null;
        command.updateAndGet(last -> last == null ? null : new Progress(last.proposal, VouchAttempt.NEEDLESS));
    }

    boolean hasWord() {
        return word != null;
    }

    boolean acceptsLoss() {
        return word instanceof Word given && given.acceptsLoss();
    }

    @Nullable
    UUID pledgedTo() {
        return pledges.latest();
    }

    /** For the status. Empty if this node has been given no command. */
    public Map<String, Object> details() {
        if (!(command.get() instanceof Progress progress)) return Map.of();
        return Map.of(
                "vouch",
                Map.of(
                        "state",
                        progress.last.state().name().toLowerCase(Locale.ROOT),
                        "reason",
                        progress.last.reason()));
    }

    /** What the last command waits for, or why it failed. A leader that cannot commit may need a vouch too. */
    public @Nullable String waitingFor(boolean hasLeader) {
        if (!(command.get() instanceof Progress progress)
                || ageOf(progress.proposal).compareTo(COMMAND_LASTS.multipliedBy(2)) > 0
                || (hasLeader && progress.last.isOver())) return null;
        return switch (progress.last.state()) {
            case NEEDLESS -> null;
            case REFUSED -> "a vouch began no history: " + progress.last.reason();
            case BEGUN -> "a new history has begun, and " + progress.last.reason();
            case UNDER_WAY, WAITING ->
                "%s, and a new history is to begin: %s"
                        .formatted(
                                acceptsLoss() ? "it has been told to accept a loss" : "it was vouched for",
                                progress.last.reason());
        };
    }

    /** A process that is starting on a busy machine may be slow to answer even itself. */
    private VouchSurvey surveyWithThisNode() {
        long startNanos = System.nanoTime();
        VouchSurvey survey = survey();
        while (survey.named(id).isEmpty() && !stopped && System.nanoTime() - startNanos < TIME_TO_ANSWER.toNanos()) {
            LockSupport.parkNanos(BETWEEN_ATTEMPTS.toNanos());
            survey = survey();
        }
        return survey;
    }

    private VouchSurvey survey() {
        return new VouchSurvey(peers.statuses(), quorum);
    }

    private static Duration ageOf(Proposal proposal) {
        return Duration.ofNanos(System.nanoTime() - proposal.commandedAtNanos());
    }
}
