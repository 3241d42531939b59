package io.kestrel.lab.bench.interfaces;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.audit.LogAudit;
import io.kestrel.lab.bench.audit.LogCopy;
import io.kestrel.lab.bench.audit.TicketRules;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A wrong answer must fail the audit, and a missing one must never look fast. */
class TrialTest {
    private final Inputs inputs = new Inputs(Size.SMALL, 1, 0.0001);
    private final Ledger ledger = new Ledger(Position.of(0));
    private final Store store = new Store();
    private final Cell cell = new Cell("append small Java", "append small");

    @Test
    void trueAnswersPass() {
        assertThat(trial(new Appending(inputs, ledger)).saturate(Duration.ZERO)).isPositive();
        assertThat(trial(new Following(inputs, ledger)).saturate(Duration.ZERO)).isPositive();

        assertThat(audit()).isEmpty();
    }

    @Test
    void anAppendThatIsStoredChangedFailsTheAudit() {
        store.onStoring = event -> event.withData("changed");

        trial(new Appending(inputs, ledger)).saturate(Duration.ZERO);

        assertThat(audit()).anyMatch(violation -> violation.contains("another event"));
    }

    @Test
    void aChangedDeliveryFailsTheAudit() {
        store.onDelivering = event -> event.withData("changed");

        trial(new Following(inputs, ledger)).saturate(Duration.ZERO);

        assertThat(audit()).anyMatch(violation -> violation.contains("a live subscription gave"));
    }

    @Test
    void aReadThatLacksAnEventFailsTheAudit() {
        List<Event> events = List.of(Event.of("Noted", "history:0"), Event.of("Noted", "history:0"));
        var read = new Fetching.Fetch(new Inputs.History("history:0", 2, Digest.of(events, 2), ""), false);
        Appending.acknowledge(ledger, events.subList(0, 1), store.append(events.subList(0, 1)));

        new Fetching(inputs, ledger, false).check(List.of(read), List.of(new Answer(1, read.make(store), null)));

        assertThat(audit()).singleElement().asString().contains("a read of history:0");
    }

    @Test
    void anInterfaceThatNeverAnswersIsNullWithItsReasonAndIsNotTheWorstGap() {
        store.onStoring = _ -> {
            throw new IllegalStateException("the line is down");
        };
        cell.perSecond = trial(new Appending(inputs, ledger)).saturate(Duration.ofHours(1));

        var report = new Report("interfaces", 1).audited(audit());
        Comparison.report(List.of(cell, measured("Python", 100), measured("HTTP", 400)), report);

        JsonNode json = report.toJson();
        assertThat(List.of("perSecond", "timesSlower", "p50Ms", "p99Ms"))
                .allMatch(figure ->
                        json.get("interfaces").get(cell.name).get(figure).isNull());
        assertThat(json.get("notes").toString()).contains(cell.name, "the line is down");
        assertThat(json.get("unanswered").asInt()).isEqualTo(Size.SMALL.callers);
        assertThat(json.get("worstGap").asText()).isEqualTo("Python");
        assertThat(json.get("worstGapTimesSlower").asDouble()).isEqualTo(4);
    }

    private Cell measured(String name, double perSecond) {
        var other = new Cell(name, cell.group);
        other.perSecond = perSecond;
        return other;
    }

    private Trial<?> trial(Operation<?> operation) {
        return new Trial<>(operation, new LocalDriver(store), inputs, cell);
    }

    private List<String> audit() {
        return new LogAudit(ledger, List.of(store), new TicketRules(Rules.STANDARD)).run(Duration.ZERO);
    }

    private static final class Store implements Caller, LogCopy {
        private final List<StoredEvent> log = new CopyOnWriteArrayList<>();
        private final BlockingQueue<StoredEvent> undelivered = new LinkedBlockingQueue<>();
        UnaryOperator<Event> onStoring = event -> event;
        UnaryOperator<Event> onDelivering = event -> event;

        @Override
        public synchronized long append(List<Event> events) {
            for (Event event : events) {
                Position position = Position.of(log.size() + 1);
                log.add(new StoredEvent(position, 0, onStoring.apply(event)));
                undelivered.add(new StoredEvent(position, 0, onDelivering.apply(event)));
            }
            return log.size();
        }

        @Override
        public long decide(Deciding.Count call) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<StoredEvent> read(String tag) {
            return log.stream()
                    .filter(stored -> stored.event().tags().contains(tag))
                    .toList();
        }

        @Override
        public void subscribe(String tag, long after, Duration limit, Predicate<StoredEvent> wantsMore) {
            try {
                while (true) {
                    StoredEvent next = undelivered.take();
                    if (next.event().tags().contains(tag) && !wantsMore.test(next)) return;
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        @Override
        public String name() {
            return "the store";
        }

        @Override
        public long head() {
            return log.size();
        }

        @Override
        public void read(long after, long through, Consumer<StoredEvent> reader) {
            log.subList((int) after, (int) through).forEach(reader);
        }

        @Override
        public void close() {}
    }
}
