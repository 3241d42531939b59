package io.kestrel.cli.process;

import io.kestrel.lab.bench.Scenario;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.List;

/** The scenarios of reads by time, and of balances. */
abstract class ReadScenarios extends ClientScenarioFixture {
    @Scenario
    void readsSumsAndSubscribesByTime() {
        connect();
        for (int amount = 1; amount <= 4; amount *= 2) {
            cluster.append(Append.of(Event.of("Paid", seat).withAmount(seat, amount), Event.of("Noted", seat)));
            long stamped = cluster.log(ofSeat).getLast().timestampMillis();
            RealProcessTest.await("a later time", () -> System.currentTimeMillis() > stamped + 1);
        }
        List<StoredEvent> log = cluster.log(ofSeat);
        long second = log.get(2).timestampMillis();
        long third = log.get(4).timestampMillis();

        client.read(ofSeat)
                .with("sinceMillis", second)
                .with("untilMillis", third)
                .expect("events")
                .hasEvents(log.subList(2, 4));
        client.read(ofSeat).with("untilMillis", 0).expect("events").hasEvents(List.of());
        client.sum(ofSeat).with("sinceMillis", second).expect("sum").has("sum", 6);
        client.sum(ofSeat).with("untilMillis", third).expect("sum").has("sum", 3);
        client.subscribeSince(ofSeat, third).delivers(log.subList(4, 6));

        long soon = System.currentTimeMillis() + 1_500;
        DrivenClient.Subscribed waiting = client.subscribeSince(ofSeat, soon);
        RealProcessTest.await("an append of that time", () -> {
            cluster.append(Append.of(Event.of("Noted", seat)));
            return cluster.log(ofSeat).getLast().timestampMillis() >= soon;
        });
        waiting.delivers(cluster.log(ofSeat).stream()
                .filter(stored -> stored.timestampMillis() >= soon)
                .toList());
    }
}
