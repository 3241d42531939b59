package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** How closed keys and the rules are stored: a zero, and then control records as the log has them. */
public final class ControlValues {
    /** It sorts just after the checkpoint, and before all keys of appends. */
    private static final byte[] RULES_KEY = {Name.CHECKPOINT, 1};

    /** RocksDB holds a value whole, and a scan or a merge one of each file. */
    private static final long PART_BYTES = 512 << 10;

    /**
     * The size of the files' blocks. RocksDB adds an entry of any size to a block that is not yet full, and a look-up unpacks
     * the whole block. So the first part is only just this large: it closes the block of the tags before it.
     */
    public static final int BLOCK_BYTES = 4096;

    /** More than a block and the largest rule. */
    private static final long MOST_LEADING_BYTES = 2L * Limits.RULE_TYPES * Limits.NAME_BYTES;

    /** What that key holds once the rules are in parts. It is no record, so an earlier release rebuilds the index and misses no rule. */
    private static final byte[] IN_PARTS = {0, 127};

    private ControlValues() {}

    public static byte[] rulesKey() {
        return RULES_KEY.clone();
    }

    /** Of the one value that holds a few rules, or of one of their parts, which follow it. */
    public static boolean isRulesKey(byte[] key) {
        return (key.length == RULES_KEY.length || key.length == RULES_KEY.length + Short.BYTES)
                && Arrays.equals(key, 0, RULES_KEY.length, RULES_KEY, 0, RULES_KEY.length);
    }

    public static boolean isRulesKey(ReusedBytes key) {
        return key.array()[0] == RULES_KEY[0] && isRulesKey(key.toArray());
    }

    public static byte[] keyOfRulesPart(int number) {
        return ByteBuffer.allocate(RULES_KEY.length + Short.BYTES)
                .put(RULES_KEY)
                .putShort((short) number)
                .array();
    }

    /** Whether its value may share a block with what comes before the rules. */
    public static boolean leadsTheRules(byte[] key) {
        return Arrays.equals(key, RULES_KEY) || Arrays.equals(key, keyOfRulesPart(0));
    }

    /** Earlier releases wrote such values. */
    public static boolean isTooLargeToLead(MemorySegment value) {
        return value.byteSize() > MOST_LEADING_BYTES;
    }

    /** A value lasts only for the call. */
    public interface Sink<E extends Exception> {
        void put(byte[] key, MemorySegment value) throws E;
    }

    /**
     * Gives the values that hold these rules, in the order of their keys. A small heap has no room for them.
     *
     * @param storedParts how many parts the files have. Each is replaced, if only by an empty one.
     */
    public static <E extends Exception> void encode(RuleSet rules, int storedParts, Sink<E> sink) throws E {
        String after = "";
        for (int number = 0, left = rules.size(); number == 0 || left > 0 || number < storedParts; number++) {
            Part part = Part.after(after, rules, number == 0 ? BLOCK_BYTES : PART_BYTES);
            left -= part.rules;
            boolean isOnlyValue = number == 0 && left == 0 && storedParts == 0;
            try (Arena arena = Arena.ofConfined()) {
                if (number == 0 && !isOnlyValue)
                    sink.put(rulesKey(), arena.allocateFrom(ValueLayout.JAVA_BYTE, IN_PARTS));
                MemorySegment value = arena.allocate(1 + part.bytes);
                ByteBuffer out = value.asByteBuffer().put((byte) 0);
                rules.visitAfter(
                        after, rule -> out.put(ControlCodec.encodeRule(rule)).hasRemaining());
                sink.put(isOnlyValue ? rulesKey() : keyOfRulesPart(number), value);
            }
            after = part.lastName;
        }
    }

    /** As many rules as fill one value. */
    private static final class Part {
        private int rules;
        private long bytes;
        private String lastName;

        private Part(String previousName) {
            lastName = previousName;
        }

        static Part after(String name, RuleSet all, long fullBytes) {
            var part = new Part(name);
            all.visitAfter(name, rule -> {
                part.rules++;
                part.bytes += ControlCodec.encodeRule(rule).length;
                part.lastName = rule.name();
                return part.bytes < fullBytes;
            });
            return part;
        }
    }

    /** Returns {@code earlier} with the rules of one more value. */
    public static RuleSet decodeRules(RuleSet earlier, MemorySegment value) {
        RuleSet[] rules = {earlier};
        if (!saysInParts(value)) forEachRecord(value, record -> rules[0] = record.applyTo(rules[0]));
        return rules[0];
    }

    private static boolean saysInParts(MemorySegment value) {
        return value.mismatch(MemorySegment.ofArray(IN_PARTS)) < 0;
    }

    /** One value's share of the {@link ContentDigest}. It holds one at a time, since a small node has no room for all twice. */
    public static long digestOfRules(MemorySegment value) {
        if (saysInParts(value)) return 0;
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
