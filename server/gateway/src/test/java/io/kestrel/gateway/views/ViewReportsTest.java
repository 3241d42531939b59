package io.kestrel.gateway.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.gateway.views.ViewReports.Entry;
import io.kestrel.model.Position;
import io.kestrel.model.ViewReport;
import io.kestrel.model.ViewReport.State;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ViewReportsTest {
    private static final Position HEAD = Position.of(500);

    private final AtomicLong nanos = new AtomicLong();
    private Optional<Duration> ageOfNext = Optional.empty();
    private final ViewReports reports = new ViewReports(nanos::get, _ -> ageOfNext);

    @Test
    void theLagOfASilentViewGrowsUntilItIsForgotten() {
        report("seats", 1, State.LIVE);
        assertThat(reports.list(HEAD))
                .extracting(Entry::state, Entry::lagEvents, Entry::lagSeconds)
                .containsExactly(tuple("live", 7L, 1.0));

        nanos.addAndGet(Duration.ofSeconds(60).toNanos());
        assertThat(reports.list(HEAD))
                .extracting(Entry::state, Entry::lagEvents, Entry::lagSeconds)
                .containsExactly(tuple("silent", 400L, 61.0));

        nanos.addAndGet(ViewReports.FORGOTTEN_AFTER.toNanos());
        assertThat(reports.list(HEAD)).isEmpty();
    }

    @Test
    void aViewThatHadCaughtUpIsOnlyAsFarBehindAsItsNextEventIsOld() {
        reports.add(new ViewReport("seats", 1, State.LIVE, Position.of(499), 0, 0, 1, 0, ""));
        nanos.addAndGet(Duration.ofHours(1).toNanos());
        assertThat(reports.list(HEAD).getFirst().lagSeconds()).isNaN();

        ageOfNext = Optional.of(Duration.ofSeconds(2));
        assertThat(reports.list(HEAD).getFirst().lagSeconds()).isEqualTo(2.0);

        nanos.addAndGet(Duration.ofSeconds(3).toNanos());
        assertThat(reports.list(HEAD).getFirst().lagSeconds()).isEqualTo(5.0);
    }

    @Test
    void aRebuildIsListedBesideTheLiveVersionUntilItReplacesIt() {
        report("seats", 1, State.LIVE);
        report("seats", 2, State.BUILDING);
        assertThat(reports.list(HEAD)).extracting(Entry::state).containsExactly("live", "building");

        report("seats", 2, State.LIVE);
        assertThat(reports.list(HEAD))
                .extracting(view -> view.report().version())
                .containsExactly(2);
    }

    @Test
    void aFloodOfNamesPushesOutOnlyTheLongestSilent() {
        for (int i = 0; i < 1_000; i++) {
            report("flood" + i, 1, State.LIVE);
            if (i % 100 == 0) report("seats", 1, State.LIVE);
        }
        assertThat(reports.list(HEAD))
                .hasSize(ViewReports.MOST_VIEWS)
                .anyMatch(view -> view.report().name().equals("seats"));
    }

    private void report(String name, int version, State state) {
        reports.add(new ViewReport(name, version, state, Position.of(100), 7, 1_000, 2, 0, ""));
    }
}
