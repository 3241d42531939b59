package io.kestrel.log.batch;

import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.ControlRecord.KeyClosed;
import io.kestrel.log.batch.ControlRecord.RuleAdded;
import io.kestrel.log.batch.ControlRecord.RuleRemoved;
import io.kestrel.log.field.FieldWriter;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.MissingAmount;
import io.kestrel.model.AppendResult.PastDeadline;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The bytes of {@link ControlRecord}s, one after another. The index stores them in the same form.
 *
 * <pre>
 * record = 1 key position:8 reason | 2 name tag flags atMost:8 takenCount type* returnedCount type* | 3 name
 *        | 4 due position outcome text  | 8 rowKey value | 9 rowKey
 * reason = 0 | 1 limit tag balance:8 atMost:8 | 2 rule tag balance:8 atMost:8 | 3 rule tag | 4 notAfter:8 timestamp:8
 *        | 5 | 6 pool problem | 8 consumer
 * </pre>
 */
public final class ControlCodec {
    private static final int KEY_CLOSED = 1;
    private static final int RULE_ADDED = 2;
    private static final int RULE_REMOVED = 3;
    private static final int FOLLOW_UP_ENDED = 4;

    private static final int ROW_SET = 8;
    private static final int ROW_REMOVED = 9;
    private static final List<FollowUpEnded.Outcome> OUTCOMES = List.of(FollowUpEnded.Outcome.values());

    private static final int ABANDONED = 0;
    private static final int BROKEN_LIMIT = 1;
    private static final int BROKEN_RULE = 2;
    private static final int MISSING_AMOUNT = 3;
    private static final int PAST_DEADLINE = 4;
    private static final int NONE_FITS = 5;
    private static final int UNUSABLE_POOL = 6;
    private static final List<UnusablePool.Problem> PROBLEMS = List.of(UnusablePool.Problem.values());

    private static final int RULE_IS_ON_PREFIX = 1;
    private static final int RULE_SUMS = 2;

    private static final int STALE_RECEIPT = 8;

    private static final int TYPICAL_BYTES = 112;

    /** A rule's name lies within so many bytes of its record's start. */
    static final int RULE_NAME_END = Limits.RULE_NAME_BYTES + 8;

    /** Over twice the largest record. */
    private static final int WINDOW_BYTES = 256 << 10;

    private ControlCodec() {}

    public static byte[] encode(List<? extends ControlRecord> records) {
        var out = new FieldWriter(TYPICAL_BYTES * records.size());
        for (ControlRecord record : records) write(out, record);
        return Arrays.copyOf(out.array(), out.size());
    }

    /** @throws MalformedBatchException unless whole records fill the array from {@code offset} on */
    public static List<ControlRecord> decode(byte[] bytes, int offset) {
        List<ControlRecord> records = new ArrayList<>();
        forEach(bytes, offset, records::add);
        return records;
    }

    /** Like {@link #decode}, but it holds one record at a time. */
    public static void forEach(byte[] bytes, int offset, Consumer<ControlRecord> action) {
        forEachBeginningIn(bytes, offset, bytes.length, action);
    }

    static void forEach(ByteRange records, Consumer<ControlRecord> action) {
        forEachBeginningIn(records.array(), records.from(), records.to(), action);
    }

    /** The same for more records than the heap has room for. */
    public static void forEach(MemorySegment bytes, Consumer<ControlRecord> action) {
        for (long at = 0; at < bytes.byteSize(); ) {
            byte[] window = bytes.asSlice(at, Math.min(WINDOW_BYTES, bytes.byteSize() - at))
                    .toArray(ValueLayout.JAVA_BYTE);
            boolean isLast = at + window.length == bytes.byteSize();
            at += forEachBeginningIn(window, 0, isLast ? window.length : WINDOW_BYTES / 2, action);
        }
    }

    /** Returns where the last of them ends. */
    private static int forEachBeginningIn(byte[] bytes, int from, int to, Consumer<ControlRecord> action) {
        var in = new FieldReader(bytes);
        in.moveTo(from, bytes.length);
        try {
            while (in.take(0) < to) action.accept(read(in));
        } catch (InvalidRequestException impossibleValue) {
            throw new MalformedBatchException("a control record's " + impossibleValue.getMessage());
        }
        return in.take(0);
    }

    public static byte[] encodeRule(Rule rule) {
        return encode(List.of(new RuleAdded(rule)));
    }

    public static Rule decodeRule(byte[] bytes) {
        return ((RuleAdded) decode(bytes, 0).getFirst()).rule();
    }

    /** @param start the first {@link #RULE_NAME_END} bytes of what {@link #encodeRule} gave, or all */
    static String nameOfRule(byte[] start) {
        var in = new FieldReader(start);
        in.moveTo(1, start.length);
        return in.text();
    }

    static void write(FieldWriter out, ControlRecord record) {
        switch (record) {
            case KeyClosed(String key, Declined answer) -> {
                out.varint(KEY_CLOSED);
                out.text(key);
                out.fixedLong(answer.position().value());
                write(out, answer.reason());
            }
            case RuleAdded(Rule rule) -> {
                out.varint(RULE_ADDED);
                out.text(rule.name());
                out.text(rule.tag());
                out.varint((rule.isPrefix() ? RULE_IS_ON_PREFIX : 0) | (rule.sum() ? RULE_SUMS : 0));
                out.fixedLong(rule.atMost());
                write(out, rule.taken());
                write(out, rule.returned());
            }
            case RuleRemoved(String name) -> {
                out.varint(RULE_REMOVED);
                out.text(name);
            }
            case FollowUpEnded ended -> {
                out.varint(FOLLOW_UP_ENDED);
                out.varlong(ended.turn().dueMillis());
                out.varlong(ended.turn().position());
                out.varint(OUTCOMES.indexOf(ended.outcome()));
                out.text(ended.reason());
            }

            case ControlRecord.RowSet(byte[] key, byte[] value) -> {
                out.field(ROW_SET, key, 0, key.length);
                out.sized(value, 0, value.length);
            }
            case ControlRecord.RowRemoved(byte[] key) -> out.field(ROW_REMOVED, key, 0, key.length);
        }
    }

    private static void write(FieldWriter out, Reason reason) {
        switch (reason) {
            case Abandoned _ -> out.varint(ABANDONED);
            case AppendResult.NoneFits _ -> out.varint(NONE_FITS);
            case UnusablePool(String pool, UnusablePool.Problem problem) -> {
                out.varint(UNUSABLE_POOL);
                out.text(pool);
                out.varint(PROBLEMS.indexOf(problem));
            }
            case BrokenLimit limit -> {
                out.varint(BROKEN_LIMIT);
                out.varint(limit.limit());
                write(out, limit.tag(), limit.balance(), limit.atMost());
            }
            case BrokenRule rule -> {
                out.varint(BROKEN_RULE);
                out.text(rule.rule());
                write(out, rule.tag(), rule.balance(), rule.atMost());
            }
            case MissingAmount(String rule, String tag) -> {
                out.varint(MISSING_AMOUNT);
                out.text(rule);
                out.text(tag);
            }
            case AppendResult.StaleReceipt(String consumer) -> {
                out.varint(STALE_RECEIPT);
                out.text(consumer);
            }
            case PastDeadline(Instant notAfter, Instant timestamp) -> {
                out.varint(PAST_DEADLINE);
                out.fixedLong(notAfter.toEpochMilli());
                out.fixedLong(timestamp.toEpochMilli());
            }
        }
    }

    private static void write(FieldWriter out, String tag, long balance, long atMost) {
        out.text(tag);
        out.fixedLong(balance);
        out.fixedLong(atMost);
    }

    static void write(FieldWriter out, List<String> names) {
        out.varint(names.size());
        names.forEach(out::text);
    }

    private static ControlRecord read(FieldReader in) {
        return switch (in.varint()) {
            case KEY_CLOSED -> {
                String key = in.text();
                Position position = Position.of(in.fixedLong());
                yield new KeyClosed(key, new Declined(readReason(in), position, false));
            }
            case RULE_ADDED -> {
                String name = in.text();
                String tag = in.text();
                int flags = in.varint();
                boolean isPrefix = (flags & RULE_IS_ON_PREFIX) != 0;
                boolean sums = (flags & RULE_SUMS) != 0;
                long atMost = in.fixedLong();
                yield new RuleAdded(new Rule(name, tag, isPrefix, readNames(in), readNames(in), atMost, sums));
            }
            case RULE_REMOVED -> new RuleRemoved(in.text());
            case FOLLOW_UP_ENDED -> new FollowUpEnded(readTurn(in), readOutcome(in), in.text());

            case ROW_SET -> new ControlRecord.RowSet(in.sized(), in.sized());
            case ROW_REMOVED -> new ControlRecord.RowRemoved(in.sized());
            default -> throw new MalformedBatchException("a control record is of no known kind");
        };
    }

    private static Reason readReason(FieldReader in) {
        return switch (in.varint()) {
            case ABANDONED -> new Abandoned();
            case NONE_FITS -> new AppendResult.NoneFits();
            case UNUSABLE_POOL -> new UnusablePool(in.text(), readProblem(in));
            case BROKEN_LIMIT -> new BrokenLimit(in.varint(), in.text(), in.fixedLong(), in.fixedLong());
            case BROKEN_RULE -> new BrokenRule(in.text(), in.text(), in.fixedLong(), in.fixedLong());
            case MISSING_AMOUNT -> new MissingAmount(in.text(), in.text());
            case STALE_RECEIPT -> new AppendResult.StaleReceipt(in.text());
            case PAST_DEADLINE ->
                new PastDeadline(Instant.ofEpochMilli(in.fixedLong()), Instant.ofEpochMilli(in.fixedLong()));
            default -> throw new MalformedBatchException("a key was closed for no known reason");
        };
    }

    private static UnusablePool.Problem readProblem(FieldReader in) {
        int number = in.varint();
        if (number >= PROBLEMS.size()) throw new MalformedBatchException("a pool had no known problem");
        return PROBLEMS.get(number);
    }

    private static FollowUpTurn readTurn(FieldReader in) {
        return new FollowUpTurn(in.varlong(), in.varlong());
    }

    private static FollowUpEnded.Outcome readOutcome(FieldReader in) {
        int number = in.varint();
        if (number >= OUTCOMES.size()) throw new MalformedBatchException("a follow-up ended in no known way");
        return OUTCOMES.get(number);
    }

    static List<String> readNames(FieldReader in) {
        List<String> names = new ArrayList<>();
        for (int left = in.varint(); left > 0; left--) names.add(in.text());
        return names;
    }
}
