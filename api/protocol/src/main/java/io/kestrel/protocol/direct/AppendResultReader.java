package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import com.google.protobuf.CodedInputStream;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads Committed, Declined and Conflict. The last two are rare until a crowd comes, and then they are most answers. A few
 * small methods are compiled much sooner than the generated parser is.
 */
final class AppendResultReader {
    private AppendResultReader() {}

    /** Null for any other answer, and for one that has more fields. */
    static @Nullable AppendResult read(ProtoReader in) throws IOException {
        int outer = in.enter();
        AppendResult result = switch (in.hasMore() ? in.tag() : 0) {
            case Wire.AppendResult.COMMITTED_FIELD_NUMBER << 3 | SIZED -> committed(in);
            case Wire.AppendResult.DECLINED_FIELD_NUMBER << 3 | SIZED -> declined(in);
            case Wire.AppendResult.CONFLICT_FIELD_NUMBER << 3 | SIZED -> conflict(in);
            default -> null;
        };
        boolean alone = !in.hasMore();
        in.leave(outer);
        return alone ? result : null;
    }

    private static AppendResult committed(ProtoReader in) throws IOException {
        long first = 0;
        long last = 0;
        List<String> picked = List.of();
        boolean duplicate = false;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Committed.FIRST_FIELD_NUMBER << 3 | VARINT -> first = in.number();
                case Wire.Committed.LAST_FIELD_NUMBER << 3 | VARINT -> last = in.number();
                case Wire.Committed.DUPLICATE_FIELD_NUMBER << 3 | VARINT -> duplicate = in.number() != 0;
                case Wire.Committed.PICKED_FIELD_NUMBER << 3 | SIZED -> {
                    if (picked.isEmpty()) picked = new ArrayList<>();
                    picked.add(in.text());
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new AppendResult.Committed(Position.of(first), Position.of(last), duplicate, picked);
    }

    /** Null for the rarer reasons. */
    private static @Nullable AppendResult declined(ProtoReader in) throws IOException {
        boolean hasOtherFields = false;
        boolean noneFits = false;
        int limit = -1;
        String rule = null;
        String limited = "";
        long balance = 0;
        long atMost = 0;
        long position = 0;
        boolean duplicate = false;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Declined.LIMIT_FIELD_NUMBER << 3 | VARINT -> limit = (int) in.number();
                case Wire.Declined.RULE_FIELD_NUMBER << 3 | SIZED -> rule = in.text();
                case Wire.Declined.NONE_FITS_FIELD_NUMBER << 3 | VARINT -> noneFits = in.number() != 0;
                case Wire.Declined.TAG_FIELD_NUMBER << 3 | SIZED -> limited = in.text();
                case Wire.Declined.BALANCE_FIELD_NUMBER << 3 | VARINT ->
                    balance = CodedInputStream.decodeZigZag64(in.number());
                case Wire.Declined.AT_MOST_FIELD_NUMBER << 3 | VARINT -> atMost = in.number();
                case Wire.Declined.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.Declined.DUPLICATE_FIELD_NUMBER << 3 | VARINT -> duplicate = in.number() != 0;
                default -> {
                    in.skip(tag);
                    hasOtherFields = true;
                }
            }
        }
        in.leave(outer);
        if (noneFits) return new AppendResult.Declined(new AppendResult.NoneFits(), Position.of(position), duplicate);
        if (hasOtherFields || (rule == null && limit < 0)) return null;
        AppendResult.Reason reason = rule != null
                ? new AppendResult.BrokenRule(rule, limited, balance, atMost)
                : new AppendResult.BrokenLimit(limit, limited, balance, atMost);
        return new AppendResult.Declined(reason, Position.of(position), duplicate);
    }

    private static @Nullable AppendResult conflict(ProtoReader in) throws IOException {
        BrokenClause broken = null;
        Missed missed = null;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Conflict.BROKEN_CLAUSE_FIELD_NUMBER << 3 | SIZED -> broken = brokenClause(in);
                case Wire.Conflict.MISSED_FIELD_NUMBER << 3 | SIZED -> missed = missed(in);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return broken == null ? null : new AppendResult.Conflict(broken, missed);
    }

    private static BrokenClause brokenClause(ProtoReader in) throws IOException {
        int clause = 0;
        long position = 0;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.BrokenClause.CLAUSE_FIELD_NUMBER << 3 | VARINT -> clause = (int) in.number();
                case Wire.BrokenClause.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new BrokenClause(clause, Position.of(position));
    }

    private static Missed missed(ProtoReader in) throws IOException {
        List<StoredEvent> events = new ArrayList<>(2);
        long head = 0;
        boolean truncated = false;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Missed.EVENTS_FIELD_NUMBER << 3 | SIZED -> events.add(EventReader.stored(in));
                case Wire.Missed.HEAD_FIELD_NUMBER << 3 | VARINT -> head = in.number();
                case Wire.Missed.TRUNCATED_FIELD_NUMBER << 3 | VARINT -> truncated = in.number() != 0;
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new Missed(events, Position.of(head), truncated);
    }
}
