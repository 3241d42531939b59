package io.kestrel.lab.check;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a history. Each stands alone, so their order does not matter, except among {@link Logged} events. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fact")
@JsonSubTypes({
    @JsonSubTypes.Type(Fact.Began.class),
    @JsonSubTypes.Type(Fact.Offered.class),
    @JsonSubTypes.Type(Fact.Logged.class),
    @JsonSubTypes.Type(Fact.Request.class),
    @JsonSubTypes.Type(Fact.Abandon.class),
    @JsonSubTypes.Type(Fact.Scheduled.class),
    @JsonSubTypes.Type(Fact.RuleChange.class),
    @JsonSubTypes.Type(Fact.RuleList.class),
    @JsonSubTypes.Type(Fact.Reading.class),
    @JsonSubTypes.Type(Fact.LookUp.class),
    @JsonSubTypes.Type(Fact.Delivered.class),
    @JsonSubTypes.Type(Fact.Consumed.class),
    @JsonSubTypes.Type(Fact.Received.class),
    @JsonSubTypes.Type(Fact.Acknowledgement.class),
    @JsonSubTypes.Type(Fact.Unanswered.class),
    @JsonSubTypes.Type(Fact.Ready.class),
    @JsonSubTypes.Type(Fact.Copy.class),
    @JsonSubTypes.Type(Fact.Started.class),
    @JsonSubTypes.Type(Fact.Stopped.class),
    @JsonSubTypes.Type(Fact.Starved.class),
    @JsonSubTypes.Type(Fact.NoMajority.class),
    @JsonSubTypes.Type(Fact.HealthyMajority.class),
    @JsonSubTypes.Type(Fact.AwaitedSale.class),
    @JsonSubTypes.Type(Fact.Whole.class),
    @JsonSubTypes.Type(Fact.Injected.class),
    @JsonSubTypes.Type(Fact.Observed.class)
})
public sealed interface Fact {
    /**
     * @param earlierEvents how many events others had written before the run
     * @param faultsKnown false if faults came from outside, so that nobody knows when a node was running
     * @param withLimits whether the load has limits and rules
     */
    record Began(long seed, long earlierEvents, boolean faultsKnown, boolean withLimits) implements Fact {}

    /**
     * How many errands the run's rate called for, and how many its clients started.
     *
     * @param heldBack those that still waited for the run's own threads when the load ended
     */
    record Offered(long due, long started, long heldBack) implements Fact {
        public String describe() {
            return "of %,d errands due, %,d started, %,d were skipped as too many were open, and %,d were still held back"
                    .formatted(due, started, due - started - heldBack, heldBack);
        }
    }

    /** An event of the log as it was read at the end. The digest covers all that its sender gave it. */
    record Logged(
            long position,
            long timestamp,
            String type,
            List<String> tags,
            long digest,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> amounts)
            implements Fact {
        public Logged(long position, long timestamp, String type, List<String> tags, long digest) {
            this(position, timestamp, type, tags, digest, Map.of());
        }
    }

    /** A group, or a lone append as a group of one, with every attempt to send it. Its events are unlike any others. */
    record Request(List<Guard> shared, List<Member> members, List<Attempt> attempts) implements Fact {
        long firstSent() {
            return attempts.stream()
                    .mapToLong(attempt -> attempt.call().start())
                    .min()
                    .orElseThrow();
        }
    }

    /**
     * @param key empty if it was left to the node, so that the append can be neither resent nor settled
     * @param events their digests
     * @param labels of the events, unless the answers show that nothing can have been Declined or Invalid
     * @param committedEarlier another request has committed this very append, so here it can only be a duplicate
     * @param pick if it has one, {@code events} are those that its answers say it became
     */
    record Member(
            String key,
            long[] events,
            List<Guard> guards,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Cap> caps,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Labels> labels,
            boolean committedEarlier,
            @Nullable Long notAfter,
            @Nullable Picking pick) {
        public Member(
                String key,
                long[] events,
                List<Guard> guards,
                List<Cap> caps,
                List<Labels> labels,
                boolean committedEarlier) {
            this(key, events, guards, caps, labels, committedEarlier, null, null);
        }

        public Member picking(Picking from) {
            return new Member(key, events, guards, caps, labels, committedEarlier, notAfter, from);
        }
    }

    /**
     * @param answers one for each member
     * @param neverSent the key was marked as never sent before, or left to the node, so a Declined need not close it
     */
    record Attempt(Call call, long timeoutMillis, List<Answer> answers, boolean neverSent) {}

    /** The follow-up of an append that was sent from this time on. Events are given by their digests. */
    record Scheduled(
            long lastEventOfAppend,
            long sentAt,
            long afterMillis,
            long[] events,
            @Nullable Filter unless) implements Fact {}

    /** One attempt to close a key. */
    record Abandon(Call call, String key, Answer answer) implements Fact {}

    /**
     * Sets a rule, or with null removes it. Unless it was acknowledged, it may take effect at any later time.
     *
     * @param call from its first attempt to its acknowledgement. No later copy of it may have any effect.
     * @param holdsAfter the position that the acknowledgement named, if it named one
     */
    record RuleChange(
            Call call,
            String name,
            @Nullable CapRule rule,
            boolean acknowledged,
            @Nullable Long holdsAfter) implements Fact {}

    /** A fresh list of the rules. */
    record RuleList(Call call, List<CapRule> rules) implements Fact {}

    /** How far a read was asked to reach. */
    record Reach(boolean fresh, long atLeast) {
        String name() {
            return fresh ? "fresh" : atLeast > 0 ? "atLeast" : "any";
        }
    }

    /** A read, or the look-up of a key. */
    record Question(boolean lookUp, Reach reach) {}

    record Reading(Call call, Reach reach, long head, List<Selected> selections) implements Fact {}

    /** A question about the events strictly between two positions, and its answer. */
    record Selected(
            Filter filter,
            long after,
            long before,
            Mode mode,
            long limit,
            Seen events,
            long count,
            boolean truncated) {}

    enum Mode {
        FORWARDS,
        BACKWARDS,
        COUNT,
        /** Its answer stands in place of the count. */
        SUM
    }

    /** Both positions are 0 if the key was not committed. */
    record LookUp(Call call, Reach reach, String key, long head, long first, long last, Answer.@Nullable Ground closed)
            implements Fact {}

    /** A subscription that had come as far as {@code after} moved on to {@code through}. */
    record Delivered(Call call, Filter filter, long after, long through, Seen events) implements Fact {}

    /** A consumer, and the furthest position that its status has shown. */
    record Consumed(String name, Filter filter, long after, long settledThrough) implements Fact {}

    /** One delivery of a message to a consumer's worker. */
    record Received(Call call, String consumer, String receipt, List<String> orderKeys, Seen events) implements Fact {}

    /** One use of a receipt for the message at this position. */
    record Acknowledgement(
            Call call, String consumer, long position, String receipt, boolean byAppend, Redeemed outcome)
            implements Fact {}

    enum Redeemed {
        YES,
        NO,
        PERHAPS,
        /** It was no acknowledgement, but a nack, and that was answered. */
        GIVEN_BACK
    }

    /**
     * A call other than an append that failed.
     *
     * @param question null unless it was a read or a look-up
     */
    record Unanswered(Call call, @Nullable Question question, String reason) implements Fact {}

    /**
     * A node's status said that it was ready.
     *
     * @param history its id, after those of the ancestors from which plain vouches lead to it, each followed by a slash
     */
    record Ready(Call call, long head, String history) implements Fact {}

    /** The whole log as one node served it at the end. */
    record Copy(String node, long events, long digest) implements Fact {}

    /** A new process of this node started, after the last one had ended. */
    record Started(String node, long at) implements Fact {}

    /** The node was frozen or dead, and owed nobody an answer. */
    record Stopped(String node, long from, long until) implements Fact {}

    /**
     * Between these times a thread of the node was ready to run, but got no core, for this many microseconds.
     *
     * @param ownMicros how long all of the node's threads ran meanwhile, and so the most that it can have waited for itself
     */
    record Starved(String node, long from, long until, long micros, long ownMicros) implements Fact {}

    record NoMajority(long from, long until) implements Fact {}

    /**
     * From just after a fault until just before the next, a majority of the voters was ready and left alone.
     *
     * @param majority how many voters make one
     */
    record HealthyMajority(
            long from,
            long until,
            String despite,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unharmed,
            int majority)
            implements Fact {}

    /** All through this span sales were offered to the unharmed voters, and none was acknowledged before its end. */
    record AwaitedSale(HealthyMajority span) implements Fact {}

    /** No fault was in effect, and every node had healed from the last. */
    record Whole(long from, long until) implements Fact {}

    record Injected(String kind, String detail, long from, long until, boolean hit) implements Fact {
        /** The one kind after which the history's id may change. */
        public static final String VOUCHED_RESTART = "vouched restart";

        /** From the first of these on, timestamps may be wrong. */
        public static final String CLOCK_JUMP = "clock jump";
    }

    /** Something only the harness can see, such as a process that exited or a repaired file. */
    record Observed(Promise promise, boolean held, long at, String detail) implements Fact {}
}
