package io.kestrel.lab.check;

/** Everything a run is judged by. The number is that of the promise in docs/guarantees.md; 0 is the model itself. */
public enum Promise {
    GAPLESS(0, "positions run 1, 2, 3, … with no gaps"),
    TIMESTAMPS_NEVER_DECREASE(0, "timestamps never decrease along the log"),
    ATOMIC(0, "an append's events land together, at consecutive positions, or not at all"),
    GROUPS_IN_ORDER(0, "a group's members commit in order with nothing between them, and none after one has failed"),
    NOTHING_INVENTED(0, "every event in the log is one that a client sent, unchanged"),
    INVALID_IS_TRUE(0, "Invalid is answered only to a request that is invalid"),
    CONSUMERS_SKIP_NOTHING(0, "a consumer delivers each append's matches, whole, until they are acknowledged"),
    CONSUMERS_KEEP_ORDER(0, "a message goes out only once the earlier ones on its order keys are acknowledged"),
    STALE_RECEIPTS_ARE_DECLINED(0, "only a message's last delivery can acknowledge it"),
    ACKNOWLEDGED_ONCE(0, "a message is acknowledged at most once, so an append with its receipt is applied once"),
    FOLLOW_UP_IS_NEVER_EARLY(
            0, "a follow-up commits no sooner than its delay after its append, and right clocks stamp it so"),
    FOLLOW_UP_IS_CONDITIONAL(0, "a follow-up commits only if nothing after its append matches its `unless`"),
    FOLLOW_UPS_END(0, "every follow-up that falls due commits, unless an event calls it off"),
    DURABLE(1, "a Committed append keeps its positions"),
    CONDITIONAL(2, "an append commits only if its condition holds at its position"),
    WITHIN_LIMITS(2, "an append commits only if neither a limit nor its deadline declines it at its position"),
    WITHIN_RULES(2, "an append commits only if no rule in force declines it at its position, whatever its protocol"),
    CONFLICT_IS_TRUE(3, "Conflict is answered only over committed events that match, or a group's earlier member"),
    CONFLICT_IS_FINAL(3, "no copy of a request that conflicted ever commits"),
    MISSED_EVENTS_ARE_RIGHT(3, "the events that a Conflict carries are exactly those the decision missed"),
    DECLINED_IS_TRUE(
            3, "Declined names a limit, or a rule in force, that committed events made it break during the call"),
    ONCE(4, "a key is applied at most once, and is looked up before the condition"),
    DECLINED_IS_FINAL(
            4, "a key that was Declined or abandoned never commits, and is Declined again with the first reason"),
    ABANDON_IS_RIGHT(4, "abandon closes a key, or tells the positions that it committed"),
    KEY_LOOK_UPS_ARE_RIGHT(4, "a key look-up tells what the log holds as of its head"),
    ONE_ORDER(5, "every read shows the one log as of its head"),
    SUBSCRIPTIONS_ARE_SEAMLESS(5, "a subscription delivers every match once and in order, resumed on any node"),
    REAL_TIME_ORDER(5, "an append lands after all that were acknowledged before it was sent"),
    HEADS_NEVER_SPLIT(6, "a head never splits an append or a group"),
    TRUNCATION_IS_DECLARED(6, "a read says so if, and only if, it was cut short"),
    FRESH_IS_FRESH(6, "a fresh read includes every append and closed key acknowledged before it began"),
    RULE_LISTS_ARE_FRESH(6, "a list of the rules includes every change acknowledged before it was asked for"),
    AT_LEAST_REACHES(6, "an atLeast read reaches its position or fails"),
    REFUSED_WAS_NOT_APPLIED(7, "an append that was only ever Refused is not in the log"),
    NO_COMMIT_WITHOUT_MAJORITY(7, "nothing commits while no majority is reachable"),
    ANSWERED_IN_TIME(7, "a running node answers every append within its deadline"),
    RETURNING_NODE_CATCHES_UP(8, "a returning node is either not ready or has caught up"),
    FOUNDED_ONCE(8, "the history id changes only by a vouch, and a founded cluster cannot be founded again"),
    OLD_HISTORY_IS_FENCED(8, "an accepted loss begins a new history, and the old one's nodes stop serving"),
    HEALS_BY_ITSELF(
            9, "once the faults end, every node becomes ready, takes appends and answers reads with no operator"),
    READS_ARE_ANSWERED(9, "a cluster that has healed answers most reads, on each node, by each route and of each kind"),
    DAMAGE_IS_REPAIRED(9, "damage is found, reported and repaired even if nobody reads it"),
    LOGS_ARE_IDENTICAL(9, "in the end every node serves the same log"),
    MAJORITY_CARRIES_ON(10, "commits resume while a minority is still dead, frozen, cut off or has sick disks"),
    FAILED_SYNC_STOPS_THE_NODE(10, "a node whose disk fails a sync stops"),
    NO_CRASHES(10, "a node stops only when it is killed or its disk fails it"),
    WIPED_MAJORITY_STOPS(10, "with more than a minority of disks empty, the cluster stops and says so"),
    EVERY_CALL_SETTLES(11, "after healing, every append and every buyer in a storm has a final answer"),
    SUBSCRIBERS_KEEP_UP(11, "every subscriber reaches the end of the log, though another never reads"),
    HEALTHY_MAJORITY_SERVES(12, "beside a healthy majority, commits pause for two seconds at most"),
    SLOW_VOTER_IS_LEFT(15, "a voter that is much slower than the others loses the lead, and is named while it is so"),
    ARCHIVE_CATCHES_UP(0, "once the bucket works, the archive reaches the end of the log with no operator"),
    ARCHIVE_IS_THE_LOG(0, "the archive reads back as the committed log, and never held anything else"),
    ARCHIVED_INDEX_RESTORES(0, "a restore takes an index from the archive, unless the run damaged every checkpoint"),
    /** Not a promise of the store, but of the run: without it a pass would mean nothing. */
    THE_RUN_HAD_TEETH(
            -1,
            "the load was offered, the faults hit, and the run saw commits, conflicts, declines, duplicates, reads and deliveries");

    private final int number;
    private final String wording;

    Promise(int number, String wording) {
        this.number = number;
        this.wording = wording;
    }

    /** Such as "promise 4", for reports. */
    public String source() {
        return number > 0 ? "promise " + number : number == 0 ? "the model" : "the run";
    }

    public String wording() {
        return wording;
    }
}
