package io.kestrel.client;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.ReadResult;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.StoredEvent;
import java.util.List;

/** Copies an answer so that its positions keep their history. Until the first fork none needs to, and nothing is copied. */
final class Handouts {
    private Handouts() {}

    static List<AppendResult> answers(Lineage lineage, List<AppendResult> results) {
        if (!lineage.hasForks()) return results;
        return results.stream().map(result -> of(lineage, result)).toList();
    }

    private static AppendResult of(Lineage lineage, AppendResult result) {
        if (result instanceof Committed committed) return of(lineage, committed);
        if (result instanceof Declined declined) return of(lineage, declined);
        if (!(result instanceof Conflict conflict)) return result;
        Missed missed = conflict.missed();
        return new Conflict(
                conflict.cause() instanceof BrokenClause broken
                        ? new BrokenClause(broken.clause(), lineage.handOut(broken.position()))
                        : conflict.cause(),
                missed == null
                        ? null
                        : new Missed(
                                events(lineage, missed.events()), lineage.handOut(missed.head()), missed.truncated()));
    }

    private static Committed of(Lineage lineage, Committed committed) {
        return new Committed(
                lineage.handOut(committed.first()),
                lineage.handOut(committed.last()),
                committed.duplicate(),
                committed.picked());
    }

    private static Declined of(Lineage lineage, Declined declined) {
        return new Declined(declined.reason(), lineage.handOut(declined.position()), declined.duplicate());
    }

    static KeyLookup of(Lineage lineage, KeyLookup found) {
        Committed committed = found.committed();
        Declined declined = found.declined();
        return new KeyLookup(
                lineage.handOut(found.head()),
                committed == null ? null : of(lineage, committed),
                declined == null ? null : of(lineage, declined));
    }

    static ReadResult of(Lineage lineage, ReadResult result) {
        if (!lineage.hasForks()) return result;
        return new ReadResult(
                lineage.handOut(result.head()),
                result.matches().stream().map(each -> of(lineage, each)).toList());
    }

    static Matches of(Lineage lineage, Matches matches) {
        if (!lineage.hasForks()) return matches;
        Newest newest = matches.newest();
        return new Matches(
                events(lineage, matches.events()),
                matches.count(),
                matches.truncated(),
                newest == null ? null : new Newest(lineage.handOut(newest.position()), newest.type()),
                matches.sum());
    }

    static List<StoredEvent> events(Lineage lineage, List<StoredEvent> events) {
        if (!lineage.hasForks()) return events;
        return events.stream()
                .map(stored -> new StoredEvent(
                        lineage.handOut(stored.position()),
                        stored.timestampMillis(),
                        stored.event(),
                        stored.lastOfAppend(),
                        stored.writer()))
                .toList();
    }

    static ReceivedMessages of(Lineage lineage, ReceivedMessages received) {
        if (!lineage.hasForks()) return received;
        List<ConsumerMessage> messages = received.messages().stream()
                .map(each -> new ConsumerMessage(each.receipt(), each.attempt(), events(lineage, each.events())))
                .toList();
        return new ReceivedMessages(messages, received.orderBy(), received.maxAttempts(), received.ackWithin());
    }

    static ConsumerStatus of(Lineage lineage, ConsumerStatus status) {
        return new ConsumerStatus(
                status.definition().after(lineage.handOut(status.definition().after())),
                lineage.handOut(status.position()),
                status.lagEvents(),
                status.lagMillis(),
                status.parked());
    }

    static ParkedMessage of(Lineage lineage, ParkedMessage parked) {
        return new ParkedMessage(
                lineage.handOut(parked.position()), lineage.handOut(parked.last()), parked.attempts(), parked.error());
    }

    static DeclinedFollowUps of(Lineage lineage, DeclinedFollowUps page) {
        List<DeclinedFollowUps.Entry> entries = page.followUps().stream()
                .map(each -> new DeclinedFollowUps.Entry(
                        lineage.handOut(each.position()), each.due(), each.reason(), each.types(), each.tags()))
                .toList();
        return new DeclinedFollowUps(entries, page.unsettled(), page.unlisted());
    }

    /** A status names its own history. */
    static NodeStatus of(NodeStatus node) {
        if (node.ancestors().isEmpty()) return node;
        return new NodeStatus(
                node.node(),
                node.role(),
                node.ready(),
                node.leader(),
                new Lineage(node.history(), node.ancestors(), List.of(), null).handOut(node.head()),
                node.term(),
                node.history(),
                node.waitingFor(),
                node.members(),
                node.details(),
                node.ancestors());
    }
}
