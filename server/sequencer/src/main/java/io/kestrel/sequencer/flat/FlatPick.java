package io.kestrel.sequencer.flat;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.Limits;
import io.kestrel.model.Pick;
import io.kestrel.protocol.direct.PickedAppend;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The pick of a {@link FlatGroup}, which then has one member. Such a group never commits: only what it {@link #expand}s to does. */
public final class FlatPick {
    /** A picked tag's field, and the longer length of the event's. */
    private static final int FRAMING_BYTES = 6;

    /**
     * Picks that want the same get the same answer, unless their own events carry tags of the pools.
     *
     * @param types how many events of each type a picked tag gets
     */
    public record Want(Pick pick, Map<String, Integer> types) {}

    /** What the reader gathers of the events that are per picked. */
    static final class Repeated {
        /** The places of the member's own. */
        final BitSet places = new BitSet();

        final Map<String, Integer> types = new HashMap<>();

        // With those of the follow-up.
        int events;
        int names;
        int bytes;
    }

    private final Want want;
    private final Repeated repeated;

    FlatPick(Pick pick, Repeated repeated) {
        this.want = new Want(pick, Collections.unmodifiableMap(repeated.types));
        this.repeated = repeated;
    }

    public Want want() {
        return want;
    }

    public int count() {
        return want.pick.count();
    }

    public List<String> pools() {
        return want.pick.pools();
    }

    /** How many pools and types its {@link #want} holds. */
    public int names() {
        return pools().size() + want.types.size();
    }

    /** A {@link NameHash}. Picks that begin with the same pool are rivals. */
    public int hashOfFirstPool() {
        return NameHash.of(pools().getFirst());
    }

    public boolean repeats(int event) {
        return repeated.places.get(event);
    }

    /** At most so many are added by expanding it. */
    public long addedEvents() {
        return (long) repeated.events * count();
    }

    /** The same for types and tags. */
    public long addedNames() {
        return (long) (repeated.names + repeated.events) * count();
    }

    /** The same for bytes. */
    public long addedBytes(List<String> picked) {
        long tagBytes = 0;
        for (String tag : picked) tagBytes += Limits.utf8Bytes("picked", tag) + FRAMING_BYTES;
        return (long) repeated.bytes * count() + repeated.events * tagBytes;
    }

    /** The ordinary append that the group with this pick becomes. */
    public FlatGroup expand(FlatGroup request, List<String> picked) {
        check(picked.size() == count(), "a pick has got another number of tags than it wanted");
        ByteBuffer bytes = PickedAppend.of(
                ByteBuffer.wrap(request.bytes(), request.offset(), request.length()),
                request.isLone(),
                picked,
                Math.toIntExact(request.length() + addedBytes(picked)));
        return FlatGroup.read(bytes.array(), 0, bytes.remaining(), request.isLone());
    }
}
