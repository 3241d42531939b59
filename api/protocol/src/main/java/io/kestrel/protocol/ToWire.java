package io.kestrel.protocol;

import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limit;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Pick;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Receipt;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Turns the model into kestrel.v1 messages. Event data is shared, not copied. The busiest messages are sent by {@code
 * io.kestrel.protocol.direct} instead; their mappings here are the plain reference that it is tested against.
 */
public final class ToWire {
    private ToWire() {}

    public static Wire.Event event(Event event) {
        var wire = Wire.Event.newBuilder()
                .setType(event.type())
                .addAllTags(event.tags())
                .setData(UnsafeByteOperations.unsafeWrap(event.data().sharedArray()));
        if (event.id() != null) wire.setId(event.id().toString());
        if (!event.metadata().isEmpty()) wire.putAllMetadata(event.metadata());
        if (!event.amounts().isEmpty()) wire.putAllAmounts(event.amounts());
        return wire.setPerPicked(event.perPicked()).build();
    }

    public static Wire.StoredEvent storedEvent(StoredEvent stored) {
        return Wire.StoredEvent.newBuilder()
                .setPosition(stored.position().value())
                .setTimestampMillis(stored.timestampMillis())
                .setEvent(event(stored.event()))
                .setAppendContinues(!stored.lastOfAppend())
                .setWriter(stored.writer())
                .build();
    }

    public static Wire.Query query(Query query) {
        var wire = Wire.Query.newBuilder();
        for (Query.Item item : query.items()) {
            wire.addItems(Wire.QueryItem.newBuilder().addAllTypes(item.types()).addAllTags(item.tags()));
        }
        return wire.build();
    }

    public static Wire.Clause clause(Clause clause) {
        return Wire.Clause.newBuilder()
                .setQuery(query(clause.query()))
                .setAfter(clause.after().value())
                .setTolerate(clause.tolerate())
                .build();
    }

    public static Wire.Append append(Append append) {
        var wire = Wire.Append.newBuilder().setKey(append.key()).setWantsMissed(append.wantsMissed());
        for (Event event : append.events()) wire.addEvents(event(event));
        for (Clause clause : append.condition().clauses()) wire.addCondition(clause(clause));
        for (Limit limit : append.limits()) wire.addLimits(limit(limit));
        if (append.extras().notAfter() != null)
            wire.setNotAfterMillis(append.extras().notAfter().toEpochMilli());
        if (append.extras().followUp() != null)
            wire.setFollowUp(followUp(append.extras().followUp()));
        Receipt ack = append.extras().ack();
        if (ack != null) wire.getAckBuilder().setConsumer(ack.consumer()).setReceipt(ack.token());
        Pick pick = append.extras().pick();
        if (pick != null) wire.getPickBuilder().addAllPools(pick.pools()).setCount(pick.count());
        return wire.setNeverSent(append.neverSent()).build();
    }

    private static Wire.FollowUp followUp(FollowUp followUp) {
        var wire = Wire.FollowUp.newBuilder().setAfterMillis(followUp.delay().toMillis());
        for (Event event : followUp.events()) wire.addEvents(event(event));
        if (followUp.unless() != null) wire.setUnless(query(followUp.unless()));
        return wire.build();
    }

    public static Wire.Group group(Group group) {
        var wire = Wire.Group.newBuilder();
        for (Clause clause : group.shared().clauses()) wire.addShared(clause(clause));
        for (Append member : group.members()) wire.addMembers(append(member));
        return wire.build();
    }

    public static Wire.AppendResult appendResult(AppendResult result) {
        var wire = Wire.AppendResult.newBuilder();
        // This module is built for Java 17, which cannot switch over a sealed type.
        if (result instanceof AppendResult.Committed committed) wire.setCommitted(committed(committed));
        else if (result instanceof AppendResult.Conflict conflict) wire.setConflict(conflict(conflict));
        else if (result instanceof AppendResult.Declined declined) wire.setDeclined(declined(declined));
        else if (result instanceof AppendResult.Refused refused) wire.setRefused(refused(refused));
        else if (result instanceof AppendResult.Invalid invalid) wire.setInvalid(invalid(invalid));
        else wire.setUnknown(Wire.Unknown.newBuilder().setReason(((AppendResult.Unknown) result).reason()));
        return wire.build();
    }

    public static Wire.GroupResult groupResult(List<AppendResult> results) {
        var wire = Wire.GroupResult.newBuilder();
        for (AppendResult result : results) wire.addResults(appendResult(result));
        return wire.build();
    }

    public static Wire.Refused refused(AppendResult.Refused refused) {
        return Wire.Refused.newBuilder()
                .setReason(refused.reason())
                .setRetryAfterMillis(
                        (int) Math.min(Integer.MAX_VALUE, refused.retryAfter().toMillis()))
                .build();
    }

    public static Wire.Invalid invalid(AppendResult.Invalid invalid) {
        return Wire.Invalid.newBuilder()
                .setKind(Wire.Invalid.Kind.valueOf(invalid.kind().name()))
                .setField(invalid.field())
                .setMessage(invalid.message())
                .build();
    }

    public static Wire.Selection selection(Selection selection) {
        var wire = Wire.Selection.newBuilder()
                .setQuery(query(selection.query()))
                .setAfter(selection.after().value())
                .setMode(
                        switch (selection.mode()) {
                            case FORWARDS -> Wire.Selection.Mode.FORWARDS;
                            case BACKWARDS -> Wire.Selection.Mode.BACKWARDS;
                            case COUNT -> Wire.Selection.Mode.COUNT;
                            case NEWEST -> Wire.Selection.Mode.NEWEST;
                            case SUM -> Wire.Selection.Mode.SUM;
                        });
        if (!selection.before().equals(Position.END))
            wire.setBefore(selection.before().value());
        if (selection.limit() != Selection.NO_LIMIT) wire.setLimit(selection.limit());
        wire.setSinceMillis(selection.times().sinceMillis());
        if (selection.times().hasEnd()) wire.setUntilMillis(selection.times().untilMillis());
        return wire.build();
    }

    public static Wire.Read read(Read read) {
        var wire = Wire.Read.newBuilder();
        for (Selection selection : read.selections()) wire.addSelections(selection(selection));
        if (read.consistency() instanceof Consistency.AtLeast reach)
            wire.setAtLeast(reach.position().value());
        return wire.build();
    }

    public static Wire.ReadResult readResult(ReadResult result) {
        var wire = Wire.ReadResult.newBuilder().setHead(result.head().value());
        for (Matches matches : result.matches()) wire.addMatches(matches(matches));
        return wire.build();
    }

    public static Wire.Matches matches(Matches matches) {
        var wire = Wire.Matches.newBuilder().setCount(matches.count()).setTruncated(matches.truncated());
        for (StoredEvent event : matches.events()) wire.addEvents(storedEvent(event));
        if (matches.sum().signum() != 0) wire.setSum(matches.sum().toString());
        Newest newest = matches.newest();
        if (newest != null)
            wire.getNewestBuilder().setPosition(newest.position().value()).setType(newest.type());
        return wire.build();
    }

    public static Wire.LookUp lookUp(String key, Consistency consistency) {
        var wire = Wire.LookUp.newBuilder().setKey(key);
        if (consistency instanceof Consistency.AtLeast reach)
            wire.setAtLeast(reach.position().value());
        return wire.build();
    }

    public static Wire.KeyLookup keyLookup(KeyLookup lookup) {
        var wire = Wire.KeyLookup.newBuilder().setHead(lookup.head().value());
        if (lookup.committed() != null) wire.setCommitted(committed(lookup.committed()));
        if (lookup.declined() != null) wire.setDeclined(declined(lookup.declined()));
        return wire.build();
    }

    public static Wire.ScanRequest scan(Selection selection, Consistency consistency, @Nullable UUID history) {
        var wire =
                Wire.ScanRequest.newBuilder().setSelection(selection(selection)).setHistory(uuid(history));
        if (consistency instanceof Consistency.AtLeast reach)
            wire.setAtLeast(reach.position().value());
        return wire.build();
    }

    public static Wire.SubscribeRequest subscribe(Query query, Position after, @Nullable UUID history) {
        return Wire.SubscribeRequest.newBuilder()
                .setQuery(query(query))
                .setAfter(after.value())
                .setHistory(uuid(history))
                .build();
    }

    public static Wire.Delivery delivery(Delivery delivery) {
        var wire = Wire.Delivery.newBuilder().setThrough(delivery.through().value());
        for (StoredEvent event : delivery.events()) wire.addEvents(storedEvent(event));
        return wire.build();
    }

    public static String uuid(@Nullable UUID id) {
        return id == null ? "" : id.toString();
    }

    private static Wire.Limit limit(Limit limit) {
        var wire = Wire.Limit.newBuilder()
                .setTaken(query(limit.taken()))
                .setSum(limit.sum())
                .setAtMost(limit.atMost());
        if (!limit.returned().items().isEmpty()) wire.setReturned(query(limit.returned()));
        return wire.build();
    }

    private static Wire.Declined declined(AppendResult.Declined declined) {
        var wire = Wire.Declined.newBuilder()
                .setPosition(declined.position().value())
                .setDuplicate(declined.duplicate());
        if (declined.reason() instanceof AppendResult.BrokenLimit limit) {
            wire.setLimit(limit.limit())
                    .setTag(limit.tag())
                    .setBalance(limit.balance())
                    .setAtMost(limit.atMost());
        } else if (declined.reason() instanceof AppendResult.BrokenRule rule) {
            wire.setRule(rule.rule())
                    .setTag(rule.tag())
                    .setBalance(rule.balance())
                    .setAtMost(rule.atMost());
        } else if (declined.reason() instanceof AppendResult.MissingAmount missing) {
            wire.setRule(missing.rule()).setTag(missing.tag()).setMissingAmount(true);
        } else if (declined.reason() instanceof AppendResult.StaleReceipt stale) {
            wire.setStaleReceipt(stale.consumer());
        } else if (declined.reason() instanceof AppendResult.NoneFits) {
            wire.setNoneFits(true);
        } else if (declined.reason() instanceof AppendResult.UnusablePool unusable) {
            wire.getUnusablePoolBuilder()
                    .setPool(unusable.pool())
                    .setProblem(
                            Wire.UnusablePool.Problem.valueOf(unusable.problem().name()));
        } else if (declined.reason() instanceof AppendResult.PastDeadline late) {
            wire.getPastDeadlineBuilder()
                    .setNotAfterMillis(late.notAfter().toEpochMilli())
                    .setTimestampMillis(late.timestamp().toEpochMilli());
        } else {
            wire.setAbandoned(true);
        }
        return wire.build();
    }

    private static Wire.Committed committed(AppendResult.Committed committed) {
        return Wire.Committed.newBuilder()
                .setFirst(committed.first().value())
                .setLast(committed.last().value())
                .setDuplicate(committed.duplicate())
                .addAllPicked(committed.picked())
                .build();
    }

    private static Wire.Conflict conflict(AppendResult.Conflict conflict) {
        var wire = Wire.Conflict.newBuilder();
        if (conflict.cause() instanceof AppendResult.BrokenClause broken) {
            wire.setBrokenClause(Wire.BrokenClause.newBuilder()
                    .setClause(broken.clause())
                    .setPosition(broken.position().value()));
        } else {
            wire.setFailedMember(((AppendResult.FailedMember) conflict.cause()).member());
        }
        AppendResult.Missed missed = conflict.missed();
        if (missed != null) {
            var events = wire.getMissedBuilder().setHead(missed.head().value()).setTruncated(missed.truncated());
            for (StoredEvent event : missed.events()) events.addEvents(storedEvent(event));
        }
        return wire.build();
    }
}
