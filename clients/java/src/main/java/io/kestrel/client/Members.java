package io.kestrel.client;

import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows of, and which of them to use. */
final class Members {
    private static final int REFRESH_TICKS = Loop.ticksIn(10_000);
    private static final int INCOMPLETE_REFRESH_TICKS = Loop.ticksIn(500);
    private static final int REPLICAS_KEPT = 2;
    private static final int ONE_IN_THIS_MANY_HELP = 3;
    private static final int FOLLOWERS_THAT_NEED_NO_HELP = 2;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private final Route route;
    private final List<String> seeds;
    private final Map<String, Node> nodes = new LinkedHashMap<>();
    private List<Node> snapshot = List.of();
    private @Nullable Node leader;
    /** Named by our last leader as it left. A node that stands for election holds appends until it has won. */
    private @Nullable Node heir;

    private @Nullable Node reader;
    private @Nullable Node replicaReader;
    private long term;
    private long refreshAtTick;
    private int probes;

    Members(Route route, List<String> seeds) {
        this.route = route;
        this.seeds = seeds;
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

    @Nullable
    Node leader() {
        return leader;
    }

    /** The leader saves a hop, but any node will pass an append on. */
    @Nullable
    Node forAppends() {
        if (leader != null && leader.hasFailed()) leader = null;
        if (heir != null && (heir.hasFailed() || !heir.isResponsive())) heir = null;
        if (heir != null) return heir;
        return leader != null && leader.isResponsive() ? leader : forReads();
    }

    /** Stays with one node while it serves well, so that calls share messages. Clients spread by choosing at random. */
    @Nullable
    Node forReads() {
        if (reader == null || !reader.isResponsive()) reader = choose();
        return reader;
    }

    /** The read replica that this client stays with, or null if it knows none that serves well. */
    @Nullable
    Node replicaReader() {
        if (replicaReader == null || !servesWell(replicaReader)) replicaReader = chooseReplica();
        return replicaReader;
    }

    /** At random among the few that this client knows, which are a random few of the fleet. */
    @Nullable
    Node chooseReplica() {
        Node chosen = null;
        int seen = 0;
        for (Node node : snapshot) {
            if (!node.voter && servesWell(node) && ThreadLocalRandom.current().nextInt(++seen) == 0) chosen = node;
        }
        return chosen;
    }

    private static boolean servesWell(Node node) {
        return node.member && node.isResponsive() && !node.isShunned();
    }

    boolean readsAtLeader() {
        return reader != null && reader.equals(leader);
    }

    /** Reads are slow, though they are answered. They may be at either of the two, so both change. */
    void tryAnotherReader() {
        if (reader != null) reader = insteadOf(reader);
        if (replicaReader != null) replicaReader = insteadOf(replicaReader);
    }

    /** Any other of its kind that serves well, or else the same one. */
    private Node insteadOf(Node slow) {
        List<Node> others = snapshot.stream()
                .filter(node -> node.voter == slow.voter && !node.equals(slow) && servesWell(node))
                .toList();
        return others.isEmpty() ? slow : others.get(ThreadLocalRandom.current().nextInt(others.size()));
    }

    void reconsiderReader() {
        reader = null;
    }

    /** One of the most promising nodes, or null if all are resting. */
    @Nullable
    Node choose() {
        Node chosen = null;
        int best = 0;
        int equals = 0;
        for (Node node : nodes.values()) {
            int promise = promise(node);
            if (promise > best) {
                best = promise;
                equals = 0;
            }
            if (promise > 0 && promise == best && ThreadLocalRandom.current().nextInt(++equals) == 0) chosen = node;
        }
        // A follower that has lost its twin would otherwise take twice its share, which is more than the leader has to
        // do.
        boolean alone = equals == 1
                && leader != null
                && promise(leader) == best - 1
                && snapshot.stream().filter(node -> node.voter).count() > 2;
        return alone && ThreadLocalRandom.current().nextInt(ONE_IN_THIS_MANY_HELP) == 0 ? leader : chosen;
    }

    private int promise(Node node) {
        if (node.isDown()) return 0;
        return 1
                + (node.isResponsive() ? 16 : 0)
                + (node.isShunned() ? 0 : 8)
                + (node.member ? 4 : 0)
                + (node.voter ? 2 : 0)
                + (node.equals(leader) ? 0 : 1);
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
                heir = nodes.get(address);
            }
            if (!address.isEmpty() && (leader == null || !leader.address.equals(address))) ping(at(address));
        } else if (leader != null && !node.equals(leader) && !replies.getPong().getIsLeader()) {
            // It has lost the leader that we still have. It would answer reads that may lag, and lag for ever.
            node.shun(INCOMPLETE_REFRESH_TICKS);
            if (node.equals(reader)) reconsiderReader();
        }
        if (!replies.hasPong()) return false;
        Wire.Pong pong = replies.getPong();
        if (!pong.getReady()) node.shun(INCOMPLETE_REFRESH_TICKS);
        if (!pong.getIsLeader() || !pong.getReady() || replies.hasLeader()) {
            if (node.equals(leader)) leader = null;
            return false;
        }
        if (pong.getTerm() < term) return false;
        boolean isNew = pong.getTerm() > term;
        if (node.equals(reader) && !node.equals(leader)) reconsiderReader();
        leader = node;
        heir = null;
        term = pong.getTerm();
        return isNew;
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
        refreshIn(INCOMPLETE_REFRESH_TICKS);
        Node source = forReads();
        if (source == null) return;
        ping(source);
        Unary.status(route, source, STATUS_TIMEOUT).thenAccept(this::adopt);
    }

    /** The client has moved to a later history, whose terms and positions say nothing of the one before. */
    void startOver() {
        leader = null;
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
            at(member.grpcAddress()).voter = true;
        }
        for (Node node : nodes.values()) node.member |= listed.contains(node.address);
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
        // Choosing again gives a node that has returned, or joined, its share of the reads.
        reader = choose();
        // Any voter may be the next leader, and a failover is no time to be making connections.
        for (Node node : nodes.values()) {
            if (node.member && node.voter) ping(node);
        }
    }

    /**
     * A subscription is on the leader if it began before that was known, or was elected. One to the whole log costs it as many
     * bytes as a follower does. Clients refresh at different times, so a new leader does not shed them all at once.
     */
    private void relieveLeader() {
        Node busiest = leader;
        if (busiest == null) return;
        long followers = snapshot.stream()
                .filter(node -> node.voter && !node.equals(busiest) && servesWell(node))
                .count();
        if (followers < FOLLOWERS_THAT_NEED_NO_HELP) return;
        for (Feed<?> feed : List.copyOf(route.feeds)) {
            if (feed.isOn(busiest)) feed.leaveVoter();
        }
    }

    /** Swaps out those that serve badly or are not in use, so that clients spread over a fleet as it grows and heals. */
    private void renewReplicas(NodeStatus status) {
        List<String> offered = status.members().stream()
                .filter(member -> !member.voter())
                .map(Member::grpcAddress)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(offered);
        replicaReader = chooseReplica();
        int kept = 0;
        for (Node node : all()) {
            if (node.voter || !node.member) continue;
            boolean wanted = node.equals(replicaReader)
                    || offered.contains(node.address)
                    || route.feeds.stream().anyMatch(feed -> feed.isOn(node));
            offered.remove(node.address);
            if (wanted && servesWell(node)) kept++;
            else if (seeds.contains(node.address)) node.member = false;
            else forget(node, "another read replica takes its place");
        }
        for (String address : offered.subList(0, Math.max(0, Math.min(offered.size(), REPLICAS_KEPT - kept)))) {
            Node node = at(address);
            node.voter = false;
            node.member = true;
            ping(node);
        }
        if (chooseReplica() != null) List.copyOf(route.feeds).forEach(Feed::leaveVoter);
    }

    private void forget(Node node, String why) {
        if (node.equals(heir)) heir = null;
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
