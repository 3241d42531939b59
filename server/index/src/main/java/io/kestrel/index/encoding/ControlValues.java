package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** How closed keys and the rules are stored: a zero, and then control records as the log has them. */
public final class ControlValues {
    /** It sorts just after the checkpoint, and before all keys of appends. */
    private static final byte[] RULES_KEY = {Name.CHECKPOINT, 1};

    private ControlValues() {}

    public static byte[] rulesKey() {
        return RULES_KEY.clone();
    }

    /** All rules are one value, which a flush writes only if they have changed. A small heap has no room for it. */
    public static MemorySegment encode(RuleSet rules, Arena arena) {
        var bytes = new LongAdder();
        rules.visitAfter("", rule -> {
            bytes.add(ControlCodec.encodeRule(rule).length);
            return true;
        });
        MemorySegment value = arena.allocate(1 + bytes.sum());
        ByteBuffer out = value.asByteBuffer().put((byte) 0);
        rules.visitAfter("", rule -> out.put(ControlCodec.encodeRule(rule)).hasRemaining());
        return value;
    }

    public static RuleSet decodeRules(MemorySegment value) {
        RuleSet[] rules = {RuleSet.EMPTY};
        forEachRecord(value, record -> rules[0] = record.applyTo(rules[0]));
        return rules[0];
    }

    /** The rules' share of the {@link ContentDigest}. It holds one at a time, since a small node has no room for all twice. */
    public static long digestOfRules(MemorySegment value) {
        var sum = new LongAdder();
        forEachRecord(value, record -> {
            if (!(record instanceof ControlRecord.RuleAdded(Rule rule)))
                throw new DamagedIndexException("a stored rule is something else");
            sum.add(ContentDigest.ofRule(rule));
        });
        return sum.sum();
    }

    /** It is stored under its key, so it does not repeat that. */
    public static byte[] encode(Declined answer) {
        return marked(List.of(new ControlRecord.KeyClosed("", answer)));
    }

    /** The value of a committed key begins with its first position, which is never zero. */
    public static boolean isClosedKey(byte[] value) {
        return value[0] == 0;
    }

    public static KeyState.Closed decodeClosedKey(byte[] value) {
        List<ControlRecord> records = new ArrayList<>(1);
        forEachRecord(MemorySegment.ofArray(value), records::add);
        if (records.size() == 1 && records.getFirst() instanceof ControlRecord.KeyClosed closed)
            return new KeyState.Closed(closed.answer());
        throw new DamagedIndexException("the value of a closed key is something else");
    }

    private static byte[] marked(List<? extends ControlRecord> records) {
        byte[] bytes = ControlCodec.encode(records);
        byte[] value = new byte[1 + bytes.length];
        System.arraycopy(bytes, 0, value, 1, bytes.length);
        return value;
    }

    private static void forEachRecord(MemorySegment value, Consumer<ControlRecord> action) {
        try {
            ControlCodec.forEach(value.asSlice(Math.min(1, value.byteSize())), action);
        } catch (MalformedBatchException e) {
            throw new DamagedIndexException("a stored rule or closed key cannot be read", e);
        }
    }
}
