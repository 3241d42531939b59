package io.kestrel.client;

import io.kestrel.client.decision.Decider;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Facts;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.PendingDecision;
import io.kestrel.client.decision.Verdict;
import io.kestrel.client.flow.Backstop;
import io.kestrel.client.flow.Promise;
import io.kestrel.client.flow.Task;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Int128;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Nack;
import io.kestrel.model.Newest;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.PrefixSums;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TopReport;
import io.kestrel.model.UnavailableException;
import java.util.List;

/**
 * Loads and initialises the classes that a call uses on its caller's thread, before there is a call. A virtual thread that does
 * so keeps its carrier while it waits for the jar's lock, and the JDK may hand that lock, or one that its holder needs, to a
 * virtual thread that has no carrier. A crowd of first calls could then hang the application for ever.
 */
final class CallerClasses {
    private CallerClasses() {}

    static void preload() {
        List<Class<?>> hosts = List.of(
                Admin.class,
                AppendCall.class,
                AsyncClient.class,
                Backstop.class,
                Task.class,
                Call.class,
                ConsumerClient.class,
                Failures.class,
                Feed.class,
                LastMatch.class,
                LoopCall.class,
                Promise.class,
                ReadCall.class,
                Scan.class,
                Subscription.class,
                Traces.class,
                Unary.class,
                Decider.class,
                DecisionCalls.class,
                Decision.class,
                Fact.class,
                Facts.class,
                Outcome.class,
                PendingDecision.class,
                Verdict.class,
                Append.class,
                AppendResult.class,
                Clause.class,
                Condition.class,
                Consistency.class,
                Data.class,
                Delivery.class,
                Event.class,
                Group.class,
                InvalidRequestException.class,
                KeyLookup.class,
                Keys.class,
                Limit.class,
                Limits.class,
                Matches.class,
                Newest.class,
                PackedEvents.class,
                Position.class,
                Query.class,
                Read.class,
                ReadResult.class,
                Rule.class,
                Selection.class,
                StoredEvent.class,
                UnavailableException.class,
                Amounts.class,
                AppendExtras.class,
                ConsumerDefinition.class,
                ConsumerLimits.class,
                ConsumerMessage.class,
                ConsumerStatus.class,
                FollowUp.class,
                Int128.class,
                Nack.class,
                ParkedMessage.class,
                PrefixSums.class,
                Receipt.class,
                ReceivedMessages.class,
                TopReport.class);
        for (Class<?> host : hosts) {
            for (Class<?> member : host.getNestMembers()) initialise(member);
        }
        if (Traces.HAS_OPEN_TELEMETRY) initialise(OpenTelemetryContext.class);

        // These reach classes that are private to their packages.
        Limits.validate(Append.of(Event.of("Type", "tag")));
        Decision.given(Fact.exists(Query.ALL));
    }

    private static void initialise(Class<?> type) {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
        } catch (ClassNotFoundException absent) {
            // A native image finds no class by name, and has none to load.
        }
    }
}
