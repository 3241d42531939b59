package io.kestrel.consensus.peer;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that have not yet shown who they are. When they weigh too much, the oldest one from the heaviest
 * address is put out. Turning the newest away would let whoever came first keep everyone else out.
 */
public final class PreAuthConnections<T> {
    private final long mostWeight;
    private final Consumer<T> putOut;
    private final Map<InetAddress, Party> parties = new LinkedHashMap<>();
    private final Map<T, Party> partyOf = new HashMap<>();
    private long totalWeight;

    /** Those from one address, oldest first. */
    private final class Party {
        final InetAddress address;
        final LinkedHashMap<T, Long> weights = new LinkedHashMap<>();
        long weight;

        Party(InetAddress address) {
            this.address = address;
        }
    }

    public PreAuthConnections(long mostWeight, Consumer<T> putOut) {
        this.mostWeight = mostWeight;
        this.putOut = putOut;
    }

    public void enter(T stranger, InetAddress from, long weight) {
        synchronized (this) {
            partyOf.put(stranger, parties.computeIfAbsent(from, Party::new));
        }
        charge(stranger, weight);
    }

    public void charge(T stranger, long weight) {
        synchronized (this) {
            Party party = partyOf.get(stranger);
            if (party == null) return;
            party.weights.merge(stranger, weight, Long::sum);
            party.weight += weight;
            totalWeight += weight;
        }
        for (T excess = takeExcess(); excess != null; excess = takeExcess()) putOut.accept(excess);
    }

    /** It has been let in, or has gone. */
    public synchronized void leave(T stranger) {
        Party party = partyOf.remove(stranger);
        if (party == null) return;
        long weight = Objects.requireNonNullElse(party.weights.remove(stranger), 0L);
        party.weight -= weight;
        totalWeight -= weight;
        if (party.weights.isEmpty()) parties.remove(party.address, party);
    }

    public synchronized long totalWeight() {
        return totalWeight;
    }

    private synchronized @Nullable T takeExcess() {
        if (totalWeight <= mostWeight) return null;
        Party heaviest = Collections.max(parties.values(), Comparator.comparingLong(party -> party.weight));
        T oldest = heaviest.weights.firstEntry().getKey();
        leave(oldest);
        return oldest;
    }
}
