package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.rejoin.Simulation.Bug;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process of a small Raft that counts plain majorities, as JRaft does, behind the real rejoin rules. */
final class SimulatedVoter {
    /** @param confirms the boot id that this entry is a barrier for, or 0 */
    record Entry(long term, long serial, long confirms) {}

    /** As on a real node, a term is stored only with a vote or in the log. */
    record Disk(long votedTerm, String votedFor, List<Entry> log, boolean lostData) {
        static final Disk FOUNDED = new Disk(0, "", List.of(), false);
        static final Disk WIPED = new Disk(0, "", List.of(), true);
    }

    final String id;
    Disk disk;
    Incarnation incarnation;
    private final Simulation world;
    private final VoteGrants grants;
    private final Map<String, Long> knownBoots = new TreeMap<>();
    private final Set<String> votes = new TreeSet<>();
    private final Map<String, Integer> matched = new TreeMap<>();
    private @Nullable Campaign<Runnable> campaign;
    private boolean leads;
    /** A leader's entries reach its own disk later, by {@link #flush}. */
    private List<Entry> log;

    private long term;
    private int committed;

    SimulatedVoter(String id, long boot, Disk disk, Simulation world) {
        this.id = id;
        this.disk = disk;
        this.world = world;
        log = disk.log;
        term = Math.max(disk.votedTerm, termAt(log, log.size()));
        grants = new VoteGrants(term);
        Standing standing =
                disk.lostData && !world.has(Bug.LOSS_IS_NOT_MARKED) ? Standing.LOST_DATA : Standing.UNCONFIRMED;
        incarnation = new Incarnation(boot, world.has(Bug.RULES_OFF) ? Standing.VOUCHED : standing);
    }

    boolean leads() {
        return leads;
    }

    /** A pre-vote, or a heartbeat's response. */
    void hear(SimulatedVoter peer) {
        knownBoots.put(peer.id, peer.incarnation.boot());
        term(peer.term);
    }

    /** At any time and with any roster, which covers a handover too. */
    void stand() {
        term(term + 1);
        flush();
        disk = new Disk(term, id, log, disk.lostData);
        Campaign<Runnable> mine =
                new Campaign<>(id, incarnation.standing(), term, knownBoots, new UnsealedStarts(), world.quorum);
        campaign = mine;
        votes.clear();
        votes.add(id);
        List<Entry> offered = log;
        world.askOthers(this, peer -> peer.onVoteRequest(id, mine.term(), offered), (peer, from, granted) -> {
            if (granted && mine.equals(campaign))
                run(mine.onVote(peer, from, () -> onVote(peer, mine), world.voters, world.now()));
        });
    }

    private boolean onVoteRequest(String candidate, long asked, List<Entry> theirs) {
        term(asked);
        flush();
        long ownLast = termAt(log, log.size());
        long theirLast = termAt(theirs, theirs.size());
        boolean upToDate = theirLast > ownLast || (theirLast == ownLast && theirs.size() >= log.size());
        if (asked != term || (disk.votedTerm == term ? !disk.votedFor.equals(candidate) : !upToDate)) return false;
        disk = new Disk(term, candidate, log, disk.lostData);
        return grants.release(term) || world.has(Bug.VOTES_ARE_REPEATED);
    }

    private void onVote(String peer, Campaign<Runnable> mine) {
        if (!mine.equals(campaign) || leads) return;
        votes.add(peer);
        if (!world.isMajority(votes.size())) return;
        leads = true;
        matched.clear();
        world.onElected(term, log);
        propose(0);
        replicate();
    }

    void propose(long confirms) {
        if (!leads) return;
        log = Stream.concat(log.stream(), Stream.of(new Entry(term, world.nextSerial(), confirms)))
                .toList();
    }

    void flush() {
        disk = new Disk(disk.votedTerm, disk.votedFor, log, disk.lostData);
        if (leads && campaign != null) {
            run(campaign.onFlushed(log.size(), world.voters));
            onMatched(id, log.size(), campaign);
        }
        applyThrough(committed);
    }

    void replicate() {
        Campaign<Runnable> mine = campaign;
        if (!leads || mine == null) return;
        List<Entry> sent = log;
        int commit = committed;
        confirmIfNeeded(incarnation);
        world.askOthers(this, peer -> peer.onEntries(mine.term(), sent, commit), (peer, from, accepted) -> {
            if (!accepted || !mine.equals(campaign)) return;
            confirmIfNeeded(from);
            Runnable ack = () -> onMatched(peer, sent.size(), mine);
            if (world.has(Bug.ACKS_ARE_NOT_HELD)) ack.run();
            else run(mine.onAck(peer, from, sent.size(), ack, world.voters, world.now()));
        });
    }

    /** JRaft's names the last entry sent, and tells of commits up to that one. Its reply counts for nothing. */
    void raftHeartbeat(int lastSent) {
        if (!leads) return;
        long leaderTerm = term;
        int index = Math.min(lastSent, log.size());
        long termThere = termAt(log, index);
        int commit = Math.min(committed, index);
        world.askOthers(this, peer -> peer.onRaftHeartbeat(leaderTerm, index, termThere, commit), (_, _, _) -> {});
    }

    private boolean onRaftHeartbeat(long leaderTerm, int index, long termThere, int commit) {
        if (leaderTerm < term) return false;
        term(leaderTerm);
        resign();
        if (holds(index, termThere) || world.has(Bug.RAFT_HEARTBEATS_ARE_BELIEVED)) learnCommit(commit);
        return true;
    }

    /** Our own names a committed entry of this term and changes no term. Its response brings a restarted process its barrier. */
    void heartbeat() {
        Campaign<Runnable> mine = campaign;
        if (!leads || mine == null) return;
        int commit = termAt(log, committed) == term ? committed : 0;
        world.askOthers(this, peer -> peer.onHeartbeat(mine.term(), commit), (_, from, _) -> {
            if (mine.equals(campaign)) confirmIfNeeded(from);
        });
    }

    private boolean onHeartbeat(long leaderTerm, int commit) {
        if (leaderTerm < term || leads) return false;
        if (holds(commit, leaderTerm) || world.has(Bug.HEARTBEATS_ARE_BELIEVED)) learnCommit(commit);
        return true;
    }

    private boolean holds(int index, long termThere) {
        return index <= log.size() && termAt(log, index) == termThere;
    }

    private void learnCommit(int index) {
        applyThrough(Math.max(committed, Math.min(index, log.size())));
    }

    /** Without accepting a loss, so a node that knows of one refuses. It may come in the middle of a campaign. */
    void vouch() {
        if (incarnation.standing() != Standing.UNCONFIRMED) return;
        incarnation = new Incarnation(incarnation.boot(), Standing.VOUCHED);
        if (campaign != null) run(campaign.onOwnStanding(Standing.VOUCHED, world.voters));
    }

    private void confirmIfNeeded(Incarnation process) {
        boolean needed = process.standing() != Standing.CONFIRMED;
        if (needed && log.stream().noneMatch(entry -> entry.confirms == process.boot())) propose(process.boot());
    }

    private boolean onEntries(long leaderTerm, List<Entry> theirs, int commit) {
        if (leaderTerm < term) return false;
        term(leaderTerm);
        resign();
        // Raft compares terms, not contents.
        int agreed = 0;
        while (agreed < Math.min(log.size(), theirs.size()) && termAt(log, agreed + 1) == termAt(theirs, agreed + 1))
            agreed++;
        if (agreed < theirs.size())
            log = Stream.concat(log.stream().limit(agreed), theirs.stream().skip(agreed))
                    .toList();
        committed = Math.min(Math.max(committed, commit), log.size());
        flush();
        return true;
    }

    private void onMatched(String node, int index, @Nullable Campaign<Runnable> mine) {
        if (!leads || !Objects.equals(mine, campaign)) return;
        matched.merge(node, index, Math::max);
        if (world.isMajority(
                matched.values().stream().filter(match -> match >= index).count()))
            applyThrough(Math.max(committed, index));
    }

    private void applyThrough(int index) {
        committed = index;
        world.onApplied(log.subList(0, index));
        boolean holdsBarrier = disk.log.stream().limit(index).anyMatch(entry -> entry.confirms == incarnation.boot());
        if (incarnation.standing() == Standing.CONFIRMED || !holdsBarrier) return;
        incarnation = new Incarnation(incarnation.boot(), Standing.CONFIRMED);
        disk = new Disk(disk.votedTerm, disk.votedFor, disk.log, false);
        world.onConfirmed(id);
        if (campaign != null) run(campaign.onOwnStanding(Standing.CONFIRMED, world.voters));
    }

    void read() {
        Campaign<Runnable> mine = campaign;
        if (!leads || mine == null || termAt(log, committed) != term) return;
        int answer = committed;
        int owed = world.committedCount();
        Map<String, Standing> agreeing = new TreeMap<>(Map.of(id, incarnation.standing()));
        world.askOthers(this, peer -> peer.term <= mine.term(), (peer, from, agrees) -> {
            Standing worth = world.has(Bug.READS_COUNT_EVERYONE) ? Standing.CONFIRMED : mine.worth(peer, from);
            if (agrees && worth != null) agreeing.put(peer, worth);
            if (world.quorum.reached(world.voters, agreeing::get)) world.onRead(answer, owed);
        });
    }

    void giveUpOnHeldReplies(long before) {
        if (campaign != null) campaign.expire(before);
    }

    private void term(long heard) {
        if (heard <= term) return;
        term = heard;
        resign();
    }

    private void resign() {
        leads = false;
        campaign = null;
    }

    private static void run(List<Runnable> released) {
        released.forEach(Runnable::run);
    }

    private static long termAt(List<Entry> log, int index) {
        return index == 0 ? 0 : log.get(index - 1).term;
    }
}
