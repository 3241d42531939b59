import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Every run of three voters with one plain vouch. Usage: {@code java VouchModel.java TERMS ENTRIES [RULE_TO_LEAVE_OUT]}. */
public final class VouchModel {
    enum Without {
        NOTHING,
        A_PLEDGE_STOPS_ITS_VOTER,
        A_PLEDGE_IS_STORED,
        A_PLEDGE_CHECKS_THE_LOGS_END,
        A_LATER_HISTORYS_SEAL_IS_HEEDED
    }

    // A voter's disk. Its log has a decimal digit for each entry, which is that entry's term.
    static final int HISTORY = 0, TERM = 1, LOG = 2, PLEDGED = 3, HAD_ENTERED = 4, DISK_FIELDS = 5;
    // Its process, and its machine's memory. HOLDS is how far it has acknowledged to the latest leader.
    static final int TRUSTED = 5, LEADS = 6, SURVEYED = 7, LATER_SEAL = 8, HOLDS = 9, HOLDS_TRUSTED = 10;
    static final int SNAPSHOT = 11, FIELDS = SNAPSHOT + DISK_FIELDS;
    // The whole cluster's.
    static final int STAGE = 3 * FIELDS, BASE = STAGE + 1, WILLING = STAGE + 2, PLEDGES = STAGE + 3, THROUGH = STAGE + 4;
    static final int BASE_LOG = STAGE + 5, IS_TRUE = STAGE + 6, HAS_SNAPSHOT = STAGE + 7, OLD_DISK = STAGE + 8;
    static final int SOLD = STAGE + 9, SIZE = STAGE + 10;
    static final int NO_VOUCH = 0, PLEDGING = 1, BEGUN = 2;
    static final int[] MAJORITIES = {0b011, 0b101, 0b110, 0b111};

    record State(short[] values) {
        int get(int field) {
            return values[field];
        }

        int get(int voter, int field) {
            return get(voter * FIELDS + field);
        }

        void set(int field, int value) {
            values[field] = (short) value;
        }

        void set(int voter, int field, int value) {
            set(voter * FIELDS + field, value);
        }

        boolean is(int voter, int field) {
            return get(voter, field) != 0;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof State state && Arrays.equals(values, state.values);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(values);
        }
    }

    record Step(State from, String name, int voter) {}

    final int terms;
    final int entries;
    final Without without;
    final Map<State, Step> seen = new HashMap<>();
    final ArrayDeque<State> queue = new ArrayDeque<>();

    VouchModel(int terms, int entries, Without without) {
        this.terms = terms;
        this.entries = entries;
        this.without = without;
    }

    public static void main(String[] args) {
        var without = args.length > 2 ? Without.valueOf(args[2]) : Without.NOTHING;
        var model = new VouchModel(Integer.parseInt(args[0]), Integer.parseInt(args[1]), without);
        System.out.printf("%s terms, %s entries, without %s: %s%n", args[0], args[1], without, model.search());
    }

    String search() {
        var first = new State(new short[SIZE]);
        for (int voter = 0; voter < 3; voter++) first.set(voter, TRUSTED, 1);
        seen.put(first, new Step(null, "", 0));
        for (State s = first; s != null; s = queue.poll()) {
            if (s.get(SOLD) < 0) return "a position is sold twice: " + trace(s);
            if (s.get(STAGE) == BEGUN && s.get(IS_TRUE) == 1 && !beginsWith(s.get(BASE_LOG), s.get(SOLD)))
                return "the old history has a sale that the new one lacks: " + trace(s);
            if (s.get(HAS_SNAPSHOT) == 0 && s.get(STAGE) != BEGUN) step(s, "and the others are copied", 0, this::snapshot);
            for (int voter = 0; voter < 3; voter++) {
                raft(s, voter);
                vouch(s, voter);
                faults(s, voter);
            }
        }
        return "nothing is lost in all %,d states".formatted(seen.size());
    }

    void raft(State s, int voter) {
        if (!takesPart(s, voter)) return;
        for (int electors : MAJORITIES) elect(s, voter, electors);
        if (!s.is(voter, LEADS)) return;
        int log = s.get(voter, LOG);
        int term = s.get(voter, TERM);
        if (length(log) < entries) step(s, "appends", voter, next -> store(next, voter, 10 * log + term));
        if (log % 10 != term) return;
        int holders = 0;
        int trusted = 0;
        for (int other = 0; other < 3; other++) {
            int follower = other;
            if (takesPart(s, other) && s.get(other, TERM) <= term) step(s, "stores", other, next -> store(next, follower, log));
            if (s.get(other, HOLDS) == length(log)) holders++;
            if (s.get(other, HOLDS_TRUSTED) == length(log)) trusted++;
        }
        if (isQuorum(holders, trusted)) step(s, "acknowledges a sale", voter, next -> next.set(SOLD, beginsWith(log, s.get(SOLD)) ? log : -1));
    }

    void elect(State s, int candidate, int electors) {
        if (!has(electors, candidate)) return;
        int trusted = 0;
        int highest = 0;
        for (int voter = 0; voter < 3; voter++) {
            if (!has(electors, voter)) continue;
            if (!takesPart(s, voter) || rank(s.get(voter, LOG)) > rank(s.get(candidate, LOG))) return;
            trusted += s.get(voter, TRUSTED);
            highest = Math.max(highest, s.get(voter, TERM));
        }
        int term = highest + 1;
        if (term > terms || !isQuorum(Integer.bitCount(electors), trusted)) return;
        step(s, "is elected", candidate, next -> {
            for (int voter = 0; voter < 3; voter++) {
                resign(next, voter);
                if (has(electors, voter)) next.set(voter, TERM, term);
            }
            next.set(candidate, LEADS, 1);
        });
    }

    /** A survey may miss any leader, so none keeps it from going on. */
    void vouch(State s, int voter) {
        if (s.get(STAGE) == NO_VOUCH) for (int willing : MAJORITIES) survey(s, voter, willing);
        if (s.get(STAGE) == PLEDGING && s.is(voter, SURVEYED)) {
            if (rank(s.get(voter, LOG)) <= s.get(THROUGH) || without == Without.A_PLEDGE_CHECKS_THE_LOGS_END)
                step(s, "pledges", voter, next -> {
                    next.set(PLEDGES, next.get(PLEDGES) | 1 << voter);
                    next.set(voter, PLEDGED, 1);
                    if (!takesPart(next, voter)) resign(next, voter);
                });
            if (voter == s.get(BASE) && s.get(PLEDGES) == s.get(WILLING))
                step(s, "begins the history", voter, next -> {
                    next.set(STAGE, BEGUN);
                    next.set(BASE_LOG, s.get(voter, LOG));
                    for (int field : new int[] {BASE, WILLING, PLEDGES, THROUGH}) next.set(field, 0);
                    for (int other = 0; other < 3; other++) next.set(other, SURVEYED, 0);
                    enter(next, voter);
                });
        }
        if (s.get(STAGE) == BEGUN) step(s, "follows", voter, next -> enter(next, voter));
    }

    void survey(State s, int base, int willing) {
        if (!has(willing, base)) return;
        int end = rank(s.get(base, LOG));
        for (int voter = 0; voter < 3; voter++) if (has(willing, voter) && rank(s.get(voter, LOG)) > end) return;
        step(s, "surveys as the base", base, next -> {
            next.set(STAGE, PLEDGING);
            next.set(BASE, base);
            next.set(WILLING, willing);
            boolean mayGrow = s.is(base, LEADS) && s.get(base, LOG) % 10 == s.get(base, TERM);
            next.set(THROUGH, mayGrow ? end / 10 * 10 + 9 : end);
            next.set(IS_TRUE, (s.get(OLD_DISK) & willing) == 0 ? 1 : 0);
            for (int voter = 0; voter < 3; voter++) if (has(willing, voter)) next.set(voter, SURVEYED, 1);
        });
    }

    void faults(State s, int voter) {
        step(s, "restarts", voter, next -> restart(next, voter));
        step(s, "reboots", voter, next -> reboot(next, voter));
        if (s.get(HAS_SNAPSHOT) == 0) return;
        if (s.get(OLD_DISK) == 0 || has(s.get(OLD_DISK), voter))
            step(s, "reboots on its snapshot", voter, next -> {
                next.set(OLD_DISK, 1 << voter);
                rollBack(next, voter);
                reboot(next, voter);
            });
        if (s.is(voter, LATER_SEAL))
            step(s, "restarts on its snapshot", voter, next -> {
                rollBack(next, voter);
                next.set(voter, HAD_ENTERED, without == Without.A_LATER_HISTORYS_SEAL_IS_HEEDED ? 0 : 1);
            });
    }

    void snapshot(State s) {
        s.set(HAS_SNAPSHOT, 1);
        for (int at = 0; at < STAGE; at += FIELDS) System.arraycopy(s.values, at, s.values, at + SNAPSHOT, DISK_FIELDS);
    }

    void rollBack(State s, int voter) {
        System.arraycopy(s.values, voter * FIELDS + SNAPSHOT, s.values, voter * FIELDS, DISK_FIELDS);
        s.set(voter, TRUSTED, 0);
        restart(s, voter);
    }

    void reboot(State s, int voter) {
        s.set(voter, TRUSTED, 0);
        s.set(voter, LATER_SEAL, 0);
        restart(s, voter);
    }

    void restart(State s, int voter) {
        resign(s, voter);
        s.set(voter, SURVEYED, 0);
        if (without == Without.A_PLEDGE_IS_STORED) s.set(voter, PLEDGED, 0);
    }

    /** What it does in the new history matters only in that it leaves a seal. */
    static void enter(State s, int voter) {
        resign(s, voter);
        for (int field : new int[] {TERM, LOG, PLEDGED, HAD_ENTERED, TRUSTED}) s.set(voter, field, 0);
        s.set(voter, HISTORY, 1);
        s.set(voter, LATER_SEAL, 1);
    }

    static void resign(State s, int voter) {
        if (!s.is(voter, LEADS)) return;
        s.set(voter, LEADS, 0);
        for (int other = 0; other < 3; other++) {
            s.set(other, HOLDS, 0);
            s.set(other, HOLDS_TRUSTED, 0);
        }
    }

    static void store(State s, int voter, int log) {
        s.set(voter, LOG, log);
        s.set(voter, TERM, log % 10);
        s.set(voter, HOLDS, length(log));
        if (s.is(voter, TRUSTED)) s.set(voter, HOLDS_TRUSTED, length(log));
    }

    boolean takesPart(State s, int voter) {
        return !s.is(voter, HISTORY)
                && !s.is(voter, HAD_ENTERED)
                && (!s.is(voter, PLEDGED) || without == Without.A_PLEDGE_STOPS_ITS_VOTER);
    }

    /** Rule 3, for three voters of which one may be old. */
    static boolean isQuorum(int replies, int trusted) {
        return trusted >= 2 || replies == 3;
    }

    static boolean has(int voters, int voter) {
        return (voters >> voter & 1) == 1;
    }

    static int length(int log) {
        return log == 0 ? 0 : 1 + length(log / 10);
    }

    static int rank(int log) {
        return log % 10 * 10 + length(log);
    }

    static boolean beginsWith(int log, int start) {
        return log == start || (log > start && beginsWith(log / 10, start));
    }

    void step(State from, String name, int voter, Consumer<State> change) {
        var next = new State(from.values.clone());
        change.accept(next);
        if (seen.putIfAbsent(next, new Step(from, name, voter)) == null) queue.add(next);
    }

    String trace(State last) {
        List<String> steps = new ArrayList<>();
        for (Step step = seen.get(last); step.from != null; step = seen.get(step.from))
            steps.add("n" + (step.voter + 1) + " " + step.name);
        return String.join("; ", steps.reversed());
    }
}
