import java.util.*;
import java.util.function.Consumer;

/**
 * The model of ../rejoin-extended, with seals, floors, and laggards that hear of their barrier. As there, a reply enters a
 * tally when it is sent, any prefix of any leader's log can be delivered at any time, and every entry is a barrier for the
 * processes that booted before it was written. A point in a log is one number, 16 * term + index.
 */
final class Model {
    /** The protocol with one of the new rules removed. */
    enum Flaw {
        NONE,
        UNCONFIRMED_SEALS,   // a process that is not confirmed leaves a seal too
        SEAL_NOT_COMPARED,   // a seal counts whatever the disk holds
        SEALS_NEVER_EXPIRE,  // a seal counts although the log shows that the node has since run without it
        OWN_SEAL_UNCHECKED,  // a candidate checks only its peers' seals
        EXPIRED_IS_NO_START, // the barrier of a process with an expired seal does not expire other seals
        SEAL_MOVES_EARLY,    // a sealed process renews its seal's point before it is confirmed
        SEALS_OFF_ROSTER,    // a sealed process counts although it is not on the roster
        TERM_ONLY,           // a laggard reports its term, and promises nothing
        FLOOR_NOT_STORED,    // a restart forgets the floor
        FLOOR_WITHOUT_TERM,  // a floor does not raise the node's term
        STANDS_BELOW_FLOOR,  // a node may stand although its own log is below its floor
        HEARS_UNCOMMITTED,   // a laggard counts once its barrier is written
        HEARS_WITHOUT_FLOOR, // a laggard counts once its barrier is committed, and promises nothing
        RESUMES_UNHEARD,     // a process with a floor resumes although it has not heard of its barrier
        RESUMES_PAST_FLOOR,  // it resumes although its log has lost entries beyond its floor
        RESUMES_WITHOUT_VOTE, // it resumes although its disk has forgotten its vote
        RESUMES_WITHOUT_FLOOR, // it resumes although its disk has forgotten its floor
        RESUMES_WITH_SEAL,   // it resumes although it keeps a seal
        LOSS_IS_NOT_ADDED,   // the discount is M or the number of marked nodes, and never their sum
        PROOF_IS_DROPPED,    // a seal that proves its disk old is removed, and no more
        PROOF_IS_A_MARK,     // it marks its node as having lost data, in place of a floor
        NEVER_SUPERSEDED,    // a running process counts although the log shows that its node has started elsewhere
        SUPERSEDED_GOES_ON,  // it stores the entry that shows so, and keeps its standing and its seal
        STANDS_ALONE_UNASKED, // a node whose log names it alone stands without asking the others
        LAST_VOTER_IS_BELIEVED, // the voter that a removal leaves alone counts although it is in doubt
        LAST_ENTRY_IS_IGNORED, // a node stands although the seals of a majority name entries that it lacks
        LATER_VOTERS_IGNORED, // a node in doubt backs a log without asking the nodes on its command line that the log lacks
        FOUNDERS_RETURN,     // a removed founder is added again beside another, although there have been more than three nodes
        RETURNED_FOUNDER_COUNTS, // the voters change although too few of them, without such a founder, hold the last change
        ANY_SIZE,            // with limits: a cluster may have fewer than three voters, or more than five
        FIFTH_BY_MAJORITY,   // a fifth voter is added although one of the four has not stored the last change
        EMPTY_DISKS_VOTE,    // a node that has lost data is only discounted
        RETIRED_ARE_FREE,    // among five voters, a retired node that missed its removal is not counted as an old disk
        EARLIER_FOLDERS_VOTE, // a folder of an earlier release counts like any other
        ONLY_CANDIDATES_ARE_ADOPTED, // it votes, and only its own log needs trusted votes
        SPARES_ARE_WHOLE     // a spare's disk is not marked as having lost data when it joins
    }

    int voters, m = 1, maxTerm = 3, maxPerTerm = 2, maxLog = 3;
    /** The successive memberships, as bit sets of nodes. */
    int[] groups;
    /** The others of the first membership were added before the search begins. */
    int founders;
    boolean reads, seals, floors;
    /** Whether a laggard may restart within its process and go on counting, and whether its seal may be out of sight then. */
    boolean resumes, hides;
    /** How many nodes may have a second machine. */
    int movers;
    /** Whether empty disks may come on top of M old ones, whether seals may prove disks old, and whether processes may freeze. */
    boolean mixes, proofs, freezes;
    /** Whether a seal that proves its disk old knows of no commit at all. */
    boolean unaware;
    /** Whether a laggard that hears of its barrier keeps a seal from then on, whose point is that barrier. */
    boolean laggardSeals;
    /** Whether bad disks are counted among the voters of the day, so that a larger cluster has more, and retired nodes are emptied. */
    boolean later;
    /** With later: the limits on changes stand in for the rules about sole voters, later voters and founders. */
    boolean limits;
    /** How many of the changes an earlier release makes, with no limits. */
    int earlier;
    /** With later: whether each node that founded nothing is a spare, and may at any time join with any committed log. */
    boolean spares;
    Flaw flaw = Flaw.NONE;
    /** Report only a lost entry or a stale read, and roll back only to a prefix of the node's own log. */
    boolean lossOnly;

    enum Standing { UNCONFIRMED, SEALED, CATCHING_UP, CONFIRMED }

    static final int NO_SEAL = -1;

    /** Copied before every change. lost: marked as having lost data. bad: really rolled back or wiped, and not trusted since (a ghost). */
    static final class Node implements Cloneable {
        int term, votedIn, floor, sealedAt = NO_SEAL;
        long log;
        Standing standing = Standing.UNCONFIRMED;
        boolean lost, bad;
        /** It froze, and its node may have run elsewhere since the point {@code since}. */
        boolean frozen;
        int since;
        /** The last entry of a seal that proved its disk old, and knew of no commit. */
        int forgotten;
        /** The voters when it booted, which its command line names, and the earliest log that each node has had since. */
        int named;
        long[] heard;
        /** Copies of its disk whose logs reach this point are adopted. */
        int adoptedFrom = Integer.MAX_VALUE;
        /** Its disk and seal on the machine that it left. */
        Node away;
        int votesAs() { return Math.max(floor, Logs.lastId(log)); }
        Node copy() {
            try { return (Node) clone(); } catch (CloneNotSupportedException e) { throw new AssertionError(e); }
        }
        long hash() {
            long h = Logs.mix(log) + ((long) sealedAt + 1 << 32 | floor << 20 | term << 12 | votedIn << 4 | standing.ordinal() << 2 | (lost ? 2 : 0) | (bad ? 1 : 0));
            if (forgotten > 0) h = Logs.mix(h) + forgotten;
            if (heard != null) for (long log : heard) h = Logs.mix(h) + log + named;
            if (frozen) h = Logs.mix(h) + since;
            return Logs.mix(Logs.mix(h) + (away == null ? 0 : away.hash()));
        }
    }

    enum Phase { CANDIDATE, LEADER, DEPOSED }

    /** How far each node has promised, while trusted and while not; and which of the latter were marked. */
    record Tally(int sure, int unsure, int lost) {
        static final Tally EMPTY = new Tally(0, 0, 0);

        Tally with(int n, Node x, boolean trusted, boolean onRoster, int index) {
            if (trusted) return new Tally(raised(sure, n, index), unsure, lost);
            return onRoster ? new Tally(sure, raised(unsure, n, index), raised(lost, n, x.lost ? 1 : 0)) : this;
        }
    }

    static int raised(int row, int n, int value) { return Logs.set(row, n, Math.max(value, Logs.get(row, n))); }

    /** One node's attempt at one term. Copied before every change. */
    static final class Campaign implements Cloneable {
        Phase phase = Phase.CANDIDATE;
        int id, owner, commit;
        long log;
        int roster;
        int bootedAt; // the length of this log when the node last booted
        long starts;  // bit 10 * node + index: this leader's entry there says that the node started with no valid seal
        int held;     // how far each node has really stored this log. Only kept when a loss is sought: without it, more commits.
        Tally promises = Tally.EMPTY;
        /** The echoes of a read that began when this leader had already missed a commit. It must never finish. */
        Tally staleRead = Tally.EMPTY;
        int readChanges = -1;
        int term() { return id / 2; }
        boolean live() { return phase != Phase.DEPOSED; }
        boolean won() { return phase != Phase.CANDIDATE; }
        Campaign copy() {
            try { return (Campaign) clone(); } catch (CloneNotSupportedException e) { throw new AssertionError(e); }
        }
    }

    static final class State {
        Node[] nodes;
        Campaign[] campaigns = {};
        String violation;
        State copy() {
            State s = new State();
            s.nodes = nodes.clone();
            s.campaigns = campaigns.clone();
            return s;
        }
        Campaign edit(int c) { return campaigns[c] = campaigns[c].copy(); }
    }

    /**
     * REBOOT loses the seal and RESTART keeps it. LEAVE goes on with a copy of the disk on another machine, and RETURN goes back.
     * RESUME restarts within the process. HIDE does so while the seal can be neither seen nor removed, until a RETURN.
     * RELAPSE is a rollback that the machine's seal proves. FREEZE replaces a running process with one on an empty disk, and WAKE
     * lets the first run again.
     */
    enum Kind { STAND, VOTE, WIN, PROPOSE, APPEND, COMMIT, REBOOT, ROLLBACK, WIPE, INHERIT, CHANGE, READ, ECHO, RESTART, LEAVE, RETURN, FLOOR, HEAR, RESUME, HIDE, RELAPSE, FREEZE, WAKE }

    /** arg is a term (STAND, INHERIT), an index (APPEND, FLOOR, HEAR, RESUME) or a log (ROLLBACK). */
    record Step(Kind kind, int node, int campaign, long arg) {}

    /** Just after the founding. Nodes that are to be added later start empty and marked. */
    State initial() {
        State s = new State();
        s.nodes = new Node[voters];
        for (int n = 0; n < voters; n++) {
            Node x = s.nodes[n] = new Node();
            if (in(groups[0], n)) x.standing = Standing.CONFIRMED;
            else x.lost = true;
            if (later) x.heard = new long[voters];
        }
        return s;
    }

    static boolean in(int group, int n) { return (group >> n & 1) == 1; }
    int current(int changes) { return groups[(changes + 1) / 2]; }
    int outgoing(int changes) { return groups[changes / 2]; }

    void steps(State s, Consumer<Step> out) {
        for (int n = 0; n < voters; n++) nodeSteps(s, n, out);
        for (int i = 0; i < s.campaigns.length; i++) {
            Campaign c = s.campaigns[i];
            int len = Logs.len(c.log), changes = Logs.changes(c.log);
            if (c.phase == Phase.CANDIDATE) {
                for (int n = 0; n < voters; n++) if (grants(s.nodes[n], c) && n != c.owner && !hasMisgivings(s.nodes[n], n, c.log)) out.accept(new Step(Kind.VOTE, n, i, 0));
                if (quorum(votesFor(s, c), 1, changes) && !restsOnDoubtedLastVoter(c)) out.accept(new Step(Kind.WIN, c.owner, i, 0));
            }
            if (c.phase == Phase.LEADER) {
                boolean started = Logs.writer(c.log, c.commit) == c.id;
                if (len < maxLog && (len < maxPerTerm || Logs.writer(c.log, len - maxPerTerm + 1) != c.id)) {
                    out.accept(new Step(Kind.PROPOSE, c.owner, i, 0));
                    if (started && changes < 2 * (groups.length - 1) && changes == Logs.changes(Logs.prefix(c.log, c.commit)) && (limits ? keepsToLimits(s, c, changes) : mayChange(s, changes)))
                        out.accept(new Step(Kind.CHANGE, c.owner, i, 0));
                }
                if (committable(c) > c.commit) out.accept(new Step(Kind.COMMIT, c.owner, i, 0));
                if (reads && started && c.readChanges < 0 && Arrays.stream(s.campaigns).anyMatch(d -> d.commit > c.commit))
                    out.accept(new Step(Kind.READ, c.owner, i, 0));
            }
            for (int n = 0; c.won() && n < voters; n++) {
                Node x = s.nodes[n];
                if (floors && x.standing.compareTo(Standing.CATCHING_UP) < 0)
                    for (int k = 1; k <= (flaw == Flaw.HEARS_UNCOMMITTED ? len : c.commit); k++)
                        if (isBarrier(s, c.log, k, n)) out.accept(new Step(Kind.HEAR, n, i, k));
                if (x.term > c.term()) continue;
                for (int k = 1; k <= len; k++) {
                    out.accept(new Step(Kind.APPEND, n, i, k)); // to itself, a flush
                    if (floors && n != c.owner && k > c.commit && Logs.writer(c.log, k) == c.id && Logs.lastId(x.log) < point(c.log, k))
                        out.accept(new Step(Kind.FLOOR, n, i, k));
                }
                if (c.readChanges >= 0 && n != c.owner) out.accept(new Step(Kind.ECHO, n, i, 0));
            }
        }
    }

    private void nodeSteps(State s, int n, Consumer<Step> out) {
        Node x = s.nodes[n];
        int changes = Logs.changes(x.log);
        // The one that was removed from two may stand until it knows that its removal has committed, which is never.
        boolean leftOneAlone = changes > 0 && Integer.bitCount(current(changes)) == 1 && in(outgoing(changes - 1), n);
        if ((in(current(changes) | outgoing(changes), n) || leftOneAlone) && !(x.lost && x.log == 0)
                && (Logs.lastId(x.log) >= x.floor || flaw == Flaw.STANDS_BELOW_FLOOR) && !mustNotStandAlone(s, n)) {
            for (int t = x.term + 1; t <= maxTerm && !majorityMayHaveHeldMore(s, n); t++) out.accept(new Step(Kind.STAND, n, -1, t));
            // A handover's message may come from any leader of the node's term, however late.
            if (x.term < maxTerm && Arrays.stream(s.campaigns).anyMatch(c -> c.won() && c.term() == x.term))
                out.accept(new Step(Kind.INHERIT, n, -1, x.term + 1));
        }
        out.accept(new Step(Kind.REBOOT, n, -1, 0));
        if (resumes && mayResume(x)) resumeSteps(s, n, out);
        if (seals && sealOf(x) != NO_SEAL) {
            out.accept(new Step(Kind.RESTART, n, -1, 0));
            if (x.away != null ? movers > 0 : Arrays.stream(s.nodes).filter(p -> p.away != null).count() < movers)
                out.accept(new Step(Kind.LEAVE, n, -1, 0));
        }
        if (later) {
            faultsAmongTodaysVoters(s, n, out);
            return;
        }
        // While a node votes alone, no other need hold what its disk forgets.
        for (int g = 0; g < groups.length; g++) {
            int grown = 2 * g + 2;
            if (Integer.bitCount(groups[g]) == 1 && Arrays.stream(s.campaigns).noneMatch(c -> Logs.changes(Logs.prefix(c.log, c.commit)) >= grown)) return;
        }
        // Any number of disks may go back while their seals prove it, and know the log's end to be committed.
        if (unaware) {
            // With a silent old disk beside them, no rule could tell.
            if (sealOf(x) != NO_SEAL && Arrays.stream(s.nodes).noneMatch(p -> p.bad))
                for (int k = 0; k < Logs.len(x.log); k++) out.accept(new Step(Kind.RELAPSE, n, -1, Logs.prefix(x.log, k)));
            if (Arrays.stream(s.nodes).anyMatch(p -> doubtful(p) && p.forgotten > 0)) return;
        } else if (proofs && !x.bad && sealOf(x) != NO_SEAL && Arrays.stream(s.campaigns).anyMatch(c -> c.commit >= Logs.len(x.log) && Logs.prefix(c.log, Logs.len(x.log)) == x.log))
            for (int k = 0; k < Logs.len(x.log); k++) out.accept(new Step(Kind.RELAPSE, n, -1, Logs.prefix(x.log, k)));
        // The promise: at most M disks are bad at once, or every bad one is known to be.
        int othersBad = 0, othersOld = 0;
        boolean allKnown = true;
        for (int p = 0; p < voters; p++) {
            if (p == n || !s.nodes[p].bad) continue;
            othersBad++;
            if (!s.nodes[p].lost) othersOld++;
            allKnown &= s.nodes[p].lost;
        }
        // Or at most M are old, and the old and the empty ones together are a minority.
        boolean minority = mixes && othersBad < (voters - 1) / 2;
        if (othersBad < m || allKnown || minority) out.accept(new Step(Kind.WIPE, n, -1, 0));
        if (othersBad >= m && !(minority && othersOld < m)) return;
        if (freezes && !doubtful(x)) out.accept(new Step(Kind.FREEZE, n, -1, 0));
        if (x.away != null) out.accept(new Step(x.away.frozen ? Kind.WAKE : Kind.RETURN, n, -1, 0));
        out.accept(new Step(Kind.ROLLBACK, n, -1, 0));
        if (lossOnly) {
            for (int k = 1; k <= Logs.len(x.log); k++) out.accept(new Step(Kind.ROLLBACK, n, -1, Logs.prefix(x.log, k)));
        } else { // any log that ever existed anywhere
            for (Campaign c : s.campaigns)
                for (int k = Logs.len(c.log); c.won() && Logs.writer(c.log, k) == c.id; k--)
                    out.accept(new Step(Kind.ROLLBACK, n, -1, Logs.prefix(c.log, k)));
        }
    }

    /** Rule 12. Each node is taken to have answered at the worst moment since this one booted, and nobody to have called. */
    private boolean hasMisgivings(Node x, int n, long log) {
        if (limits) return x.standing == Standing.UNCONFIRMED && flaw != Flaw.ONLY_CANDIDATES_ARE_ADOPTED && !isAdopted(x);
        if (!later || flaw == Flaw.LATER_VOTERS_IGNORED || x.standing != Standing.UNCONFIRMED) return false;
        for (int p = 0; p < voters; p++) {
            if (p == n || !in(x.named & ~founders & ~votersBy(log), p)) continue;
            if (Logs.lastId(x.heard[p]) > Logs.lastId(log) && (votersBy(x.heard[p]) & ~votersBy(log)) != 0) return true;
        }
        return false;
    }

    private int votersBy(long log) { return current(Logs.changes(log)) | outgoing(Logs.changes(log)); }

    int committedChanges(State s) {
        return Arrays.stream(s.campaigns).mapToInt(c -> Logs.changes(Logs.prefix(c.log, c.commit))).max().orElse(0);
    }

    /** A newcomer is confirmed first, only one founder returns among more than three nodes, and the next voters must tolerate the bad disks. */
    private boolean mayChange(State s, int changes) {
        if (!later || changes % 2 == 1) return true;
        int next = current(changes + 1), joining = next & ~current(changes), known = next, left = 0;
        for (int g = 0; g <= changes / 2; g++) {
            known |= groups[g];
            left |= ~groups[g];
        }
        int returned = Integer.bitCount(known) > 3 ? next & founders & left : 0;
        if ((joining & returned) != 0) {
            if (returned != joining && flaw != Flaw.FOUNDERS_RETURN) return false;
        } else if (Integer.bitCount(returned) == 1 && Integer.bitCount(next) > 2 && flaw != Flaw.RETURNED_FOUNDER_COUNTS) {
            int holders = 0;
            for (int p = 0; p < voters; p++) if (in(next & ~returned, p) && Logs.changes(s.nodes[p].log) >= changes) holders++;
            if (holders <= (Integer.bitCount(next) - 1) / 2) return false;
        }
        for (int p = 0; p < voters; p++) if (in(joining, p) && s.nodes[p].standing != Standing.CONFIRMED) return false;
        return tolerates(s, next, -1, false);
    }

    private boolean isAdopted(Node x) { return earlier == 0 || flaw == Flaw.EARLIER_FOLDERS_VOTE || Logs.lastId(x.log) >= x.adoptedFrom; }

    private Tally votesFor(State s, Campaign c) {
        return flaw == Flaw.ONLY_CANDIDATES_ARE_ADOPTED && !isAdopted(s.nodes[c.owner]) ? new Tally(c.promises.sure, 0, 0) : c.promises;
    }

    /** The worst that a truthful operator can do: every disk that is not an old copy is adopted, however far behind it is. */
    private void adoptSoundDisks(State s) {
        if (committedChanges(s) < 2 * earlier) return;
        for (int n = 0; n < voters; n++) {
            if (s.nodes[n].bad || s.nodes[n].adoptedFrom != Integer.MAX_VALUE) continue;
            s.nodes[n] = s.nodes[n].copy();
            s.nodes[n].adoptedFrom = Logs.lastId(s.nodes[n].log);
        }
    }

    /** The leader goes by the acknowledgements that it has had, whatever has become of their senders. Any leader finishes a joint change. */
    private boolean keepsToLimits(State s, Campaign c, int changes) {
        if (changes % 2 == 1) return true;
        int now = current(changes), next = current(changes + 1), from = Integer.bitCount(now), to = Integer.bitCount(next);
        for (int p = 0; p < voters; p++) if (in(next & ~now, p) && s.nodes[p].standing != Standing.CONFIRMED) return false;
        if (!tolerates(s, next, -1, false)) return false;
        if (changes < 2 * earlier) return true;
        if (flaw != Flaw.ANY_SIZE && (from < 3 || to < 3 || to > 5 && to > from)) return false;
        if ((to - 1) / 2 <= (from - 1) / 2 || flaw == Flaw.FIFTH_BY_MAJORITY) return true;
        for (int p = 0; p < voters; p++) {
            int acked = Logs.get(c.promises.sure, p);
            if (in(now, p) && (acked == 0 || Logs.changes(Logs.prefix(c.log, acked)) < changes)) return false;
        }
        return true;
    }

    /** It has left before that group, and its log does not say so. */
    private boolean missedItsRemoval(State s, int p, int group) {
        int last = -1;
        for (int g = 0; groups[g] != group; g++) if (in(groups[g], p)) last = g;
        return last >= 0 && !in(group, p) && !s.nodes[p].lost && Logs.changes(s.nodes[p].log) <= 2 * last;
    }

    /** With node n emptied or rolled back. An old disk counts wherever it is, and an empty one only among that group. */
    private boolean tolerates(State s, int group, int n, boolean emptied) {
        int bad = 0;
        for (int p = 0; p < voters; p++)
            if (p == n ? !emptied || in(group, p) : s.nodes[p].bad && (!s.nodes[p].lost || in(group, p))) bad++;
            else if (limits && p != n && flaw != Flaw.RETIRED_ARE_FREE && Integer.bitCount(group) >= 5 && missedItsRemoval(s, p, group)) bad++;
        return bad <= Math.min(m, (Integer.bitCount(group) - 1) / 2);
    }

    private void faultsAmongTodaysVoters(State s, int n, Consumer<Step> out) {
        int written = Arrays.stream(s.campaigns).mapToInt(c -> Logs.changes(c.log)).max().orElse(0);
        boolean wipe = true, rollBack = true;
        for (int g = committedChanges(s) / 2; g <= (written + 1) / 2; g++) {
            wipe &= tolerates(s, groups[g], n, true);
            rollBack &= tolerates(s, groups[g], n, false);
        }
        long log = s.nodes[n].log;
        if (wipe) out.accept(new Step(Kind.WIPE, n, -1, 0));
        if (spares && wipe && !in(groups[0], n))
            for (Campaign c : s.campaigns)
                for (int k = 1; k <= c.commit; k++) out.accept(new Step(Kind.WIPE, n, -1, Logs.prefix(c.log, k)));
        if (limits && rollBack && s.nodes[n].away != null) out.accept(new Step(Kind.RETURN, n, -1, 0));
        // A node that founded nothing has no disk that is both blank and unmarked.
        for (int k = in(groups[0], n) ? 0 : 1; rollBack && k <= Logs.len(log); k++) out.accept(new Step(Kind.ROLLBACK, n, -1, Logs.prefix(log, k)));
    }

    private void noteEarliestLog(State s, int p) {
        for (int n = 0; n < voters; n++) {
            if (Logs.lastId(s.nodes[p].log) >= Logs.lastId(s.nodes[n].heard[p])) continue;
            Node x = s.nodes[n] = s.nodes[n].copy();
            x.heard = x.heard.clone();
            x.heard[p] = s.nodes[p].log;
        }
    }

    /** Its command line names every node, and each must answer with no later log. A process that has led since need not ask. */
    private boolean mustNotStandAlone(State s, int n) {
        Node x = s.nodes[n];
        int changes = Logs.changes(x.log);
        return !limits && (current(changes) | outgoing(changes)) == 1 << n && doubtful(x) && flaw != Flaw.STANDS_ALONE_UNASKED
            && Arrays.stream(s.nodes).anyMatch(p -> p.votesAs() > Logs.lastId(x.log));
    }

    private boolean restsOnDoubtedLastVoter(Campaign c) {
        int changes = Logs.changes(c.log), own = 1 << c.owner;
        if (limits || (current(changes) | outgoing(changes)) == own || flaw == Flaw.LAST_VOTER_IS_BELIEVED) return false;
        int sole = Integer.bitCount(current(changes)) == 1 ? current(changes) : outgoing(changes) == own ? 0 : outgoing(changes);
        return Integer.bitCount(sole) == 1 && Logs.get(c.promises.sure, Integer.numberOfTrailingZeros(sole)) == 0;
    }

    /** The pre-vote's rule, as if it heard every node. */
    private boolean majorityMayHaveHeldMore(State s, int n) {
        if (!unaware || flaw == Flaw.LAST_ENTRY_IS_IGNORED) return false;
        int last = Logs.lastId(s.nodes[n].log), changes = Logs.changes(s.nodes[n].log), more = 0;
        for (int p = 0; p < voters; p++) {
            Node x = s.nodes[p];
            if (x.votesAs() > last || doubtful(x) && (x.lost || x.forgotten > last)) more |= 1 << p;
        }
        for (int group : new int[] {current(changes), outgoing(changes)})
            if (Integer.bitCount(more & group) > Integer.bitCount(group) / 2) return true;
        return false;
    }

    private boolean mayResume(Node x) {
        return x.floor > 0
            && (x.standing == Standing.CATCHING_UP || flaw == Flaw.RESUMES_UNHEARD && doubtful(x))
            && (sealOf(x) == NO_SEAL || flaw == Flaw.RESUMES_WITH_SEAL);
    }

    /** Its log has grown by committed entries, or damage has cut it. That damage is not counted among the M bad disks. */
    private void resumeSteps(State s, int n, Consumer<Step> out) {
        Node x = s.nodes[n];
        int len = Logs.len(x.log);
        boolean covered = len <= x.floor % 16 && Logs.lastId(x.log) <= x.floor;
        for (int k = covered || flaw == Flaw.RESUMES_PAST_FLOOR ? 0 : len; k <= len; k++) out.accept(new Step(Kind.RESUME, n, -1, k));
        for (int i = 0; i < s.campaigns.length; i++)
            for (int k = len + 1; k <= s.campaigns[i].commit && Logs.prefix(s.campaigns[i].log, len) == x.log; k++)
                out.accept(new Step(Kind.RESUME, n, i, k));
        if (hides && sealOf(x) != NO_SEAL) out.accept(new Step(Kind.HIDE, n, -1, 0));
    }

    /** The point that this process's seal names: its last entry if it is confirmed, and otherwise what it inherited. */
    int sealOf(Node x) {
        boolean renews = x.standing == Standing.CONFIRMED || flaw == Flaw.UNCONFIRMED_SEALS && !x.lost
            || flaw == Flaw.SEAL_MOVES_EARLY && x.sealedAt != NO_SEAL;
        return renews ? Logs.lastId(x.log) : x.sealedAt;
    }

    /** As one who holds this log judges node n. */
    boolean trusted(State s, long log, int n) {
        Node x = s.nodes[n];
        if (x.frozen) return flaw == Flaw.NEVER_SUPERSEDED || !startedAfter(s, log, n, x.since);
        if (x.standing != Standing.SEALED) return x.standing != Standing.UNCONFIRMED;
        return flaw == Flaw.SEALS_NEVER_EXPIRE || !startedAfter(s, log, n, x.sealedAt);
    }

    static boolean startedAfter(State s, long log, int n, int since) {
        for (int k = 1; k <= Logs.len(log); k++)
            if (point(log, k) > since && (writerOf(s, log, k).starts >> 10 * n + k & 1) == 1) return true;
        return false;
    }

    static int point(long log, int k) { return Logs.lastId(Logs.prefix(log, k)); }

    static Campaign writerOf(State s, long log, int k) {
        for (Campaign c : s.campaigns) if (c.won() && c.id == Logs.writer(log, k)) return c;
        throw new AssertionError();
    }

    /** Whether entry k was written after node n last booted. */
    static boolean isBarrier(State s, long log, int k, int n) { return k > 0 && k > Logs.get(writerOf(s, log, k).bootedAt, n); }

    boolean quorum(Tally tally, int index, int changes) {
        return quorumIn(current(changes), tally, index) && (changes % 2 == 0 || quorumIn(outgoing(changes), tally, index));
    }

    boolean quorumIn(int group, Tally tally, int index) {
        int sure = 0, unsure = 0, lost = 0, size = Integer.bitCount(group);
        for (int n = 0; n < voters; n++) {
            if (!in(group, n)) continue;
            if (Logs.get(tally.sure, n) >= index) sure++;
            else if (Logs.get(tally.unsure, n) >= index) { unsure++; lost += Logs.get(tally.lost, n); }
        }
        if (limits && flaw != Flaw.EMPTY_DISKS_VOTE) return sure + Math.max(0, unsure - lost - Math.min(m, (size - 1) / 2)) > size / 2;
        int old = flaw == Flaw.LOSS_IS_NOT_ADDED ? m : lost + m;
        return sure + Math.max(0, unsure - Math.max(Math.min(old, (size - 1) / 2), lost)) > size / 2;
    }

    int committable(Campaign c) {
        int changes = Logs.changes(c.log);
        for (int k = Logs.len(c.log); k > c.commit && Logs.writer(c.log, k) == c.id; k--)
            if (quorum(c.promises, k, changes) && (!lossOnly || quorum(new Tally(c.held, 0, 0), k, changes))) return k;
        return c.commit;
    }

    static boolean grants(Node x, Campaign c) {
        return x.term <= c.term() && x.votedIn < c.term() && Logs.lastId(c.log) >= x.votesAs();
    }

    State apply(State before, Step step) {
        State s = before.copy();
        int n = step.node, k = (int) step.arg;
        Node x = s.nodes[n] = s.nodes[n].copy();
        Campaign c = step.campaign < 0 ? null : s.edit(step.campaign);
        boolean onRoster = c != null && Logs.get(c.roster, n) == 1;
        boolean trusted = c != null && (trusted(s, c.log, n) || flaw == Flaw.OWN_SEAL_UNCHECKED && n == c.owner && x.standing == Standing.SEALED);
        if (x.standing == Standing.SEALED && !onRoster && flaw != Flaw.SEALS_OFF_ROSTER) trusted = false;
        switch (step.kind) {
            case STAND, INHERIT -> stand(s, n, k, step.kind == Kind.INHERIT);
            case VOTE -> {
                c.promises = c.promises.with(n, x, trusted, onRoster, 1);
                resign(s, n);
                x.term = x.votedIn = c.term();
            }
            case WIN -> {
                for (Campaign other : s.campaigns)
                    if (other.won() && other.term() == c.term()) {
                        c.id |= 1;
                        if (!lossOnly) s.violation = "two leaders in one term";
                    }
                c.phase = Phase.LEADER;
                c.promises = Tally.EMPTY;
                c.bootedAt = 0;
            }
            case PROPOSE, CHANGE -> {
                int len = Logs.len(c.log);
                for (int p = 0; movers > 0 && p < voters; p++) {
                    boolean first = len == Logs.get(c.bootedAt, p) || Logs.writer(c.log, len) != c.id;
                    boolean excused = flaw == Flaw.EXPIRED_IS_NO_START && s.nodes[p].standing == Standing.SEALED;
                    if (first && !trusted(s, c.log, p) && !excused) c.starts |= 1L << 10 * p + len + 1;
                }
                c.log = Logs.plus(c.log, step.kind == Kind.CHANGE ? c.id | Logs.CHANGE : c.id);
            }
            case APPEND -> {
                for (int i = 1; i <= k; i++) // Raft compares terms, not contents
                    if (Logs.writer(x.log, i) / 2 != Logs.writer(c.log, i) / 2) x.log = Logs.plus(Logs.prefix(x.log, i - 1), Logs.entry(c.log, i));
                if (c.phase == Phase.LEADER && Logs.writer(c.log, k) == c.id) {
                    c.promises = c.promises.with(n, x, trusted, onRoster, k);
                    if (lossOnly) c.held = raised(c.held, n, k);
                }
                if (c.phase != Phase.LEADER || c.owner != n) resign(s, n);
                x.term = c.term();
                int known = Math.min(k, c.commit);
                if (Logs.prefix(x.log, known) != Logs.prefix(c.log, known)) s.violation = "LOSS: a node applies a different entry";
                if (x.frozen) {
                    if (trusted(s, x.log, n)) break;
                    if (flaw == Flaw.SUPERSEDED_GOES_ON) x.since = Logs.lastId(x.log);
                    else boot(s, n, NO_SEAL);
                } else if (isBarrier(s, c.log, known, n)) {
                    x.standing = Standing.CONFIRMED;
                    x.lost = x.bad = false;
                    x.sealedAt = NO_SEAL;
                }
            }
            case FLOOR -> {
                if (c.phase == Phase.LEADER) c.promises = c.promises.with(n, x, trusted, onRoster, k);
                if (flaw == Flaw.TERM_ONLY) x.term = c.term();
                else takeFloor(s, n, point(c.log, k));
            }
            case HEAR -> {
                if (flaw != Flaw.HEARS_WITHOUT_FLOOR) takeFloor(s, n, point(c.log, k));
                x.standing = Standing.CATCHING_UP;
                x.bad = false;
                if (laggardSeals) x.sealedAt = Math.max(x.sealedAt, point(c.log, k));
            }
            case COMMIT -> c.commit = committable(c);
            case READ, ECHO -> {
                if (step.kind == Kind.READ) c.readChanges = Logs.changes(c.log);
                c.staleRead = c.staleRead.with(n, x, trusted, onRoster, 1);
                if (quorum(c.staleRead, 1, c.readChanges)) s.violation = "STALE: a fresh read missed a commit";
            }
            case REBOOT -> boot(s, n, NO_SEAL);
            case RESTART -> boot(s, n, sealOf(x));
            case RESUME -> {
                boolean damaged = k < Logs.len(x.log);
                x.log = Logs.prefix(c == null ? x.log : c.log, k);
                x.lost |= damaged;
                if (flaw == Flaw.RESUMES_WITHOUT_VOTE) x.votedIn = 0;
                if (flaw == Flaw.RESUMES_WITHOUT_FLOOR) x.floor = 0;
                boot(s, n, damaged ? NO_SEAL : sealOf(x));
                x.standing = Standing.CATCHING_UP;
            }
            case HIDE -> {
                x.away = left(x);
                boot(s, n, NO_SEAL);
                x.standing = Standing.CATCHING_UP;
            }
            case LEAVE -> {
                x.away = left(x);
                boot(s, n, NO_SEAL);
            }
            case RETURN -> {
                Node back = s.nodes[n] = x.away.copy();
                back.away = sealOf(x) == NO_SEAL ? null : left(x);
                back.bad = true;
                boot(s, n, back.sealedAt);
            }
            case RELAPSE -> {
                boolean kept = flaw != Flaw.PROOF_IS_DROPPED && flaw != Flaw.PROOF_IS_A_MARK;
                if (unaware) x.forgotten = Math.max(x.forgotten, Logs.lastId(x.log));
                else x.floor = kept ? x.votesAs() : 0;
                x.votedIn = kept ? Math.max(x.votedIn, x.forgotten / 16) : 0;
                x.lost = flaw == Flaw.PROOF_IS_A_MARK;
                x.log = step.arg;
                boot(s, n, NO_SEAL);
            }
            case FREEZE -> {
                Node away = x.copy();
                away.frozen = true;
                away.since = x.votesAs();
                away.away = null;
                x = s.nodes[n] = new Node();
                x.away = away;
                x.lost = x.bad = true;
                boot(s, n, NO_SEAL);
            }
            case WAKE -> {
                boot(s, n, NO_SEAL);
                x = s.nodes[n] = x.away.copy();
                x.bad = true;
            }
            // The lowest term that fits the log, no vote and no floor, permits whatever any other copy would.
            case ROLLBACK, WIPE -> {
                int seal = flaw == Flaw.SEAL_NOT_COMPARED && step.kind == Kind.ROLLBACK ? sealOf(x) : NO_SEAL;
                x.log = step.arg;
                x.votedIn = x.floor = x.forgotten = 0;
                boolean unmarkedSpare = flaw == Flaw.SPARES_ARE_WHOLE && step.kind == Kind.WIPE && step.arg != 0;
                x.lost = step.kind == Kind.WIPE && !unmarkedSpare;
                x.bad = !unmarkedSpare || in(current(committedChanges(s)) | outgoing(committedChanges(s)), n);
                boot(s, n, seal);
            }
        }
        if (Logs.lastId(x.log) >= x.floor && Logs.lastTerm(x.log) == maxTerm) x.floor = 0; // it can no longer matter
        if (limits) adoptSoundDisks(s);
        else if (later) noteEarliestLog(s, n);
        if (step.kind == Kind.WIN || step.kind == Kind.COMMIT) check(s);
        return s;
    }

    private Node left(Node x) {
        Node away = x.copy();
        away.sealedAt = sealOf(x);
        away.standing = Standing.SEALED;
        away.term = 0;
        away.frozen = false;
        away.bad = false;
        away.away = null;
        return away;
    }

    private void takeFloor(State s, int n, int floor) {
        Node x = s.nodes[n];
        x.floor = Math.max(x.floor, floor);
        if (floor / 16 <= x.term || flaw == Flaw.FLOOR_WITHOUT_TERM) return;
        x.term = floor / 16;
        resign(s, n);
    }

    /** An heir has held no canvass, so its roster may be as small as itself. */
    private void stand(State s, int n, int term, boolean heir) {
        Node x = s.nodes[n];
        Campaign c = new Campaign();
        c.id = 2 * term;
        c.owner = n;
        c.log = x.log;
        for (int p = 0; p < voters; p++) if (doubtful(s.nodes[p]) && (!heir || p == n)) c.roster = Logs.set(c.roster, p, 1);
        boolean trusted = trusted(s, x.log, n) || flaw == Flaw.OWN_SEAL_UNCHECKED && x.standing == Standing.SEALED;
        if (!hasMisgivings(x, n, x.log)) c.promises = c.promises.with(n, x, trusted, true, 1);
        resign(s, n);
        s.campaigns = Arrays.copyOf(s.campaigns, s.campaigns.length + 1);
        s.campaigns[s.campaigns.length - 1] = c;
        x.term = x.votedIn = term;
    }

    static boolean doubtful(Node x) { return x.frozen || x.standing.compareTo(Standing.CATCHING_UP) < 0; }

    private void boot(State s, int n, int seal) {
        Node x = s.nodes[n];
        x.frozen = false;
        if (later) {
            x.named = current(committedChanges(s)) | outgoing(committedChanges(s));
            x.heard = Arrays.stream(s.nodes).mapToLong(p -> p.log).toArray();
        }
        if (flaw == Flaw.FLOOR_NOT_STORED) x.floor = 0;
        x.term = Math.max(Math.max(x.votedIn, Logs.lastTerm(x.log)), flaw == Flaw.FLOOR_WITHOUT_TERM ? 0 : x.floor / 16);
        x.sealedAt = seal == NO_SEAL || movers > 0 ? seal : 0;
        x.standing = seal == NO_SEAL ? Standing.UNCONFIRMED : Standing.SEALED;
        resign(s, n);
        for (int i = 0; i < s.campaigns.length; i++) {
            Campaign d = s.edit(i);
            d.roster = Logs.set(d.roster, n, 0);
            if (d.won() && Logs.writer(d.log, Logs.len(d.log)) == d.id) d.bootedAt = Logs.set(d.bootedAt, n, Logs.len(d.log));
        }
    }

    /** Node n stops being a candidate or leader. What it sent as leader stays deliverable, and its read goes on. */
    private void resign(State s, int n) {
        for (int i = 0; i < s.campaigns.length; i++) {
            Campaign c = s.campaigns[i];
            if (!c.live() || c.owner != n) continue;
            if (c.won()) {
                c = s.edit(i);
                c.phase = Phase.DEPOSED;
                c.promises = Tally.EMPTY;
                c.held = 0;
                if (c.readChanges < 0) c.roster = 0;
            } else {
                Campaign[] rest = Arrays.copyOf(s.campaigns, s.campaigns.length - 1);
                System.arraycopy(s.campaigns, i + 1, rest, i, rest.length - i);
                s.campaigns = rest;
            }
            return;
        }
    }

    private void check(State s) {
        for (Campaign a : s.campaigns)
            for (Campaign b : s.campaigns) {
                if (!a.won() || !b.won()) continue;
                int both = Math.min(a.commit, b.commit);
                if (Logs.prefix(a.log, both) != Logs.prefix(b.log, both)) s.violation = "LOSS: two entries committed at one index";
                else if (!lossOnly && a.term() < b.term() && Logs.prefix(a.log, a.commit) != Logs.prefix(b.log, a.commit))
                    s.violation = "a later leader lacks a committed entry";
            }
    }

    /** A 64-bit hash, blind to what can no longer matter. With a fixed membership, nodes are renamed by sorting them. */
    long fingerprint(State s) {
        long[] order = new long[voters];
        long total = 0;
        for (int n = 0; n < voters; n++) {
            long h = s.nodes[n].hash();
            for (Campaign c : s.campaigns) h += Logs.mix((long) c.id << 40 | cell(s, c, n));
            order[n] = h << 3 | n;
        }
        if (groups.length == 1) Arrays.sort(order);
        for (long o : order) total = Logs.mix(total + (o >> 3));
        for (Campaign c : s.campaigns) {
            long h = Logs.mix(Logs.mix(c.log) + (c.readChanges + 1 << 16 | c.id << 8 | c.commit << 4 | c.phase.ordinal()));
            for (long o : order) h = Logs.mix(h + cell(s, c, (int) o & 7));
            total += h;
        }
        return total == 0 ? 1 : total;
    }

    private long cell(State s, Campaign c, int n) {
        int sure = Logs.get(c.promises.sure, n), unsure = Logs.get(c.promises.unsure, n), held = Logs.get(c.held, n);
        long v = (c.starts >> 10 * n & 1023) << 24;
        if (sure > c.commit) v |= sure;
        if (held > c.commit) v |= held << 18;
        if (unsure > Math.max(sure, c.commit)) v |= unsure << 4 | Logs.get(c.promises.lost, n) << 14;
        if (doubtful(s.nodes[n])) v |= Logs.get(c.roster, n) << 8;
        if (s.nodes[n].standing != Standing.CONFIRMED) v |= Logs.get(c.bootedAt, n) << 9;
        if (c.owner == n && (c.live() || c.readChanges >= 0)) v |= 1 << 13;
        return v | Logs.get(c.staleRead.sure, n) << 15 | Logs.get(c.staleRead.unsure, n) << 16 | Logs.get(c.staleRead.lost, n) << 17;
    }

    String describe(State before, Step step, State after) {
        String what = step.kind + " " + (char) ('A' + step.node);
        if (step.campaign >= 0) what += " (term " + before.campaigns[step.campaign].term() + ")";
        if (step.kind == Kind.APPEND || step.kind == Kind.FLOOR || step.kind == Kind.HEAR || step.kind == Kind.RESUME) what += " to " + step.arg;
        StringBuilder line = new StringBuilder(String.format("  %-24s", what));
        for (int n = 0; n < voters; n++) {
            Node x = after.nodes[n];
            StringJoiner log = new StringJoiner(",", "[", "]");
            for (int i = 1; i <= Logs.len(x.log); i++) log.add(Logs.writer(x.log, i) / 2 + (Logs.entry(x.log, i) >= Logs.CHANGE ? "c" : ""));
            String marks = List.of("?", "$", "^", "").get(x.standing.ordinal()) + (x.bad ? "!" : "") + (x.lost ? "#" : "");
            String floor = x.floor > Logs.lastId(x.log) ? ">" + x.floor % 16 + "@" + x.floor / 16 : "";
            line.append(String.format(" %-22s", (char) ('A' + n) + marks + " t" + x.term + log + floor));
        }
        return line.toString().stripTrailing();
    }
}
