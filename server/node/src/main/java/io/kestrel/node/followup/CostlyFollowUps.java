package io.kestrel.node.followup;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.HeapLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The follow-ups of one epoch that are large or take long. Each is a {@link CostlyFollowUp}, and is postponed until that is ready, so
 * that it holds up no other. Those that find no room wait in the log. Thread-safe.
 */
final class CostlyFollowUps {
    private static final int MOST_HELD = 256;

    /** No more are taken on while they hold this part of the account, so that those at work have room to grow. */
    private static final int PART_OF_ACCOUNT = 8;

    private static final long LOOK_AGAIN_MILLIS = 100;

    /** Another voter may lead by then. */
    private static final long TOO_LARGE_MILLIS = 2000;

    /** Those that find no room come back this far apart, so that any number of them cost the log little. */
    private static final long SPACING_MILLIS = 2;

    private final FollowUpTools tools;
    private final FollowUpStep step;

    // Apart, so that large ones cannot keep the others waiting.
    private final MemoryAccount.Group large;
    private final MemoryAccount.Group modest;

    private final Map<Long, CostlyFollowUp> byPosition = new HashMap<>();
    private @Nullable DueRange largestRefused;
    private long lastSpacedMillis;

    CostlyFollowUps(FollowUpTools tools, FollowUpStep step) {
        this.tools = tools;
        this.step = step;
        this.large = tools.memory().newGroup(true);
        this.modest = tools.memory().newGroup(true);
    }

    synchronized boolean holds(long position) {
        return byPosition.containsKey(position);
    }

    /** @param read gives the follow-up, on a thread that may wait for the disk */
    synchronized FollowUpMove moveOf(DueRange ofOne, Supplier<DueFollowUp> read, long logMillis) {
        long position = ofOne.last();
        long millis = LOOK_AGAIN_MILLIS;
        if (byPosition.get(position) instanceof CostlyFollowUp held) {
            switch (held.stage()) {
                case AT_WORK -> {}
                case READY -> {
                    return held.offer(() -> drop(position));
                }
                case UNFINISHED -> held.work();
                case FAILED -> drop(position);
            }
        } else if (!HeapLimits.hasRoomForFollowUp(ofOne.bytes())) {
            if (largestRefused == null || largestRefused.bytes() < ofOne.bytes()) largestRefused = ofOne;
            millis = TOO_LARGE_MILLIS;
        } else if (!tryToBegin(ofOne, read)) {
            lastSpacedMillis = Math.max(lastSpacedMillis + SPACING_MILLIS, logMillis + LOOK_AGAIN_MILLIS);
            millis = lastSpacedMillis - logMillis;
        }
        return new FollowUpMove.Postpone(ofOne, millis);
    }

    private boolean tryToBegin(DueRange ofOne, Supplier<DueFollowUp> read) {
        MemoryAccount.Group group = ofOne.isOneLargeFollowUp() ? large : modest;
        long accountBytes = tools.memory().totalBytes();
        if (byPosition.size() >= MOST_HELD || group.heldBytes() >= accountBytes / PART_OF_ACCOUNT) return false;
        // One that a larger leader accepted may need more than any request gets. It then takes the overdraft.
        Charge charge = group.newShare().tryCharge(Math.min(accountBytes, CostlyFollowUp.bytesToCharge(ofOne.bytes())));
        if (charge == null) return false;
        var begun = new CostlyFollowUp(tools, step, read, charge);
        byPosition.put(ofOne.last(), begun);
        begun.work();
        return true;
    }

    private synchronized void drop(long position) {
        if (byPosition.remove(position) instanceof CostlyFollowUp held) held.release();
    }

    synchronized boolean hasOneTooLarge() {
        return largestRefused != null;
    }

    synchronized List<String> warnings() {
        if (largestRefused == null) return List.of();
        return List.of(("The follow-up of position %d is due, and too large for this leader's heap: it needs %d MiB."
                        + " The voters take turns to try it. If this lasts, raise the -Xmx of one.")
                .formatted(largestRefused.last(), HeapLimits.heapMibForFollowUp(largestRefused.bytes())));
    }

    synchronized void abandon() {
        List.copyOf(byPosition.keySet()).forEach(this::drop);
    }
}
