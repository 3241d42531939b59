package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** An empty node's search for the cluster's history. For the ticker's thread, once a tick. */
final class HistorySearch {
    private static final long BETWEEN_INQUIRIES_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final VoterContext context;
    private final CoreDriver driver;
    private long noHistoryHeardNanos;
    private long nextInquiryNanos;

    HistorySearch(VoterContext context, CoreDriver driver) {
        this.context = context;
        this.driver = driver;
    }

    void tick(Bootstrap bootstrap, BackgroundTask files) {
        PeerStatus caller = driver.lastCaller();
        PeerStatus chosen = Bootstrap.chooseHistory(
                context.id(),
                Stream.concat(Stream.ofNullable(caller), driver.peers().values().stream())
                        .toList());
        long now = context.clock().nanos();
        if (chosen == null) {
            noHistoryHeardNanos = now;
            return;
        }
        if (bootstrap.isRestored() && !bootstrap.isPledgedTo(chosen)) {
            if (now < nextInquiryNanos) return;
            nextInquiryNanos = now + BETWEEN_INQUIRIES_NANOS;
            files.start(() -> bootstrap.rejoinIfItFounded(
                    Objects.requireNonNull(chosen.history()),
                    chosen.founders(),
                    driver.peers().keySet()));
            return;
        }
        if (now - noHistoryHeardNanos
                >= bootstrap.patienceWith(chosen, chosen.equals(caller)).toNanos()) {
            files.start(() -> bootstrap.join(
                    Objects.requireNonNull(chosen.history()),
                    chosen.founders(),
                    driver.peers().keySet()));
        }
    }
}
