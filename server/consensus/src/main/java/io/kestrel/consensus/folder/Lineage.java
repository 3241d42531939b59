package io.kestrel.consensus.folder;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Cursors;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.Position;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a history came from, if it began with a vouch, an accepted loss or a restore. It never changes, so any node of
 * the history can pass it on.
 *
 * @param forks the latest first. Each one's parent is the history that the next one began.
 * @param willingBoots the processes that agreed to it. They are older than the history, so have forgotten none of it.
 *     Any other may be on a machine that its node has left since, whatever its seal says.
 */
public record Lineage(UUID history, List<Fork> forks, Set<Long> willingBoots) {
    public Lineage {
        check(!forks.isEmpty(), "a lineage has a parent");
        forks = List.copyOf(forks);
        willingBoots = Set.copyOf(willingBoots);
    }

    /** As the first releases recorded an accepted loss. */
    public Lineage(UUID history, UUID parent, LogPoint base, Set<Long> willingBoots) {
        this(history, List.of(Fork.ofAnEarlierRelease(parent, base, null)), willingBoots);
    }

    /** @param parents the lineage of the fork's parent, if that has one */
    public static Lineage of(UUID history, Fork fork, @Nullable Lineage parents, Set<Long> willingBoots) {
        List<Fork> forks = new ArrayList<>(List.of(fork));
        if (parents != null && parents.history.equals(fork.parent())) forks.addAll(parents.forks);
        return new Lineage(history, forks, willingBoots);
    }

    /**
     * Draws the id of a history that is about to begin.
     *
     * @param parents the lineage of the parent, if that has one
     * @param head the end of the parent's log, as far as it is known
     */
    public static UUID newChildOf(UUID parent, @Nullable Lineage parents, ChainHead head) {
        Cursors cursors = Cursors.of(parent, parents == null ? List.of() : parents.ancestors());
        return HistoryIds.after(cursors, Position.of(head.position()), System.currentTimeMillis());
    }

    /** The one that began this history. */
    public Fork fork() {
        return forks.getFirst();
    }

    public UUID parent() {
        return fork().parent();
    }

    public LogPoint base() {
        return fork().base();
    }

    /** Whether it says no more than an earlier release keeps of any lineage, so that another node may know better. */
    public boolean mayBeAbridged() {
        return forks.equals(List.of(Fork.ofAnEarlierRelease(parent(), base(), fork().head())));
    }

    public Lineage withFork(Fork fork) {
        List<Fork> changed = new ArrayList<>(forks);
        changed.set(0, fork);
        return new Lineage(history, changed, willingBoots);
    }

    /** A leader with less than the base would overwrite entries that other voters have applied. */
    public boolean allowsToLead(LogPoint last) {
        return !base().isAfter(last);
    }

    /** Every fork from that history to this one, taken as one. Null if it is no ancestor, or a restore lies between. */
    public @Nullable Fork forkFrom(UUID ancestor) {
        return forkOfTheLogFrom(ancestor) instanceof Fork whole && whole.keepsTheLog() ? whole : null;
    }

    /** The last history from which a voter can have come both to this one and to the other, if neither follows the other. */
    public @Nullable UUID lastSharedWith(Lineage other) {
        if (history.equals(other.history) || forkFrom(other.history) != null || other.forkFrom(history) != null)
            return null;
        return forks.stream()
                .map(Fork::parent)
                .filter(ancestor -> forkFrom(ancestor) != null && other.forkFrom(ancestor) != null)
                .findFirst()
                .orElse(null);
    }

    /** The same, but also across a promotion, which a read replica can cross and a voter cannot. */
    public @Nullable Fork forkOfTheLogFrom(UUID ancestor) {
        return wholeForks().stream()
                .filter(whole -> whole.parent().equals(ancestor) && (whole.keepsTheLog() || whole.isPromotion()))
                .findFirst()
                .orElse(null);
    }

    /** Whether only plain vouches lead here from that history, and they kept all its batches up to {@code end}, by position. */
    public boolean carriesOn(UUID ancestor, ChainHead end) {
        return forkFrom(ancestor) instanceof Fork fork && fork.cause() == Cause.VOUCH && !fork.endsBefore(end);
    }

    /** The entries up to this index are from before a promotion, so the voters that they name are another cluster's. */
    public long inheritedIndex() {
        return forks.stream()
                .filter(fork -> !fork.keepsTheLog())
                .mapToLong(fork -> fork.base().index())
                .findFirst()
                .orElse(0);
    }

    /** As they are published. If the earliest was itself a fork's, nothing tells its cursors from lost positions, so it shares nothing. */
    public List<Ancestor> ancestors() {
        List<Fork> wholeForks = wholeForks();
        List<Ancestor> ancestors = new ArrayList<>();
        boolean sameCluster = true;
        for (Fork own : forks) {
            Fork whole = wholeForks.get(ancestors.size());
            boolean isCutShort = ancestors.size() == forks.size() - 1 && HistoryIds.hasParent(own.parent());
            sameCluster &= own.keepsTheLog() || own.parentDead();
            ancestors.add(new Ancestor(
                    own.parent(),
                    own.cause(),
                    own.point(),
                    isCutShort ? Position.START : Position.of(whole.sharedThrough()),
                    whole.followers(),
                    sameCluster));
        }
        return ancestors;
    }

    /** The ancestors that must never serve again. The others may still run, beside a rehearsal. */
    public List<UUID> replaced() {
        return ancestors().stream()
                .filter(Ancestor::sameCluster)
                .map(Ancestor::history)
                .toList();
    }

    private List<Fork> wholeForks() {
        List<Fork> whole = new ArrayList<>();
        for (Fork own : forks) whole.add(whole.isEmpty() ? own : own.then(whole.getLast()));
        return whole;
    }

    public byte[] toBytes() {
        return writeTo(new Encoder()).toBytes();
    }

    public static Lineage parse(byte[] bytes) {
        return readFrom(new Decoder(bytes));
    }

    /** Nothing may follow it. */
    public Encoder writeTo(Encoder out) {
        return writeTailTo(writeStartTo(out));
    }

    public static Lineage readFrom(Decoder in) {
        return readStartFrom(in).withTailFrom(in);
    }

    /** All that the first releases stored: the latest fork, which was always an accepted loss, without its head. */
    public Encoder writeStartTo(Encoder out) {
        base().writeTo(out.uuid(history).uuid(parent())).number(willingBoots.size());
        willingBoots.stream().sorted().forEach(out::number);
        return out;
    }

    public static Lineage readStartFrom(Decoder in) {
        UUID history = in.uuid();
        UUID parent = in.uuid();
        LogPoint base = LogPoint.readFrom(in);
        Set<Long> boots = new HashSet<>();
        for (long left = in.number(); left > 0; left--) boots.add(in.number());
        return new Lineage(history, parent, base, boots);
    }

    /** What later releases added, each where the one before does not look: that head, and then every fork. */
    public Encoder writeTailTo(Encoder out) {
        if (!(fork().head() instanceof ChainHead head)) return out;
        Fork.writeHead(head, out).number(forks.size());
        forks.forEach(fork -> fork.writeTo(out));
        return out;
    }

    public Lineage withTailFrom(Decoder in) {
        if (!in.hasMore()) return this;
        ChainHead head = Fork.readHead(in);
        if (!in.hasMore()) return withFork(Fork.ofAnEarlierRelease(parent(), base(), head));
        List<Fork> all = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) all.add(Fork.readFrom(in));
        if (all.isEmpty()) throw new MalformedException("a lineage names no parent");
        return new Lineage(history, all, willingBoots);
    }
}
