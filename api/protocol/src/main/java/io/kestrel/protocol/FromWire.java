package io.kestrel.protocol;

import static io.kestrel.model.InvalidRequestException.malformed;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Receipt;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns kestrel.v1 messages into the model. A request that makes no sense throws {@link InvalidRequestException};
 * {@link Limits} are checked separately.
 *
 * <p>Requests may hold no unknown fields, because the sender meant something by them that we would not do. Answers
 * may, so that a newer node can talk to an older client.
 */
public final class FromWire {
    // UUID.fromString alone would accept "1-1-1-1-1".
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private FromWire() {}

    /** An append without a key is given a new one. */
    public static Append append(Wire.Append wire) {
        requireKnownFields(wire);
        return new Append(
                each("events", wire.getEventsList(), FromWire::newEvent),
                new Condition(each("condition", wire.getConditionList(), FromWire::clause)),
                each("limits", wire.getLimitsList(), FromWire::limit),
                wire.getKey().isEmpty() ? Keys.next() : wire.getKey(),
                wire.getWantsMissed(),
                // The answer shows a key that the node has made, so its Declined must be recorded.
                wire.getNeverSent() && !wire.getKey().isEmpty(),
                extras(wire));
    }

    private static AppendExtras extras(Wire.Append wire) {
        AppendExtras extras = AppendExtras.NONE;
        if (wire.hasNotAfterMillis()) extras = extras.withNotAfter(Instant.ofEpochMilli(wire.getNotAfterMillis()));
        if (wire.hasFollowUp()) extras = extras.withFollowUp(followUp(wire.getFollowUp()));
        if (wire.hasPick()) extras = extras.withPick(PoolWire.fromWire(wire.getPick()));
        if (wire.hasAck()) {
            requireKnownFields(wire.getAck());
            extras = extras.withAck(
                    new Receipt(wire.getAck().getConsumer(), wire.getAck().getReceipt()));
        }
        return extras;
    }

    public static FollowUp followUp(Wire.FollowUp wire) {
        requireKnownFields(wire);
        return new FollowUp(
                Duration.ofMillis(wire.getAfterMillis()),
                each("followUp.events", wire.getEventsList(), FromWire::newEvent),
                wire.hasUnless() ? query("followUp.unless", wire.getUnless()) : null);
    }

    /** For one that the store has taken, such as the log holds. */
    public static FollowUp followUp(byte[] bytes, int offset, int length) {
        try {
            return followUp(Wire.FollowUp.parser().parseFrom(bytes, offset, length));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("not the bytes of a follow-up", e);
        }
    }

    /** The key. */
    public static String abandon(Wire.Abandon wire) {
        requireKnownFields(wire);
        return wire.getKey();
    }

    public static Group group(Wire.Group wire) {
        requireKnownFields(wire);
        return new Group(
                new Condition(each("shared", wire.getSharedList(), FromWire::clause)),
                each("members", wire.getMembersList(), FromWire::append));
    }

    public static Query query(Wire.Query wire) {
        return query("query", wire);
    }

    private static Query query(String field, Wire.Query wire) {
        try {
            requireKnownFields(wire);
            return new Query(each("items", wire.getItemsList(), FromWire::item));
        } catch (InvalidRequestException e) {
            throw e.within(field);
        }
    }

    public static Selection selection(Wire.Selection wire) {
        requireKnownFields(wire);
        return new Selection(
                query(wire.getQuery()),
                position("after", wire.getAfter()),
                wire.hasBefore() ? position("before", wire.getBefore()) : Position.END,
                switch (wire.getMode()) {
                    case FORWARDS -> Selection.Mode.FORWARDS;
                    case BACKWARDS -> Selection.Mode.BACKWARDS;
                    case COUNT -> Selection.Mode.COUNT;
                    case NEWEST -> Selection.Mode.NEWEST;
                    case SUM -> Selection.Mode.SUM;
                    case UNRECOGNIZED -> throw malformed("mode", "must be FORWARDS, BACKWARDS, COUNT, NEWEST or SUM");
                },
                wire.hasLimit() ? unsigned("limit", wire.getLimit()) : Selection.NO_LIMIT,
                new TimeRange(wire.getSinceMillis(), wire.hasUntilMillis() ? wire.getUntilMillis() : Long.MAX_VALUE));
    }

    public static Read read(Wire.Read wire) {
        requireKnownFields(wire);
        return new Read(
                each("selections", wire.getSelectionsList(), FromWire::selection),
                consistency(wire.hasAtLeast(), wire.getAtLeast()));
    }

    public static Consistency consistency(boolean hasAtLeast, long atLeast) {
        return hasAtLeast ? Consistency.atLeast(position("at_least", atLeast)) : Consistency.FRESH;
    }

    public static StoredEvent storedEvent(Wire.StoredEvent wire) {
        return new StoredEvent(
                Position.of(wire.getPosition()),
                wire.getTimestampMillis(),
                event(wire.getEvent()),
                !wire.getAppendContinues(),
                wire.getWriter());
    }

    public static AppendResult appendResult(Wire.AppendResult wire) {
        return switch (wire.getAnswerCase()) {
            case COMMITTED -> committed(wire.getCommitted());
            case CONFLICT -> conflict(wire.getConflict());
            case DECLINED -> declined(wire.getDeclined());
            case REFUSED -> refused(wire.getRefused());
            case UNKNOWN -> new AppendResult.Unknown(wire.getUnknown().getReason());
            case INVALID -> invalid(wire.getInvalid());
            case ANSWER_NOT_SET -> new AppendResult.Unknown("the node gave an answer that this version cannot read");
        };
    }

    public static List<AppendResult> groupResult(Wire.GroupResult wire) {
        return each("results", wire.getResultsList(), FromWire::appendResult);
    }

    public static AppendResult.Refused refused(Wire.Refused wire) {
        return new AppendResult.Refused(
                wire.getReason(), Duration.ofMillis(Integer.toUnsignedLong(wire.getRetryAfterMillis())));
    }

    public static AppendResult.Invalid invalid(Wire.Invalid wire) {
        AppendResult.Invalid.Kind kind = wire.getKind() == Wire.Invalid.Kind.UNRECOGNIZED
                ? AppendResult.Invalid.Kind.MALFORMED
                : AppendResult.Invalid.Kind.valueOf(wire.getKind().name());
        return new AppendResult.Invalid(kind, wire.getField(), wire.getMessage());
    }

    public static ReadResult readResult(Wire.ReadResult wire) {
        return new ReadResult(Position.of(wire.getHead()), each("matches", wire.getMatchesList(), FromWire::matches));
    }

    public static Matches matches(Wire.Matches wire) {
        if (!wire.getSum().isEmpty()) return Matches.summed(new BigInteger(wire.getSum()));
        if (wire.hasNewest())
            return Matches.ofNewest(new Newest(
                    Position.of(wire.getNewest().getPosition()),
                    wire.getNewest().getType()));
        return new Matches(storedEvents(wire.getEventsList()), wire.getCount(), wire.getTruncated());
    }

    public static KeyLookup keyLookup(Wire.KeyLookup wire) {
        return new KeyLookup(
                Position.of(wire.getHead()),
                wire.hasCommitted() ? committed(wire.getCommitted()) : null,
                wire.hasDeclined() ? declined(wire.getDeclined()) : null);
    }

    public static Delivery delivery(Wire.Delivery wire) {
        return new Delivery(storedEvents(wire.getEventsList()), Position.of(wire.getThrough()));
    }

    /** Null for the empty string. */
    public static @Nullable UUID uuid(String field, String text) {
        if (text.isEmpty()) return null;
        if (!UUID_TEXT.matcher(text).matches()) {
            throw malformed(field, "must be a UUID such as 0190a3c2-5e7b-7c3d-9f10-2b6a8d4e1f00");
        }
        return UUID.fromString(text);
    }

    public static Position position(String field, long value) {
        return value == 0 ? Position.START : Position.of(unsigned(field, value));
    }

    public static void requireKnownFields(Message wire) {
        if (wire.getUnknownFields().isEmpty()) return;
        int number = wire.getUnknownFields().asMap().keySet().iterator().next();
        throw malformed(
                "#" + number,
                "is no field of %s, or has the wrong type; use this server's .proto files"
                        .formatted(wire.getDescriptorForType().getFullName()));
    }

    private static Event newEvent(Wire.Event wire) {
        requireKnownFields(wire);
        Limits.validateMetadataCount(wire.getMetadataCount());
        Limits.validateAmountCount(wire.getAmountsCount());
        return event(wire);
    }

    private static Event event(Wire.Event wire) {
        return new Event(
                wire.getType(),
                wire.getTagsList(),
                Data.wrap(wire.getData().toByteArray()),
                uuid("id", wire.getId()),
                wire.getMetadataCount() == 0 ? Map.of() : wire.getMetadataMap(),
                wire.getAmountsCount() == 0 ? Map.of() : wire.getAmountsMap(),
                wire.getPerPicked());
    }

    private static Query.Item item(Wire.QueryItem wire) {
        requireKnownFields(wire);
        return new Query.Item(wire.getTypesList(), wire.getTagsList());
    }

    private static Clause clause(Wire.Clause wire) {
        requireKnownFields(wire);
        return new Clause(
                query(wire.getQuery()), position("after", wire.getAfter()), unsigned("tolerate", wire.getTolerate()));
    }

    private static Limit limit(Wire.Limit wire) {
        requireKnownFields(wire);
        return new Limit(
                query("taken", wire.getTaken()),
                query("returned", wire.getReturned()),
                unsigned("at_most", wire.getAtMost()),
                wire.getSum());
    }

    private static AppendResult.Declined declined(Wire.Declined wire) {
        AppendResult.Reason reason = switch (wire.getReasonCase()) {
            case LIMIT ->
                new AppendResult.BrokenLimit(wire.getLimit(), wire.getTag(), wire.getBalance(), wire.getAtMost());
            case STALE_RECEIPT -> new AppendResult.StaleReceipt(wire.getStaleReceipt());
            case NONE_FITS -> new AppendResult.NoneFits();
            case UNUSABLE_POOL -> PoolWire.fromWire(wire.getUnusablePool());
            case PAST_DEADLINE ->
                new AppendResult.PastDeadline(
                        Instant.ofEpochMilli(wire.getPastDeadline().getNotAfterMillis()),
                        Instant.ofEpochMilli(wire.getPastDeadline().getTimestampMillis()));
            case RULE ->
                wire.getMissingAmount()
                        ? new AppendResult.MissingAmount(wire.getRule(), wire.getTag())
                        : new AppendResult.BrokenRule(
                                wire.getRule(), wire.getTag(), wire.getBalance(), wire.getAtMost());
            case ABANDONED, REASON_NOT_SET -> new AppendResult.Abandoned();
        };
        return new AppendResult.Declined(reason, Position.of(wire.getPosition()), wire.getDuplicate());
    }

    private static AppendResult.Committed committed(Wire.Committed wire) {
        return new AppendResult.Committed(
                Position.of(wire.getFirst()), Position.of(wire.getLast()), wire.getDuplicate(), wire.getPickedList());
    }

    private static AppendResult.Conflict conflict(Wire.Conflict wire) {
        Wire.BrokenClause broken = wire.getBrokenClause();
        AppendResult.Cause cause = wire.hasFailedMember()
                ? new AppendResult.FailedMember(wire.getFailedMember())
                : new AppendResult.BrokenClause(broken.getClause(), Position.of(broken.getPosition()));
        if (!wire.hasMissed()) return new AppendResult.Conflict(cause);
        Wire.Missed missed = wire.getMissed();
        return new AppendResult.Conflict(
                cause,
                new AppendResult.Missed(
                        storedEvents(missed.getEventsList()), Position.of(missed.getHead()), missed.getTruncated()));
    }

    private static List<StoredEvent> storedEvents(List<Wire.StoredEvent> wire) {
        return each("events", wire, FromWire::storedEvent);
    }

    static long unsigned(String field, long value) {
        if (value < 0) throw malformed(field, "must be between 0 and " + Long.MAX_VALUE);
        return value;
    }

    private static <W, M> List<M> each(String field, List<W> wire, Function<W, M> convert) {
        int index = 0;
        try {
            // Most lists are this short, and the model keeps an immutable one without copying it.
            if (wire.isEmpty()) return List.of();
            if (wire.size() == 1) return List.of(convert.apply(wire.get(0)));
            List<M> converted = new ArrayList<>(wire.size());
            for (; index < wire.size(); index++) converted.add(convert.apply(wire.get(index)));
            return converted;
        } catch (InvalidRequestException e) {
            throw e.within(field, index);
        }
    }
}
