package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** An empty node's search for the cluster's history. For the ticker's thread, once a tick. */
final class HistorySearch {
    private static final long SECOND_OPINION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final VoterContext context;
    private final CoreDriver driver;
    private long noHistoryHeardNanos;

    HistorySearch(VoterContext context, CoreDriver driver) {
        this.context = context;
        this.driver = driver;
    }

    void tick(Bootstrap bootstrap, BackgroundTask files) {
        PeerStatus chosen = Bootstrap.chooseHistory(
                Stream.concat(driver.peers().values().stream(), Stream.ofNullable(driver.lastCaller()))
                        .toList());
        long now = context.clock().nanos();
        if (chosen == null) {
            noHistoryHeardNanos = now;
            return;
        }
        if (bootstrap.isRestored() && !bootstrap.isPledgedTo(chosen)) return;
        // The first to answer could be on a foreign disk, so the others get a moment to disagree.
        if (bootstrap.isPledgedTo(chosen) || now - noHistoryHeardNanos > SECOND_OPINION_NANOS) {
            files.start(() -> bootstrap.takeUp(Objects.requireNonNull(chosen.history()), chosen.founders()));
        }
    }
}
