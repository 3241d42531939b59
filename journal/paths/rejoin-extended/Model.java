import java.util.*;
import java.util.function.Consumer;

/**
 * The model of ../spikes/rejoin, with wiped nodes, fresh reads, handovers, membership changes and unstored terms.
 * As there, a reply enters a tally when it is sent, any prefix of any leader's log can be delivered at any time,
 * and every entry is a barrier for the nodes that booted before it was written.
 */
final class Model {
    /** The protocol with one of the new rules removed. */
    enum Flaw {
        NONE,
        FIXED_DISCOUNT,   // the discount is M, however many nodes are known to have lost data
        LOSS_FORGOTTEN,   // a restart clears the mark
        FULL_READS,       // no discount on a read's round
        READS_OFF_ROSTER, // a read counts unconfirmed processes that are not on the roster
        TRUSTED_HEIR,     // a node that a leader told to stand counts its own vote as confirmed
        PLAIN_OUTGOING,   // during a change, a plain majority of the old voters will do
        NEW_VOTERS_READ,  // during a change, a read asks only the new voters, as JRaft's does
        LOG_TERM_IGNORED  // a restart takes its term from the vote file alone
    }

    int voters, m = 1, maxTerm = 3, maxPerTerm = 2, maxLog = 3;
    /** The successive memberships, as bit sets of nodes. */
    int[] groups;
    boolean reads;
    Flaw flaw = Flaw.NONE;
    /** Report only a lost entry or a stale read, and roll back only to a prefix of the node's own log. */
    boolean lossOnly;

    /** lost: marked as having lost data. bad: really rolled back or wiped, and not confirmed since (a ghost). */
    record Node(int term, int votedIn, long log, boolean confirmed, boolean lost, boolean bad) {}

    enum Phase { CANDIDATE, LEADER, DEPOSED }

    /** How far each node has promised, while confirmed and while not; and which of the latter were marked. */
    record Tally(int sure, int unsure, int lost) {
        static final Tally EMPTY = new Tally(0, 0, 0);

        Tally with(int n, Node x, boolean onRoster, int index) {
            if (x.confirmed) return new Tally(raised(sure, n, index), unsure, lost);
            return onRoster ? new Tally(sure, raised(unsure, n, index), raised(lost, n, x.lost ? 1 : 0)) : this;
        }

        private static int raised(int row, int n, int value) { return Logs.set(row, n, Math.max(value, Logs.get(row, n))); }
    }

    /** One node's attempt at one term. Copied before every change. */
    static final class Campaign implements Cloneable {
        Phase phase = Phase.CANDIDATE;
        int id, owner, commit;
        long log;
        int roster;
        int bootedAt; // the length of this log when the node last booted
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

    enum Kind { STAND, VOTE, WIN, PROPOSE, APPEND, COMMIT, RESTART, ROLLBACK, WIPE, INHERIT, CHANGE, READ, ECHO }

    /** arg is a term (STAND, INHERIT), a log length (APPEND) or a log (ROLLBACK). */
    record Step(Kind kind, int node, int campaign, long arg) {}

    /** Just after the founding. Nodes that are to be added later start empty and marked. */
    State initial() {
        State s = new State();
        s.nodes = new Node[voters];
        for (int n = 0; n < voters; n++) s.nodes[n] = new Node(0, 0, 0, in(groups[0], n), !in(groups[0], n), false);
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
                for (int n = 0; n < voters; n++) if (grants(s.nodes[n], c) && n != c.owner) out.accept(new Step(Kind.VOTE, n, i, 0));
                if (quorum(c.promises, 1, changes)) out.accept(new Step(Kind.WIN, c.owner, i, 0));
            }
            if (c.phase == Phase.LEADER) {
                boolean started = Logs.writer(c.log, c.commit) == c.id;
                if (len < maxLog && (len < maxPerTerm || Logs.writer(c.log, len - maxPerTerm + 1) != c.id)) {
                    out.accept(new Step(Kind.PROPOSE, c.owner, i, 0));
                    if (started && changes < 2 * (groups.length - 1) && changes == Logs.changes(Logs.prefix(c.log, c.commit)))
                        out.accept(new Step(Kind.CHANGE, c.owner, i, 0));
                }
                if (committable(c) > c.commit) out.accept(new Step(Kind.COMMIT, c.owner, i, 0));
                if (reads && started && c.readChanges < 0 && Arrays.stream(s.campaigns).anyMatch(d -> d.commit > c.commit))
                    out.accept(new Step(Kind.READ, c.owner, i, 0));
            }
            for (int n = 0; c.won() && n < voters; n++) {
                if (s.nodes[n].term > c.term()) continue;
                for (int k = 1; k <= len; k++) out.accept(new Step(Kind.APPEND, n, i, k)); // to itself, a flush
                if (c.readChanges >= 0 && n != c.owner) out.accept(new Step(Kind.ECHO, n, i, 0));
            }
        }
    }

    private void nodeSteps(State s, int n, Consumer<Step> out) {
        Node x = s.nodes[n];
        int changes = Logs.changes(x.log);
        if (in(current(changes) | outgoing(changes), n) && !(x.lost && x.log == 0)) {
            for (int t = x.term + 1; t <= maxTerm; t++) out.accept(new Step(Kind.STAND, n, -1, t));
            // A handover's message may come from any leader of the node's term, however late.
            if (x.term < maxTerm && Arrays.stream(s.campaigns).anyMatch(c -> c.won() && c.term() == x.term))
                out.accept(new Step(Kind.INHERIT, n, -1, x.term + 1));
        }
        out.accept(new Step(Kind.RESTART, n, -1, 0));
        // The promise: at most M disks are bad at once, or every bad one is known to be.
        int othersBad = 0;
        boolean allKnown = true;
        for (int p = 0; p < voters; p++) {
            if (p == n || !s.nodes[p].bad) continue;
            othersBad++;
            allKnown &= s.nodes[p].lost || flaw == Flaw.LOSS_FORGOTTEN && s.nodes[p].log == 0;
        }
        if (othersBad < m || allKnown) out.accept(new Step(Kind.WIPE, n, -1, 0));
        if (othersBad >= m || flaw == Flaw.LOSS_FORGOTTEN || flaw == Flaw.FIXED_DISCOUNT) return;
        out.accept(new Step(Kind.ROLLBACK, n, -1, 0));
        if (lossOnly) {
            for (int k = 1; k <= Logs.len(x.log); k++) out.accept(new Step(Kind.ROLLBACK, n, -1, Logs.prefix(x.log, k)));
        } else { // any log that ever existed anywhere
            for (Campaign c : s.campaigns)
                for (int k = Logs.len(c.log); c.won() && Logs.writer(c.log, k) == c.id; k--)
                    out.accept(new Step(Kind.ROLLBACK, n, -1, Logs.prefix(c.log, k)));
        }
    }

    boolean quorum(Tally tally, int index, int changes) {
        boolean joint = changes % 2 == 1;
        return quorumIn(current(changes), tally, index, true)
            && (!joint || quorumIn(outgoing(changes), tally, index, flaw != Flaw.PLAIN_OUTGOING));
    }

    boolean quorumIn(int group, Tally tally, int index, boolean discounted) {
        int sure = 0, unsure = 0, lost = 0, size = Integer.bitCount(group);
        for (int n = 0; n < voters; n++) {
            if (!in(group, n)) continue;
            if (Logs.get(tally.sure, n) >= index) sure++;
            else if (Logs.get(tally.unsure, n) >= index) { unsure++; lost += Logs.get(tally.lost, n); }
        }
        int discount = Math.max(Math.min(m, (size - 1) / 2), flaw == Flaw.FIXED_DISCOUNT ? 0 : lost);
        return sure + Math.max(0, unsure - (discounted ? discount : 0)) > size / 2;
    }

    int committable(Campaign c) {
        for (int k = Logs.len(c.log); k > c.commit && Logs.writer(c.log, k) == c.id; k--)
            if (quorum(c.promises, k, Logs.changes(c.log))) return k;
        return c.commit;
    }

    static boolean grants(Node x, Campaign c) {
        return x.term <= c.term() && x.votedIn < c.term() && Logs.lastId(c.log) >= Logs.lastId(x.log);
    }

    State apply(State before, Step step) {
        State s = before.copy();
        int n = step.node;
        Node x = s.nodes[n];
        Campaign c = step.campaign < 0 ? null : s.edit(step.campaign);
        boolean onRoster = c != null && Logs.get(c.roster, n) == 1;
        switch (step.kind) {
            case STAND, INHERIT -> stand(s, n, (int) step.arg, step.kind == Kind.INHERIT);
            case VOTE -> {
                c.promises = c.promises.with(n, x, onRoster, 1);
                resign(s, n);
                s.nodes[n] = new Node(c.term(), c.term(), x.log, x.confirmed, x.lost, x.bad);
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
            case PROPOSE -> c.log = Logs.plus(c.log, c.id);
            case CHANGE -> c.log = Logs.plus(c.log, c.id | Logs.CHANGE);
            case APPEND -> {
                int k = (int) step.arg;
                long log = x.log;
                for (int i = 1; i <= k; i++) // Raft compares terms, not contents
                    if (Logs.writer(log, i) / 2 != Logs.writer(c.log, i) / 2) log = Logs.plus(Logs.prefix(log, i - 1), Logs.entry(c.log, i));
                if (c.phase == Phase.LEADER && Logs.writer(c.log, k) == c.id) c.promises = c.promises.with(n, x, onRoster, k);
                if (c.phase != Phase.LEADER || c.owner != n) resign(s, n);
                s.nodes[n] = new Node(c.term(), x.votedIn, log, x.confirmed, x.lost, x.bad);
                learn(s, c, n, k);
            }
            case COMMIT -> c.commit = committable(c);
            case READ, ECHO -> {
                if (step.kind == Kind.READ) c.readChanges = Logs.changes(c.log);
                c.staleRead = c.staleRead.with(n, x, onRoster || flaw == Flaw.READS_OFF_ROSTER || flaw == Flaw.FULL_READS, 1);
                boolean done = flaw == Flaw.FULL_READS || flaw == Flaw.NEW_VOTERS_READ
                    ? quorumIn(current(c.readChanges), c.staleRead, 1, flaw != Flaw.FULL_READS)
                    : quorum(c.staleRead, 1, c.readChanges);
                if (done) s.violation = "STALE: a fresh read missed a commit";
            }
            case RESTART -> {
                int term = flaw == Flaw.LOG_TERM_IGNORED ? x.votedIn : Math.max(x.votedIn, Logs.lastTerm(x.log));
                boot(s, n, new Node(term, x.votedIn, x.log, false, x.lost && flaw != Flaw.LOSS_FORGOTTEN, x.bad));
            }
            // The lowest term that fits the log, and no vote, permits whatever any other copy would.
            case ROLLBACK -> boot(s, n, new Node(Logs.lastTerm(step.arg), 0, step.arg, false, false, true));
            case WIPE -> boot(s, n, new Node(0, 0, 0, false, true, true));
        }
        if (step.kind == Kind.WIN || step.kind == Kind.COMMIT) check(s);
        return s;
    }

    /** An heir has held no canvass, so its roster may be as small as itself. */
    private void stand(State s, int n, int term, boolean heir) {
        Node x = s.nodes[n];
        Campaign c = new Campaign();
        c.id = 2 * term;
        c.owner = n;
        c.log = x.log;
        for (int p = 0; p < voters; p++) if (!s.nodes[p].confirmed && (!heir || p == n)) c.roster = Logs.set(c.roster, p, 1);
        c.promises = c.promises.with(n, heir && flaw == Flaw.TRUSTED_HEIR ? new Node(0, 0, 0, true, false, false) : x, true, 1);
        resign(s, n);
        s.campaigns = Arrays.copyOf(s.campaigns, s.campaigns.length + 1);
        s.campaigns[s.campaigns.length - 1] = c;
        s.nodes[n] = new Node(term, term, x.log, x.confirmed, x.lost, x.bad);
    }

    private void boot(State s, int n, Node disk) {
        s.nodes[n] = disk;
        resign(s, n);
        for (int i = 0; i < s.campaigns.length; i++) {
            Campaign d = s.edit(i);
            d.roster = Logs.set(d.roster, n, 0);
            if (d.won() && Logs.writer(d.log, Logs.len(d.log)) == d.id) d.bootedAt = Logs.set(d.bootedAt, n, Logs.len(d.log));
        }
    }

    /** Rule 5, once node n has matched the first k entries of leader c and heard its commit index. */
    private void learn(State s, Campaign c, int n, int k) {
        Node x = s.nodes[n];
        int known = Math.min(k, c.commit);
        if (Logs.prefix(x.log, known) != Logs.prefix(c.log, known)) s.violation = "LOSS: a node applies a different entry";
        for (Campaign writer : s.campaigns)
            if (writer.won() && writer.id == Logs.writer(c.log, known) && known > Logs.get(writer.bootedAt, n))
                s.nodes[n] = new Node(x.term, x.votedIn, x.log, true, false, false);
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
            Node x = s.nodes[n];
            long h = Logs.mix(Logs.mix(x.log) + (x.term << 12 | x.votedIn << 4 | (x.lost ? 4 : 0) | (x.confirmed ? 2 : 0) | (x.bad ? 1 : 0)));
            for (Campaign c : s.campaigns) h += Logs.mix(c.id << 20 | cell(s, c, n));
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

    private int cell(State s, Campaign c, int n) {
        int sure = Logs.get(c.promises.sure, n), unsure = Logs.get(c.promises.unsure, n), v = 0;
        if (sure > c.commit) v |= sure;
        if (unsure > Math.max(sure, c.commit)) v |= unsure << 4 | Logs.get(c.promises.lost, n) << 14;
        if (!s.nodes[n].confirmed) v |= Logs.get(c.roster, n) << 8 | Logs.get(c.bootedAt, n) << 9;
        if (c.owner == n && (c.live() || c.readChanges >= 0)) v |= 1 << 13;
        return v | Logs.get(c.staleRead.sure, n) << 15 | Logs.get(c.staleRead.unsure, n) << 16 | Logs.get(c.staleRead.lost, n) << 17;
    }

    String describe(State before, Step step, State after) {
        String what = step.kind + " " + (char) ('A' + step.node);
        if (step.campaign >= 0) what += " (term " + before.campaigns[step.campaign].term() + ")";
        if (step.kind == Kind.APPEND) what += " to " + step.arg;
        StringBuilder line = new StringBuilder(String.format("  %-24s", what));
        for (int n = 0; n < voters; n++) {
            Node x = after.nodes[n];
            StringJoiner log = new StringJoiner(",", "[", "]");
            for (int i = 1; i <= Logs.len(x.log); i++) log.add(Logs.writer(x.log, i) / 2 + (Logs.entry(x.log, i) >= Logs.CHANGE ? "c" : ""));
            String marks = (x.confirmed ? "" : "?") + (x.bad ? "!" : "") + (x.lost ? "#" : "");
            line.append(String.format(" %-19s", (char) ('A' + n) + marks + " t" + x.term + log));
        }
        return line.toString().stripTrailing();
    }
}
