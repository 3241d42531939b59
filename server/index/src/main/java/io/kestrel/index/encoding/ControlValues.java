package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.RuleSet;
import java.util.List;

/** How closed keys and the rules are stored: a zero, and then control records as the log has them. */
public final class ControlValues {
    /** It sorts just after the checkpoint, and before all keys of appends. */
    private static final byte[] RULES_KEY = {Name.CHECKPOINT, 1};

    private ControlValues() {}

    public static byte[] rulesKey() {
        return RULES_KEY.clone();
    }

    /** All rules are one value, which a flush writes only if they have changed. */
    public static byte[] encode(RuleSet rules) {
        return marked(rules.all().stream().map(ControlRecord.RuleAdded::new).toList());
    }

    public static RuleSet decodeRules(byte[] value) {
        RuleSet rules = RuleSet.EMPTY;
        for (ControlRecord record : records(value)) rules = record.applyTo(rules);
        return rules;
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
        List<ControlRecord> records = records(value);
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

    private static List<ControlRecord> records(byte[] value) {
        try {
            return ControlCodec.decode(value, 1);
        } catch (MalformedBatchException e) {
            throw new DamagedIndexException("a stored rule or closed key cannot be read", e);
        }
    }
}
