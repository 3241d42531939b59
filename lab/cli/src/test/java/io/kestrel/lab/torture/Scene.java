package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.AppendScenes;
import io.kestrel.lab.torture.load.ConsumerScenes;
import io.kestrel.lab.torture.load.ReadScenes;
import java.util.function.Consumer;

/**
 * A script of calls and faults that forces a planted bug to show. No scene judges: it records, and the fault run's checker
 * judges. One voter plays wherever one is enough, since no election can then come between two steps.
 */
public enum Scene {
    RIVALS_IN_ONE_GROUP(1, stage -> new AppendScenes(stage).rivalsInOneGroup()),
    LIMIT_OVERDRAWN_IN_ONE_GROUP(1, stage -> new AppendScenes(stage).limitOverdrawnInOneGroup()),
    CARD_OVERDRAWN_IN_ONE_GROUP(1, stage -> new AppendScenes(stage).cardOverdrawnInOneGroup()),
    NEW_RULE_OVERDRAWN(1, stage -> new AppendScenes(stage).newRuleOverdrawn()),
    RESEND_AFTER_A_RESTART(1, stage -> new AppendScenes(stage).resendAfterARestart()),
    RESEND_ONCE_THERE_IS_ROOM(1, stage -> new AppendScenes(stage).resendOnceThereIsRoom()),
    SALE_AFTER_ITS_DEADLINE(1, stage -> new AppendScenes(stage).saleAfterItsDeadline()),
    HOLD_PAID_AT_ONCE(1, stage -> new AppendScenes(stage).holdPaidAtOnce()),
    HOLD_FOR_AN_HOUR(1, stage -> new AppendScenes(stage).holdForAnHour()),
    GROUP_OVER_HTTP(1, stage -> new AppendScenes(stage).groupOverHttp()),
    KEYS_IN_THE_FILES(1, stage -> new ReadScenes(stage).keysInTheFiles()),
    COUNTS_FROM_THE_FILES(1, stage -> new ReadScenes(stage).countsFromTheFiles()),
    SALE_WHILE_A_SUBSCRIBER_WAITS(1, stage -> new ReadScenes(stage).saleWhileASubscriberWaits()),
    OPEN_MESSAGE_AT_A_RESTART(1, stage -> new ConsumerScenes(stage).openMessageAtARestart()),
    TWO_MESSAGES_ON_ONE_KEY(1, stage -> new ConsumerScenes(stage).twoMessagesOnOneKey()),
    RECEIPT_USED_AFTER_GIVING_BACK(1, stage -> new ConsumerScenes(stage).receiptUsedAfterGivingBack()),
    RECEIPT_IN_TWO_APPENDS(1, stage -> new ConsumerScenes(stage).receiptInTwoAppends()),
    POWER_CUT_AFTER_A_SALE(1, stage -> new FaultScenes(stage).powerCutAfterASale()),
    FRESH_READ_FROM_A_LAGGARD(3, stage -> new FaultScenes(stage).freshReadFromALaggard()),
    RIVALS_THROUGH_A_LAGGARD(3, stage -> new FaultScenes(stage).rivalsThroughALaggard()),
    FRONT_WITH_A_WRONG_INDEX(3, stage -> new FaultScenes(stage).frontWithAWrongIndex()),
    LEADER_CUT_OFF(3, stage -> new FaultScenes(stage).leaderCutOff()),
    LAGGARD_MEETS_AN_EMPTY_DISK(3, stage -> new FaultScenes(stage).laggardMeetsAnEmptyDisk());

    public final int voters;

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<Stage> script;

    Scene(int voters, Consumer<Stage> script) {
        this.voters = voters;
        this.script = script;
    }
}
