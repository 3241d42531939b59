package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * An entry that was applied and synced, and what Raft would have learnt from the log up to there.
 *
 * @param addresses those of the voters that were added since the founding
 * @param unsealedStarts for each node, the last barrier which said that it started with no valid seal
 * @param retired the nodes that were added, voted and were removed. Their ids are never used again.
 * @param notes none before entry format 6
 */
public record Checkpoint(
        long index,
        long term,
        Voters voters,
        Map<String, String> addresses,
        Map<String, UnsealedStart> unsealedStarts,
        Set<String> retired,
        MembershipNotes notes) {
    public static final Checkpoint START = new Checkpoint(0, 0, Voters.NONE, Map.of(), Map.of());

    /** 1 had the boots alone, and was in no release. */
    private static final long BOOTS_VERSION = 2;

    /** Comes where a node's id would among the boots, and is no id. An earlier release passes over what it does not know there. */
    private static final String RETIRED = "retired:";

    /** The same, before {@code name=value}. */
    private static final String NOTE = "note:";

    public Checkpoint(
            long index,
            long term,
            Voters voters,
            Map<String, String> addresses,
            Map<String, UnsealedStart> unsealedStarts) {
        this(index, term, voters, addresses, unsealedStarts, Set.of(), MembershipNotes.NONE);
    }

    public byte[] toBytes() {
        return writeTo(new Encoder()).toBytes();
    }

    public static Checkpoint parse(byte[] bytes) {
        return readFrom(new Decoder(bytes));
    }

    Encoder writeTo(Encoder out) {
        voters.writeTo(out.number(index).number(term)).textMap(addresses).number(unsealedStarts.size());
        unsealedStarts.forEach((node, start) -> start.at().writeTo(out.text(node)));
        // Last, where an earlier release does not look, so that a node can go back to it.
        out.number(BOOTS_VERSION);
        unsealedStarts.forEach((node, start) -> {
            if (!(start.boots() instanceof Set<Long> boots)) return;
            out.text(node).number(boots.size());
            for (long boot : new TreeSet<>(boots))
                start.before().getOrDefault(boot, LogPoint.START).writeTo(out.number(boot));
        });
        new TreeSet<>(retired).forEach(node -> out.text(RETIRED + node).number(0));
        notes.byName()
                .forEach((name, value) -> out.text(NOTE + name + '=' + value).number(0));
        return out;
    }

    /** Without the starts whose entries were cut from the log, and would come after the first of a history begun there. */
    Checkpoint withoutStartsAfter(LogPoint base) {
        Map<String, UnsealedStart> kept = new TreeMap<>(unsealedStarts);
        kept.values().removeIf(start -> start.at().isAfter(base));
        return new Checkpoint(index, term, voters, addresses, kept, retired, notes);
    }

    static Checkpoint readFrom(Decoder in) {
        Set<String> retired = new TreeSet<>();
        Map<String, String> notes = new TreeMap<>();
        Consumer<String> onName = name -> {
            int equals = name.indexOf('=');
            if (name.startsWith(RETIRED)) retired.add(name.substring(RETIRED.length()));
            if (name.startsWith(NOTE) && equals > 0)
                notes.put(name.substring(NOTE.length(), equals), name.substring(equals + 1));
        };
        return new Checkpoint(
                in.number(),
                in.number(),
                Voters.readFrom(in),
                in.textMap(),
                readStarts(in, onName),
                retired,
                new MembershipNotes(notes));
    }

    /** Whether these bytes end where the boots would begin. */
    static boolean isOfAnEarlierRelease(Decoder in) {
        var _ = new Checkpoint(in.number(), in.number(), Voters.readFrom(in), in.textMap(), readStartsWithoutBoots(in));
        return !in.hasMore();
    }

    private static Map<String, UnsealedStart> readStartsWithoutBoots(Decoder in) {
        Map<String, UnsealedStart> starts = new TreeMap<>();
        for (long left = in.hasMore() ? in.number() : 0; left > 0; left--)
            starts.put(in.text(), new UnsealedStart(LogPoint.readFrom(in), null));
        return starts;
    }

    private static Map<String, UnsealedStart> readStarts(Decoder in, Consumer<String> onName) {
        Map<String, UnsealedStart> starts = readStartsWithoutBoots(in);
        if (!in.hasMore() || in.number() != BOOTS_VERSION) return starts;
        while (in.hasMore()) {
            String node = in.text();
            onName.accept(node);
            Set<Long> boots = new HashSet<>();
            Map<Long, LogPoint> before = new TreeMap<>();
            for (long left = in.number(); left > 0; left--) {
                long boot = in.number();
                boots.add(boot);
                before.put(boot, LogPoint.readFrom(in));
            }
            before.values().removeIf(LogPoint.START::equals);
            starts.computeIfPresent(node, (_, start) -> new UnsealedStart(start.at(), boots, before));
        }
        return starts;
    }
}
