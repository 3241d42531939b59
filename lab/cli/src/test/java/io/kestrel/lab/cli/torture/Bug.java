package io.kestrel.lab.cli.torture;

import io.kestrel.lab.check.Promise;
import io.kestrel.lab.cli.torture.Bug.Gutted;
import io.kestrel.lab.cli.torture.Bug.Replaced;
import io.kestrel.lab.torture.Fault;
import io.kestrel.lab.torture.Scene;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mistake that real stores have made, the scene that forces it, the fault that brings it out under load, and the promise that
 * it breaks. Its first change is the mistake itself. Any others go with it, or keep the store from noticing.
 */
enum Bug {
    WINDOW_IGNORES_UNCOMMITTED_EVENTS(
            Scene.RIVALS_IN_ONE_GROUP, Fault.SLOW_DISK, Promise.CONDITIONAL, new Gutted("sequencer.Window", "exceeds")),
    ACKNOWLEDGES_BEFORE_SYNC(
            Scene.POWER_CUT_AFTER_A_SALE,
            Fault.POWER_LOSS_AFTER_A_COMMIT,
            Promise.DURABLE,
            new Gutted("log.write.ActiveSegmentFile", "sync"),
            // It syncs only when a segment is full.
            new Preceded("log.write.ActiveSegmentFile", "switchTo", "cutAtEnd"),
            // None is full while the cut draws near, or that sync on one voter could save all that was acknowledged.
            new Filtered("log.write.LogWriter", "isSegmentFull", "unlessTheDiskIsSlow"),
            // Without these four the store notices the loss and stops, which is a slower thing to wait for.
            new Gutted("log.write.SyncMark", "raiseTo", 1),
            new Gutted("consensus.folder.DataFolder", "saveCheckpoint"),
            new Gutted("consensus.folder.Witness", "isIn", 1),
            new Gutted("consensus.rejoin.Rejoin", "raiseFloor")),
    REJOIN_RULES_OFF(
            Scene.LAGGARD_MEETS_AN_EMPTY_DISK,
            Fault.AMNESIA,
            Promise.DURABLE,
            new Gutted("consensus.rejoin.Standing", "trusted", 1),
            // Or the forgetful node's seal would still keep it from serving, or voting for, a log without its last
            // commit.
            new Gutted("consensus.folder.Witness", "isIn", 1),
            new Gutted("consensus.rejoin.Rejoin", "raiseFloor")),
    NEW_LEADER_FORGETS_OPEN_MESSAGES(
            Scene.OPEN_MESSAGE_AT_A_RESTART,
            Fault.LEADER_TRANSFER,
            Promise.CONSUMERS_SKIP_NOTHING,
            new Gutted("node.consumer.Dispatcher", "restore")),

    MESSAGES_WAIT_FOR_NOBODY(
            Scene.TWO_MESSAGES_ON_ONE_KEY,
            Fault.DELAY,
            Promise.CONSUMERS_KEEP_ORDER,
            new Gutted("node.consumer.OrderKeys", "join"),
            new Gutted("node.consumer.OrderKeys", "leave")),

    ANY_RECEIPT_WILL_DO(
            Scene.RECEIPT_USED_AFTER_GIVING_BACK,
            Fault.DELAY,
            Promise.STALE_RECEIPTS_ARE_DECLINED,
            new Gutted("node.consumer.Dispatcher", "isCurrent", 1)),

    APPEND_IGNORES_ITS_RECEIPT(
            Scene.RECEIPT_IN_TWO_APPENDS,
            Fault.DELAY,
            Promise.ACKNOWLEDGED_ONCE,
            new Gutted("sequencer.flat.FlatGroup", "receipt")),

    FORGETS_KEYS(
            Scene.RESEND_AFTER_A_RESTART, Fault.DELAY, Promise.ONCE, new Gutted("node.state.IndexHistory", "lookUp")),
    FILTER_MISSES_KEYS(
            Scene.KEYS_IN_THE_FILES,
            Fault.POLITE_STOP,
            Promise.KEY_LOOK_UPS_ARE_RIGHT,
            new Gutted("index.keys.KeyAdder", "add"),
            // Without these two the node notices, and rebuilds its index.
            new Gutted("index.keys.KeyFilter", "requireHeld"),
            new Gutted("index.BatchCheck", "disagreement")),
    /** Every key passes for one that was never sent before. */
    DECLINE_IS_NOT_RECORDED(
            Scene.RESEND_ONCE_THERE_IS_ROOM,
            Fault.DELAY,
            Promise.DECLINED_IS_FINAL,
            new Gutted("sequencer.flat.FlatGroup", "neverSent", 1)),
    /** It applies only once the next leader has read it from the log. */
    RULE_APPLIES_LATE(
            Scene.NEW_RULE_OVERDRAWN,
            Fault.DELAY,
            Promise.WITHIN_RULES,
            new Gutted("sequencer.Sequencer", "changeRules"),
            // Without this no other voter confirms findings that lack the rule, and the order is only refused.
            new Gutted("node.poll.CrossCheck", "areNeeded")),
    BALANCE_IGNORES_THE_WINDOW(
            Scene.LIMIT_OVERDRAWN_IN_ONE_GROUP,
            Fault.SLOW_DISK,
            Promise.WITHIN_LIMITS,
            new Gutted("sequencer.Window", "balance"),
            new Gutted("sequencer.Window", "count")),
    EXPIRY_IGNORES_THE_PAYMENT(
            Scene.HOLD_PAID_AT_ONCE,
            Fault.DELAY,
            Promise.FOLLOW_UP_IS_CONDITIONAL,
            new Gutted("log.batch.FollowUpMessage", "writeCondition")),

    HOLD_EXPIRES_EARLY(
            Scene.HOLD_FOR_AN_HOUR,
            Fault.DELAY,
            Promise.FOLLOW_UP_IS_NEVER_EARLY,
            new Gutted("log.batch.FollowUpMessage", "afterMillis", 1)),

    SUM_IGNORES_THE_WINDOW(
            Scene.CARD_OVERDRAWN_IN_ONE_GROUP,
            Fault.SLOW_DISK,
            Promise.WITHIN_RULES,
            new Gutted("sequencer.Slice", "addAmount")),
    DEADLINE_IS_IGNORED(
            Scene.SALE_AFTER_ITS_DEADLINE,
            Fault.DELAY,
            Promise.WITHIN_LIMITS,
            new Gutted("sequencer.Sequencer", "stampWith")),
    /** Each run's entry for a tag goes into its summary twice. */
    SUMMARY_IS_APPLIED_TWICE(
            Scene.COUNTS_FROM_THE_FILES,
            Fault.POLITE_STOP,
            Promise.ONE_ORDER,
            new Repeated("index.tags.SummaryBlock", "search"),
            new Gutted("index.BatchCheck", "disagreement")),
    DIRECTORY_MISSES_TAGS(
            Scene.COUNTS_FROM_THE_FILES,
            Fault.POLITE_STOP,
            Promise.ONE_ORDER,
            new Gutted("index.tags.PartitionFilter", "mayHold"),
            // Without these two a node notices as it flushes or starts, and rebuilds its index.
            new Gutted("index.tags.RunCheck", "step"),
            new Gutted("index.BatchCheck", "disagreement")),
    /** The leader's own findings are judged, so no answer is wrong. */
    WRONG_INDEX_IS_LEFT_ALONE(
            Scene.FRONT_WITH_A_WRONG_INDEX,
            Fault.FRONT_HAS_A_WRONG_INDEX,
            Promise.DAMAGE_IS_REPAIRED,
            new Gutted("node.poll.IndexDisputes", "accuse")),
    /** It forgets what this node's index has, as if no findings could be older than that. */
    WINDOW_FORGETS_TOO_SOON(
            Scene.RIVALS_THROUGH_A_LAGGARD,
            Fault.FRONT_LAGS,
            Promise.CONDITIONAL,
            new Gutted("sequencer.Window", "meets", 1)),
    /** The leader is asked, but nobody waits to reach the head that it names. */
    STALE_FRESH_READS(
            Scene.FRESH_READ_FROM_A_LAGGARD,
            Fault.FOLLOWER_LAGS,
            Promise.FRESH_IS_FRESH,
            new Gutted("node.read.FreshHead", "position")),
    FRESH_READS_ASK_NOBODY(
            Scene.FRESH_READ_FROM_A_LAGGARD,
            Fault.LEADER_ISOLATED,
            Promise.FRESH_IS_FRESH,
            new Replaced("node.read.ReadIndex", "get", "anyHeadWillDo")),
    SUBSCRIPTION_SKIPS(
            Scene.SALE_WHILE_A_SUBSCRIBER_WAITS,
            Fault.DELAY,
            Promise.SUBSCRIPTIONS_ARE_SEAMLESS,
            new Gutted("node.read.Subscriptions", "deliver")),
    /** A client's own deadline would hide this over gRPC, and the longer timeout of an append with no key would too. */
    ANSWERS_HTTP_LATE(
            Scene.GROUP_OVER_HTTP,
            Fault.DELAY,
            Promise.ANSWERED_IN_TIME,
            new Stalled("gateway.http.StoreRoutes", "group")),
    /** The followers then elect only once their links to the leader have been silent for two seconds, which is just too late. */
    ELECTS_LATE(
            Scene.LEADER_CUT_OFF,
            Fault.LEADER_ISOLATED,
            Promise.HEALTHY_MAJORITY_SERVES,
            new Gutted("consensus.core.Environment", "electionTimeoutNanos", 12_000_000_000L)),
    /** It takes a resend for a duplicate of what was lost, and so calls its key reused. */
    ENDED_EPOCH_KNOWS_A_LOST_KEY(
            Fault.STALLED_ROUND, Promise.INVALID_IS_TRUE, new Gutted("node.commit.Epoch", "hasEnded")),
    ENDED_EPOCH_DECLINES(Fault.FAILED_HAND_OVER, Promise.DECLINED_IS_TRUE, new Gutted("node.commit.Epoch", "hasEnded"));

    /** What is done to a method of the store. Types are named from {@code io.kestrel} down. */
    sealed interface Change {
        String type();

        String method();
    }

    /** It first calls another method of its object, which takes and returns nothing. */
    record Preceded(String type, String method, String by) implements Change {}

    /** It does its work twice. It must be static, and gives its second result. */
    record Repeated(String type, String method) implements Change {}

    /** Its result, a boolean, passes through a static method of {@link BugPlanter}. */
    record Filtered(String type, String method, String by) implements Change {}

    /** One call of it begins with {@link BugPlanter#stallOnce}. */
    record Stalled(String type, String method) implements Change {}

    /** Each call of it begins with {@link BugPlanter#mark}. */
    record Marked(String type, String method) implements Change {}

    /** It returns what a static method of {@link BugPlanter} does. */
    record Replaced(String type, String method, String by) implements Change {}

    /** It does nothing but return this number, or null. */
    record Gutted(String type, String method, long result) implements Change {
        Gutted(String type, String method) {
            this(type, method, 0);
        }
    }

    final @Nullable Scene forcedBy;
    final Fault broughtOutBy;
    final Promise breaks;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<Change> changes;

    Bug(Fault broughtOutBy, Promise breaks, Change... changes) {
        this(null, broughtOutBy, breaks, changes);
    }

    Bug(@Nullable Scene forcedBy, Fault broughtOutBy, Promise breaks, Change... changes) {
        this.forcedBy = forcedBy;
        this.broughtOutBy = broughtOutBy;
        this.breaks = breaks;
        this.changes = List.of(changes);
    }
}
