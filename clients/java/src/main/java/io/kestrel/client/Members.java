package io.kestrel.client;

import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a client knows of, and which of them to use. Its reads and appends go to one node, its home, so that they
 * share messages. That is the voter assigned to it, unless that one has served it badly since the last refresh or election.
 */
final class Members {
    private static final int REFRESH_TICKS = Loop.ticksIn(10_000);
    /** A new leader's clients ask for the members after the backlog of the election, and not all at once. */
    private static final int REASSIGN_TICKS = Loop.ticksIn(2_000);

    /** The zones of one region are a millisecond or two apart. */
    private static final long SAME_REGION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int REPLICAS_KEPT = 2;
    /** With more, the leader has so many followers to feed that even the clients in its own zone spare it. */
    private static final int FEW_VOTERS = 3;

    /** A lone follower is needed for every commit, just as the leader is. */
    private static final int FOLLOWERS_THAT_NEED_NO_HELP = 2;

    /** The clients of one process take the voters in turn, and processes start at random. */
    private static final AtomicInteger CLIENTS =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 30));

    private final int number = CLIENTS.getAndIncrement();
    private final Route route;
    private final List<String> seeds;
    /** Empty if the client names none. */
    private final String zone;

    private final Map<String, Node> nodes = new LinkedHashMap<>();
    private final Absence absence = new Absence();
    private List<Node> snapshot = List.of();
    private @Nullable Node leader;
    /** Named by our last leader as it left. A node that stands for election holds appends until it has won. */
    private @Nullable Node heir;

    /** The leader of {@link #term}, even if it no longer is one. */
    private @Nullable Node elected;

    private @Nullable Node home;
    private @Nullable Node assigned;
    /** The assigned voter becomes the home as soon as its answer to a ping shows it to be well. */
    boolean returning;

    private int voterCount;
    private boolean hasMetReplicas;
    private @Nullable Node replicaReader;
    private long term;
    private long refreshAtTick;
    private int probes;

    Members(Route route, List<String> seeds, String zone) {
        this.route = route;
        this.seeds = seeds;
        this.zone = zone;
        seeds.forEach(this::at);
    }

    /** A snapshot, so callers may cause nodes to come and go while they walk it. */
    List<Node> all() {
        return snapshot;
    }

    Node at(String address) {
        Node node = nodes.computeIfAbsent(address, added -> new Node(added, route));
        if (snapshot.size() != nodes.size()) snapshot = List.copyOf(nodes.values());
        return node;
    }

    /** Null unless it is known, and answers. */
    @Nullable
    Node leader() {
        return leader != null && !leader.hasFailed() && leader.isResponsive() ? leader : null;
    }

    /** Null if all nodes are resting. */
    @Nullable
    Node home() {
        if (home == null || home.hasFailed() || !home.isResponsive()) home = choose(sparesLeader());
        return home;
    }

    @Nullable
    Node forAppends() {
        if (heir != null && (heir.hasFailed() || !heir.isResponsive())) heir = null;
        return heir != null ? heir : home();
    }

    /** A lone stream shares the home's connection. None goes to the leader while a follower serves well. */
    @Nullable
    Node forFeed(boolean alone) {
        Node replica = alone ? replicaReader() : chooseReplica();
        if (replica != null) return replica;
        return alone && assigned != null && !assigned.equals(leader) && servesWell(assigned) ? assigned : choose(true);
    }

    /** The read replica that this client stays with, or null if it knows none that serves well. */
    @Nullable
    Node replicaReader() {
        if (hasMetReplicas && (replicaReader == null || !servesWell(replicaReader))) replicaReader = chooseReplica();
        return replicaReader;
    }

    /** At random among the few that this client knows, which are a random few of the fleet. Its own zone comes first. */
    @Nullable
    Node chooseReplica() {
        Node near = chooseReplica(true);
        return near != null ? near : chooseReplica(false);
    }

    private @Nullable Node chooseReplica(boolean near) {
        Node chosen = null;
        int seen = 0;
        for (Node node : snapshot) {
            if (!node.voter
                    && node.near == near
                    && servesWell(node)
                    && ThreadLocalRandom.current().nextInt(++seen) == 0) chosen = node;
        }
        return chosen;
    }

    private static boolean servesWell(Node node) {
        return node.member && node.isResponsive() && !node.isShunned();
    }

    /** An append at the leader costs it a front's work, and a round trip for its second index. */
    private boolean sparesLeader() {
        return hasEnoughFollowers() && !(voterCount <= FEW_VOTERS && isLeaderAloneInTheZone());
    }

    private boolean hasEnoughFollowers() {
        return followersThatServe().count() >= FOLLOWERS_THAT_NEED_NO_HELP;
    }

    private boolean isLeaderAloneInTheZone() {
        return leader != null && leader.near && followersThatServe().noneMatch(node -> node.near);
    }

    private Stream<Node> followersThatServe() {
        return snapshot.stream().filter(node -> node.voter && !node.equals(leader) && servesWell(node));
    }

    /** Calls are slow, though they are answered. Reads may be at either of the two, so both change. */
    void tryAnotherHome() {
        Node left = home;
        if (left != null) {
            home = insteadOf(left);
            if (left.equals(assigned) && !left.equals(home)) absence.begin(left.address, route.loop.ticks());
        }
        if (replicaReader != null) replicaReader = insteadOf(replicaReader);
    }

    /** Any other of its kind that serves well, or else the same one. Calls that are slow by distance get no quicker abroad. */
    private Node insteadOf(Node slow) {
        List<Node> others = snapshot.stream()
                .filter(node -> node.voter == slow.voter && !node.equals(slow) && servesWell(node))
                .filter(node -> !node.equals(leader) || !sparesLeader())
                .filter(node -> node.near || !slow.near || node.leastPingNanos < SAME_REGION_NANOS)
                .toList();
        return others.isEmpty() ? slow : others.get(ThreadLocalRandom.current().nextInt(others.size()));
    }

    /** Others come first for so long. A client whose home it was stays away until the next refresh or election. */
    void avoid(Node node, int ticks) {
        node.shun(ticks);
        if (node.equals(home)) home = null;
        if (node.equals(heir)) heir = null;
    }

    /** One of the most promising nodes, or null if all are resting. */
    private @Nullable Node choose(boolean followersFirst) {
        Node chosen = null;
        int best = 0;
        int equals = 0;
        for (Node node : nodes.values()) {
            int promise = promise(node, followersFirst);
            if (promise > best) {
                best = promise;
                equals = 0;
            }
            if (promise > 0 && promise == best && ThreadLocalRandom.current().nextInt(++equals) == 0) chosen = node;
        }
        // One that has failed may be back. A ping finds that out, where a call could wait for a lost machine.
        if (chosen != null && chosen.isShunned())
            snapshot.stream().filter(Node::hasFailed).forEach(Members::ping);
        return chosen;
    }

    private int promise(Node node, boolean followersFirst) {
        if (node.isDown()) return 0;
        return 1
                + (node.isResponsive() ? 64 : 0)
                + (node.isShunned() ? 0 : 32)
                + (node.hasFailed() ? 0 : 16)
                + (node.member ? 8 : 0)
                + (node.voter ? 4 : 0)
                + (followersFirst && node.equals(leader) ? 0 : 2)
                + (node.near ? 1 : 0);
    }

    /**
     * Only a node's own word makes it the leader, and only in the latest term heard of, so stale hearsay cannot send us
     * back. Returns true if the leader is a new one.
     */
    boolean learn(Node node, Wire.Replies replies) {
        if (replies.getMembersChanged()) refreshAtTick = 0;
        if (replies.hasLeader()) {
            String address = replies.getLeader().getGrpcAddress();
            if (node.equals(leader)) {
                leader = null;
                // A leader that hands over is usually stopping, or unwell.
                if (node.equals(home)) {
                    avoid(node, Node.SHUN_TICKS);
                    heir = nodes.get(address);
                }
            }
            if (!address.isEmpty() && (leader == null || !leader.address.equals(address))) ping(at(address));
        } else if (!node.equals(leader) && !replies.getPong().getIsLeader()) {
            // It has won an election, or it has lost the leader. Then it would answer reads that may lag, and lag for
            // ever.
            if (!replies.hasPong()) ping(node);
            else if (leader() != null) avoid(node, Node.LONGEST_REST_TICKS);
        }
        if (!replies.hasPong()) return false;
        Wire.Pong pong = replies.getPong();
        if (!pong.getReady()) {
            avoid(node, Node.LONGEST_REST_TICKS);
        } else if (returning
                && node.equals(assigned)
                && pong.getTerm() >= term
                && (pong.getIsLeader() || replies.hasLeader())
                && isQuickAgain(node)) {
            returning = false;
            node.shun(0);
            home = node;
        }
        if (!pong.getIsLeader() || !pong.getReady() || replies.hasLeader()) {
            if (node.equals(leader)) leader = null;
            return false;
        }
        if (pong.getTerm() < term) return false;
        boolean isNew = pong.getTerm() > term;
        leader = node;
        if (isNew && elected != null) onElection(elected, node);
        elected = node;
        heir = null;
        term = pong.getTerm();
        return isNew;
    }

    private boolean isQuickAgain(Node node) {
        if (node.slow) return false;
        return home == null
                || !servesWell(home)
                || absence.mayReturn(node.address, node.pingNanos, home.pingNanos, route.loop.ticks());
    }

    /** Whatever the other voters failed to do of late is put down to the old leader, which may not know that it is one no more. */
    private void onElection(Node old, Node winner) {
        for (Node node : snapshot) {
            if (node.voter && node.member) node.shun(0);
        }
        if (!old.equals(winner)) avoid(old, Node.SHUN_TICKS);
        if (winner.equals(assigned) || winner.equals(home)) refreshIn(REASSIGN_TICKS);
        // The backlog drains as fast as the winner can take it, and its own clients cost it most.
        boolean spared = sparesLeader();
        if (spared && winner.equals(home)) home = null;
        if (spared && winner.equals(assigned)) {
            returning = false;
        } else if (assigned != null && !assigned.isShunned()) {
            returning = true;
            ping(assigned);
        }
    }

    /** Asks the next voter in turn who leads. A frozen or cut-off leader will not tell us that it has been replaced. */
    void probe() {
        List<Node> voters = nodes.values().stream()
                .filter(node -> node.voter && !node.equals(leader) && node.isResponsive())
                .toList();
        if (!voters.isEmpty()) ping(voters.get(Math.floorMod(probes++, voters.size())));
    }

    void refreshIfDue() {
        if (route.loop.ticks() < refreshAtTick) return;
        refreshIn(Node.LONGEST_REST_TICKS);
        Node source = home();
        if (source == null) return;
        ping(source);
        Unary.status(route, source, Discovery.STATUS_TIMEOUT).thenAccept(status -> {
            if (!status.ready()) source.tryAnotherHost();
            adopt(status);
        });
    }

    /** The client has moved to a later history, whose terms and positions say nothing of the one before. */
    void startOver() {
        leader = null;
        elected = null;
        heir = null;
        term = 0;
        refreshAtTick = 0;
        for (Node node : all()) {
            node.reached = 0;
            Exchange exchange = node.openExchange();
            if (exchange != null) exchange.end("the cluster has begun a new history");
        }
    }

    void adopt(NodeStatus status) {
        route.learn(status);
        if (route.isClosed() || status.history() == null || !status.history().equals(route.history())) return;
        Set<String> listed = new HashSet<>();
        List<Member> voters = status.members().stream().filter(Member::voter).toList();
        for (Member member : voters) {
            if (member.grpcAddress().isEmpty()) continue;
            listed.add(member.grpcAddress());
            Node node = at(member.grpcAddress());
            node.voter = true;
            node.near = member.isIn(zone);
            node.slow = isNamedSlow(status, member);
            if (node.slow) leave(node);
        }
        for (Node node : nodes.values()) node.member |= listed.contains(node.address);
        voterCount = voters.size();
        // The assigned voter may be away for long, or not be known.
        if (home != null && home.equals(leader) && sparesLeader()) home = null;
        if (!status.ready() || listed.isEmpty() || listed.size() < voters.size()) return;
        for (Node node : all()) {
            if (!node.voter) continue;
            node.member = listed.contains(node.address);
            if (node.member || seeds.contains(node.address) || node.equals(leader) || !node.isShunned()) continue;
            forget(node, "it has left the cluster");
        }
        renewReplicas(status);
        relieveLeader();
        refreshIn(REFRESH_TICKS);
        assign(voters, status.leader());
        // Any voter may be the next leader, and a failover is no time to be making connections.
        for (Node node : nodes.values()) {
            if (node.member && node.voter) ping(node);
        }
    }

    private static boolean isNamedSlow(NodeStatus status, Member voter) {
        return status.details().get("slowVoters") instanceof List<?> slow
                && slow.stream()
                        .anyMatch(one ->
                                one instanceof Map<?, ?> named && voter.id().equals(named.get("id")));
    }

    private void leave(Node slow) {
        if (slow.equals(home)) home = null;
        if (followersThatServe().findAny().isEmpty()) return;
        for (Feed<?> feed : List.copyOf(route.feeds)) {
            if (feed.isOn(slow)) feed.leaveVoter();
        }
    }

    /** The same voter each time while the members stay the same, so one that has been away gets its own clients back. */
    private void assign(List<Member> voters, @Nullable String leaderId) {
        List<Member> inOrder = new ArrayList<>(voters);
        inOrder.sort(Comparator.comparing(Member::id));
        if (voters.stream()
                .anyMatch(voter -> voter.isIn(zone)
                        && !(voterCount > FEW_VOTERS && voter.id().equals(leaderId))))
            inOrder.removeIf(voter -> !voter.isIn(zone));
        int choices = inOrder.size();
        Member own = inOrder.remove(Math.floorMod(number, choices));
        if (own.id().equals(leaderId) && choices > 1 && voterCount > FOLLOWERS_THAT_NEED_NO_HELP)
            own = inOrder.get(Math.floorMod(number / choices, inOrder.size()));
        assigned = at(own.grpcAddress());
        returning = true;
    }

    /**
     * A subscription is on the leader if it began before that was known, or was elected. One to the whole log costs it as many
     * bytes as a follower does. Clients refresh at different times, so a new leader does not shed them all at once.
     */
    private void relieveLeader() {
        Node busiest = leader;
        if (busiest == null || !hasEnoughFollowers()) return;
        for (Feed<?> feed : List.copyOf(route.feeds)) {
            if (feed.isOn(busiest)) feed.leaveVoter();
        }
    }

    /** Swaps out those that serve badly or are not in use, so that clients spread over a fleet as it grows and heals. */
    private void renewReplicas(NodeStatus status) {
        replicaReader = chooseReplica();
        boolean hasNear = replicaReader != null && replicaReader.near;
        boolean onlyNear =
                hasNear || status.members().stream().anyMatch(member -> !member.voter() && member.isIn(zone));
        List<String> offered = status.members().stream()
                .filter(member -> !member.voter() && (!onlyNear || member.isIn(zone)))
                .map(Member::grpcAddress)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(offered);
        int kept = 0;
        for (Node node : all()) {
            if (node.voter || !node.member) continue;
            boolean wanted = node.equals(replicaReader)
                    || offered.contains(node.address)
                    || route.feeds.stream().anyMatch(feed -> feed.isOn(node));
            offered.remove(node.address);
            // One in another zone is kept, and not counted, until a nearer one has served.
            boolean tooFar = onlyNear && !node.near;
            if (wanted && servesWell(node) && !(tooFar && hasNear)) kept += tooFar ? 0 : 1;
            else if (seeds.contains(node.address)) node.member = false;
            else forget(node, "another read replica takes its place");
        }
        for (String address : offered.subList(0, Math.max(0, Math.min(offered.size(), REPLICAS_KEPT - kept)))) {
            Node node = at(address);
            hasMetReplicas = true;
            node.voter = false;
            node.near = onlyNear;
            node.member = true;
            ping(node);
        }
        if (chooseReplica() != null) List.copyOf(route.feeds).forEach(Feed::leaveVoter);
    }

    private void forget(Node node, String why) {
        avoid(node, 0);
        nodes.remove(node.address);
        snapshot = List.copyOf(nodes.values());
        node.close(why);
    }

    private void refreshIn(int ticks) {
        refreshAtTick = route.loop.ticks() + ticks + ThreadLocalRandom.current().nextInt(ticks / 2);
    }

    private static void ping(Node node) {
        if (!node.isDown()) node.exchange().ping();
    }
}
