package io.kestrel.consensus.raft;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Raft knows nodes by id alone, so that a machine can move without a change of membership. */
public final class AddressBook {
    private final Map<String, String> configured;
    private final Map<String, String> added = new ConcurrentHashMap<>();
    private final Set<String> everVoters = ConcurrentHashMap.newKeySet();
    private volatile Map<String, String> founders = Map.of();

    private final AtomicReference<MembershipNotes> notes = new AtomicReference<>(MembershipNotes.NONE);
    private volatile LongSupplier inheritedIndex = () -> 0;

    public AddressBook(Map<String, String> configured, Map<String, String> added) {
        this.configured = configured;
        this.added.putAll(added);
    }

    /** The log outranks the command line, which may have been written before the voter was added. */
    public @Nullable String of(String id) {
        String address = added.get(id);
        return address != null ? address : configured.getOrDefault(id, founders.get(id));
    }

    public Set<String> ids() {
        Set<String> ids = new TreeSet<>(configured.keySet());
        ids.addAll(added.keySet());
        ids.addAll(founders.keySet());
        return ids;
    }

    /** The same, or the address that it gives as it calls. A log that is old, or being refilled, lacks the voters added since. */
    public @Nullable String of(String id, PeerNetwork network) {
        return of(id) instanceof String known
                ? known
                : network.votersCallingWith(network.history()).get(id);
    }

    /** With the voters that call this node. */
    public Set<String> ids(PeerNetwork network) {
        Set<String> ids = ids();
        ids.addAll(network.votersCallingWith(network.history()).keySet());
        return ids;
    }

    /** Whether this is some voter's address, and that node is known at a different one. */
    public boolean isAnothers(String address, String id) {
        return of(id) instanceof String own
                && !own.equals(address)
                && ids().stream().map(this::of).anyMatch(address::equals);
    }

    /** Whether that node has been a voter at any time, as far as this log has been applied. */
    public boolean hasVoted(String id) {
        return founders.containsKey(id) || everVoters.contains(id);
    }

    /** The entries up to that index name the voters from before a promotion, whose ids this cluster is free to use. */
    public void disregardThrough(LongSupplier index) {
        inheritedIndex = index;
    }

    void learnVoters(Collection<String> ids, long index) {
        if (index > inheritedIndex.getAsLong()) everVoters.addAll(ids);
    }

    /** The nodes that were added and have voted, and are not among these. */
    Set<String> retiredFrom(Voters voters) {
        Set<String> retired = new TreeSet<>(everVoters);
        retired.removeIf(id -> voters.contains(id) || founders.containsKey(id));
        return retired;
    }

    public void setFounders(Map<String, String> addresses) {
        founders = addresses;
    }

    void learn(Barrier barrier, long index) {
        if (index <= inheritedIndex.getAsLong()) return;
        added.putAll(barrier.addresses());
        notes.updateAndGet(known -> known.after(barrier));
    }

    /** From a checkpoint, before any later entry. */
    void learnNotes(MembershipNotes stored) {
        notes.set(stored);
    }

    public MembershipNotes notes() {
        return Objects.requireNonNull(notes.get());
    }

    public Map<String, String> added() {
        return new TreeMap<>(added);
    }
}
