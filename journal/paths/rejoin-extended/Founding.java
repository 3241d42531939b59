import java.util.*;

/**
 * Every way in which three nodes can be founded, while an operator runs init at any time and nodes crash or are wiped.
 * Usage: Founding FLAW. Exits 0 if the protocol holds, or if a flaw breaks it.
 */
public final class Founding {
    enum Flaw {
        NONE,
        MAJORITY_PLEDGES, // init goes ahead without the last voter
        EMPTY_IS_FOUNDER, // any empty node that meets a history counts as whole
        NO_PLEDGE,        // init tells each voter in turn that it is a founder
        ANY_COORDINATOR   // the node that was asked leads the founding itself
    }

    enum Stage { EMPTY, PLEDGED, FOUNDER, JOINED }

    static final int NODES = 3, MAX_PROPOSALS = 3;

    /**
     * proposal: the history that this process would found. asked: how many voters its attempt has been to, or -1.
     * forgot: the histories, as bits, in which this node may have made promises that a wipe erased (a ghost).
     */
    record Node(Stage stage, int history, int proposal, int asked, int forgot) {
        boolean founded() { return stage == Stage.FOUNDER || stage == Stage.JOINED; }
        Node on(Stage next, int id) { return new Node(next, id, proposal, asked, forgot); }
        Node at(int id, int progress) { return new Node(stage, history, id, progress, forgot); }
    }

    record State(List<Node> nodes, int proposals) {
        State with(int n, Node node) {
            List<Node> next = new ArrayList<>(nodes);
            next.set(n, node);
            return new State(next, proposals);
        }
    }

    static Flaw flaw;

    static List<State> successors(State s, boolean wipes) {
        List<State> out = new ArrayList<>();
        for (int n = 0; n < NODES; n++) {
            Node x = s.nodes.get(n);
            out.add(s.with(n, x.at(0, -1))); // a crash
            out.add(s.with(n, x.at(x.proposal, -1))); // an attempt gives up
            if (wipes) out.add(s.with(n, new Node(Stage.EMPTY, 0, 0, -1, x.forgot | (x.founded() ? 1 << x.history : 0))));
            if ((n == 0 || flaw == Flaw.ANY_COORDINATOR) && x.asked < 0 && !x.founded()) { // init
                if (x.proposal != 0) out.add(s.with(n, x.at(x.proposal, 0)));
                else if (s.proposals < MAX_PROPOSALS) out.add(new State(s.with(n, x.at(s.proposals + 1, 0)).nodes, s.proposals + 1));
            }
            if (x.asked >= 0) lead(s, n, out);
            for (Node peer : s.nodes) {
                if (x.founded() || !peer.founded()) continue;
                boolean whole = x.history == peer.history || flaw == Flaw.EMPTY_IS_FOUNDER;
                out.add(s.with(n, x.on(whole ? Stage.FOUNDER : Stage.JOINED, peer.history)));
            }
        }
        return out;
    }

    static void lead(State s, int n, List<State> out) {
        Node x = s.nodes.get(n);
        if (x.asked == (flaw == Flaw.MAJORITY_PLEDGES ? NODES - 1 : NODES)) {
            if (!x.founded()) out.add(s.with(n, x.on(x.history == x.proposal ? Stage.FOUNDER : Stage.JOINED, x.proposal).at(x.proposal, -1)));
        } else if (!s.nodes.get(x.asked).founded()) {
            State told = s.with(x.asked, s.nodes.get(x.asked).on(flaw == Flaw.NO_PLEDGE ? Stage.FOUNDER : Stage.PLEDGED, x.proposal));
            out.add(told.with(n, told.nodes.get(n).at(x.proposal, x.asked + 1)));
        }
    }

    static Set<State> reachable(State from, boolean wipes) {
        Set<State> seen = new HashSet<>(List.of(from));
        for (Deque<State> open = new ArrayDeque<>(seen); !open.isEmpty(); )
            for (State next : successors(open.pop(), wipes)) if (seen.add(next)) open.push(next);
        return seen;
    }

    static String violation(State start) {
        for (State s : reachable(start, true)) {
            if (s.nodes.stream().anyMatch(x -> x.stage == Stage.FOUNDER && (x.forgot >> x.history & 1) == 1)) return "a wiped node passes for whole";
            // A copy of the old history that is still there when the new one is founded.
            if (s.nodes.stream().filter(x -> x.stage == Stage.FOUNDER).map(Node::history).distinct().count() > 1) return "two histories have founders";
        }
        for (State s : reachable(start, false)) { // with a fresh supply of ids, so that the bound on them is not the obstacle
            if (s.proposals == MAX_PROPOSALS) continue;
            if (reachable(s, false).stream().noneMatch(end -> end.nodes.stream().allMatch(x -> x.stage == Stage.FOUNDER))) return "a founding cannot be finished";
        }
        return null;
    }

    public static void main(String[] args) {
        flaw = Flaw.valueOf(args[0]);
        State start = new State(Collections.nCopies(NODES, new Node(Stage.EMPTY, 0, 0, -1, 0)), 0);
        String violation = violation(start);
        System.out.printf("founding %s: %s; %,d states%n", flaw, violation == null ? "holds" : violation, reachable(start, true).size());
        System.exit((violation == null) == (flaw == Flaw.NONE) ? 0 : 1);
    }
}
