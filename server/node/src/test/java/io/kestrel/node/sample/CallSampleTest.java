package io.kestrel.node.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.TopReport;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallSampleTest {
    private final CallSample sample = new CallSample(new SplittableRandom(1));

    @Test
    void aQuietNodesFiguresAreExact() {
        FlatGroup sale = append(Event.of("SeatSold", "show:7", "seat:1"), Event.of("SeatSold", "show:7"));
        for (int i = 0; i < 3; i++) sample.addAppend("shop", sale, sample.draw());
        sample.addRead("mail", List.of("show:7", "fan:ada", "show:7"), sample.draw());

        assertThat(report().tokens())
                .containsExactly(
                        new TopReport.Token("shop", 3, 3L * sale.length(), 0), new TopReport.Token("mail", 0, 0, 1));
        assertThat(report().tags())
                .containsExactly(
                        new TopReport.Tag("show:7", 6, 1),
                        new TopReport.Tag("seat:1", 3, 0),
                        new TopReport.Tag("fan:ada", 0, 1));
    }

    @Test
    void aBusyNodeLooksAtFewCallsAndShowsNoTagThatWasDrawnByChance() {
        int drawn = 0;
        for (int i = 0; i < 500_000; i++) {
            int weight = sample.draw();
            if (weight == 0) continue;
            drawn++;
            String show = i % 4 == 0 ? "show:hot" : i % 20 == 1 ? "show:warm" : "show:" + i;
            Event seat = Event.of("SeatSold", show, "fan:" + i);
            sample.addAppend(i % 10 == 0 ? "kiosk" : "shop", append(seat, seat, seat, seat, seat, seat), weight);
        }

        assertThat(drawn).isLessThan(20_000);
        assertThat(report().tokens()).map(TopReport.Token::name).containsExactly("shop", "kiosk");
        assertThat(report().tokens().getFirst().appendsPerSecond()).isCloseTo(450_000, withinPercentage(5));
        List<TopReport.Tag> tags = report().tags();
        assertThat(tags)
                .filteredOn(tag -> tag.eventsPerSecond() > 6)
                .map(TopReport.Tag::tag)
                .containsExactly("show:hot", "show:warm");
        assertThat(tags.get(0).eventsPerSecond()).isCloseTo(750_000, withinPercentage(10));
        assertThat(tags.get(1).eventsPerSecond()).isCloseTo(150_000, withinPercentage(20));
    }

    @Test
    void theEventsOfLargeAppendsAreSampledToo() {
        for (int batch = 0; batch < 100; batch++) {
            int first = batch * 1000;
            Event[] events = IntStream.range(first, first + 1000)
                    .mapToObj(i -> Event.of("Imported", "half:" + i % 2, "row:" + i))
                    .toArray(Event[]::new);
            sample.addAppend("import", append(events), sample.draw());
        }
        assertThat(report().tags())
                .hasSize(2)
                .allSatisfy(tag -> assertThat(tag.eventsPerSecond()).isCloseTo(50_000, withinPercentage(10)));
    }

    private TopReport report() {
        return sample.report("n1", Duration.ofSeconds(1));
    }

    private static FlatGroup append(Event... events) {
        return FlatGroup.of(Group.of(Append.of(events)));
    }
}
