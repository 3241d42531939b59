package io.kestrel.consensus.rejoin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's candidacy and leadership in one term: rules 2 and 3. Raft counts plain majorities, so a reply that could
 * tip it into a decision is held here until the decision is also right under the stricter {@link Quorum}.
 *
 * <p>Each method returns the replies that may now reach Raft.
 *
 * @param <R> a reply
 */
public final class Campaign<R> {
    /** A vote is tallied as a promise through this index, which no entry has. */
    private static final long VOTE = 0;

    private static final long NOTHING = -1;

    /** What one node has promised. A promise stays counted whatever becomes of the process that made it. */
    private static final class Promises {
        long trustedThrough = NOTHING;
        long doubtfulThrough = NOTHING;
        long storedThrough = NOTHING;
        Standing doubt = Standing.UNCONFIRMED;

        void add(Standing standing, long index) {
            if (standing.trusted()) trustedThrough = Math.max(trustedThrough, index);
            else doubtfulThrough = Math.max(doubtfulThrough, index);
            if (standing == Standing.LOST_DATA) doubt = standing;
        }

        @Nullable
        Standing through(long index) {
            return trustedThrough >= index ? Standing.CONFIRMED : doubtfulThrough >= index ? doubt : null;
        }
    }

    /** Rule 8: these voters are to promise {@code floor}, since a majority holds it and only their lag keeps it from committing. */
    public record FloorRequest(LogPoint floor, List<String> laggards) {}

    private record Held<R>(R reply, long index, long sinceNanos) {}

    private final String self;
    private final long term;
    private final Quorum quorum;
    private final Map<String, Long> roster;
    private final UnsealedStarts starts;
    private final Map<String, Promises> promises = new HashMap<>();
    private final List<Held<R>> held = new ArrayList<>();
    private Standing ownStanding;
    private long flushedThrough = NOTHING;
    private long settledThrough = NOTHING;
    private List<String> unprovenElectors = List.of();

    /**
     * Must be made before the first request for a vote leaves.
     *
     * @param knownBoots the last boot id heard from each peer
     */
    Campaign(
            String self,
            Standing ownStanding,
            long term,
            Map<String, Long> knownBoots,
            UnsealedStarts starts,
            Quorum quorum) {
        this.starts = starts;
        this.self = self;
        this.ownStanding = ownStanding;
        this.term = term;
        this.quorum = quorum;
        roster = Map.copyOf(knownBoots);
        promise(self, ownStanding, VOTE);
    }

    public long term() {
        return term;
    }

    /**
     * What a peer's reply is worth in this term, or null for nothing. Every doubtful process on the roster was running when
     * it froze, so only the tolerated few can be wrong. Without it, one rollback after another could each add a reply.
     * A sealed process needs the roster too: its seal may have expired in an entry that this node lacks.
     */
    public @Nullable Standing worth(String peer, Incarnation incarnation) {
        Long known = roster.get(peer);
        Standing standing = starts.judge(peer, incarnation);
        return standing.isAtLeast(Standing.VOUCHED) || (known != null && known == incarnation.boot()) ? standing : null;
    }

    public synchronized List<R> onVote(String peer, Incarnation incarnation, R reply, Voters voters, long nowNanos) {
        promise(peer, worth(peer, incarnation), VOTE);
        held.add(new Held<>(reply, VOTE, nowNanos));
        return release(voters);
    }

    /**
     * Who elected this node, if too few of them were trusted to do so alone. Then it holds every commit only if no more
     * disks are old than is tolerated.
     */
    public synchronized List<String> unprovenElectors() {
        return unprovenElectors;
    }

    /** @param index the last entry acknowledged, which must be of this term: others commit nothing by being counted */
    public synchronized List<R> onAck(
            String peer, Incarnation incarnation, long index, R reply, Voters voters, long nowNanos) {
        Standing worth = worth(peer, incarnation);
        promise(peer, worth, index);
        Promises made = promisesOf(peer);
        made.storedThrough = Math.max(made.storedThrough, index);
        boolean plain = ownStanding.trusted() && worth != null && worth.trusted();
        if (plain && held.isEmpty()) return List.of(reply);
        if (!plain) held.add(new Held<>(reply, index, nowNanos));
        List<R> released = release(voters);
        if (plain) released.add(reply);
        return released;
    }

    /** Null unless a reply has been held since before this time, and a floor would let it through. */
    synchronized @Nullable FloorRequest floorToAsk(Voters voters, long heldBeforeNanos) {
        if (held.isEmpty() || held.getFirst().sinceNanos - heldBeforeNanos >= 0) return null;
        // With fewer copies, a crash could leave nobody for whom the laggards may vote.
        long index = held.stream()
                .mapToLong(Held::index)
                .filter(each -> quorum.reached(voters, node -> storedBy(node) >= each ? Standing.CONFIRMED : null))
                .max()
                .orElse(VOTE);
        if (index == VOTE) return null;
        List<String> laggards = voters.all().stream()
                .filter(node -> !node.equals(self) && storedBy(node) < index && promised(node, index) == null)
                .toList();
        return new FloorRequest(new LogPoint(index, term), laggards);
    }

    /** A peer will vote as if it held this term's entries through {@code index}. Raft never sees this, and counts only copies. */
    synchronized List<R> onFloor(String peer, Incarnation incarnation, long index, Voters voters) {
        promise(peer, worth(peer, incarnation), index);
        return release(voters);
    }

    /** The leader's own disk has synced an entry of this term. */
    public synchronized List<R> onFlushed(long index, Voters voters) {
        flushedThrough = Math.max(flushedThrough, index);
        return onOwnStanding(ownStanding, voters);
    }

    public synchronized List<R> onOwnStanding(Standing standing, Voters voters) {
        ownStanding = standing;
        promise(self, standing, flushedThrough);
        return held.isEmpty() ? List.of() : release(voters);
    }

    /** Whether the node has stored this term's entries through {@code index}, on the roster or not, or has that floor. */
    public synchronized boolean hasPromised(String node, long index) {
        return storedBy(node) >= index || promised(node, index) != null;
    }

    /** Gives up the replies held since before this time. Raft must see them as lost. */
    public synchronized List<R> expire(long beforeNanos) {
        return take(reply -> reply.sinceNanos - beforeNanos < 0);
    }

    private void promise(String node, @Nullable Standing standing, long index) {
        if (standing != null) promisesOf(node).add(standing, index);
    }

    private Promises promisesOf(String node) {
        return promises.computeIfAbsent(node, _ -> new Promises());
    }

    private long storedBy(String node) {
        return node.equals(self) ? flushedThrough : promisesOf(node).storedThrough;
    }

    private List<R> release(Voters voters) {
        for (Held<R> reply : held) {
            if (reply.index <= settledThrough || !isSettled(reply.index, voters)) continue;
            settledThrough = reply.index;
            if (reply.index == VOTE) noteElectors(voters);
        }
        return take(reply -> reply.index <= settledThrough);
    }

    private void noteElectors(Voters voters) {
        if (quorum.reached(voters, node -> promisesOf(node).trustedThrough >= VOTE ? Standing.CONFIRMED : null)) return;
        unprovenElectors = voters.all().stream()
                .filter(node -> promised(node, VOTE) != null)
                .toList();
    }

    private boolean isSettled(long index, Voters voters) {
        return quorum.reached(voters, node -> promised(node, index));
    }

    private @Nullable Standing promised(String node, long index) {
        Promises made = promises.get(node);
        return made == null ? null : made.through(index);
    }

    private List<R> take(Predicate<Held<R>> which) {
        List<R> taken = new ArrayList<>();
        held.removeIf(reply -> which.test(reply) && taken.add(reply.reply));
        return taken;
    }
}
