package io.kestrel.lab.bench.audit;

import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Reads the log from every node once the load has stopped, and checks that each acknowledged append is at its position
 * with its content, that nothing else is there, that the rules hold at every prefix, that every refusal was true, and
 * that subscribers saw exactly the log.
 *
 * <p>Every copy is compared with the ledger, in slices that run in parallel. That makes the copies equal, so the checks
 * that need the whole log in order read only the first.
 */
public final class LogAudit {
    private static final long SLICE_EVENTS = 500_000;

    private final Ledger ledger;
    private final List<? extends LogCopy> copies;
    private final RuleCheck rules;
    private final Violations violations;
    /** The events that nobody was told about, as the first copy to be read has them. */
    private final NavigableMap<Long, Event> unacknowledged = new ConcurrentSkipListMap<>();

    private final LongAdder eventsRead = new LongAdder();

    public LogAudit(Ledger ledger, List<? extends LogCopy> copies, RuleCheck rules) {
        this.ledger = ledger;
        this.copies = copies;
        this.rules = rules;
        violations = ledger.violations();
    }

    /** For showing progress. */
    public long eventsRead() {
        return eventsRead.sum();
    }

    /**
     * Returns the violations; none means that the audit passed.
     *
     * @param timeout how long subscribers get, after the log has been read, to reach its end
     */
    public List<String> run(Duration timeout) {
        long start = ledger.start().value();
        long head = agreedHead();
        Map<String, SubscriberDigest.Digest> byTag = new HashMap<>();
        var whole = new SubscriberDigest.Digest();
        int threads = Math.max(5, Runtime.getRuntime().availableProcessors() / 3);
        try (ExecutorService readers = Executors.newFixedThreadPool(threads)) {
            readers.execute(() -> readInOrder(start, head, whole, byTag));
            for (long after = start; after < head; after += SLICE_EVENTS) {
                long from = after;
                long through = Math.min(head, after + SLICE_EVENTS);
                for (LogCopy copy : copies) {
                    readers.execute(() -> read(copy, from, through, event -> compareWithLedger(copy, event)));
                }
            }
        }
        rules.violations().forEach(violations::add);
        checkUnansweredAppends();
        ledger.awaitSubscribers(head, timeout);
        for (SubscriberDigest subscriberDigest : ledger.subscriberDigests()) {
            subscriberDigest.compare(byTag.getOrDefault(subscriberDigest.tag(), whole), head, violations);
        }
        return violations.list();
    }

    private long agreedHead() {
        long head = copies.getFirst().head();
        for (LogCopy copy : copies) {
            long own = copy.head();
            if (own != head)
                violations.add("%s ends at %s, but %s at %s"
                        .formatted(copy.name(), own, copies.getFirst().name(), head));
        }
        if (head < ledger.highestAcknowledged()) {
            violations.add(
                    "position " + ledger.highestAcknowledged() + " was acknowledged, but the log ends at " + head);
        }
        return head;
    }

    private void readInOrder(
            long start, long head, SubscriberDigest.Digest whole, Map<String, SubscriberDigest.Digest> byTag) {
        for (SubscriberDigest subscriberDigest : ledger.subscriberDigests()) {
            if (subscriberDigest.tag() != null) byTag.put(subscriberDigest.tag(), new SubscriberDigest.Digest());
        }
        var balances = new BalanceCheck(ledger);
        read(copies.getFirst(), start, head, stored -> {
            rules.accept(stored);
            balances.accept(stored);
            long placed = Fingerprints.placed(stored);
            whole.add(placed);
            for (String tag : stored.event().tags()) {
                SubscriberDigest.Digest digest = byTag.get(tag);
                if (digest != null) digest.add(placed);
            }
        });
        balances.finish(head);
    }

    /** Also checks that the positions have no gaps. */
    private void read(LogCopy copy, long after, long through, Consumer<StoredEvent> reader) {
        long[] last = {after};
        try {
            copy.read(after, through, stored -> {
                long position = stored.position().value();
                if (position != last[0] + 1)
                    violations.add(copy.name() + " has position " + position + " after " + last[0]);
                last[0] = position;
                reader.accept(stored);
                eventsRead.increment();
            });
            if (last[0] != through)
                violations.add(copy.name() + " gave events through " + last[0] + ", not " + through);
        } catch (RuntimeException | Error e) {
            violations.add(copy.name() + " could not be audited after position " + last[0] + ": " + e);
        }
    }

    private void compareWithLedger(LogCopy copy, StoredEvent stored) {
        long position = stored.position().value();
        int acknowledged = ledger.fingerprintAt(position);
        if (acknowledged != Ledger.NOTHING) {
            if (acknowledged == Fingerprints.of(stored.event())) return;
            violations.add(copy.name() + " has another event at " + position + " than was acknowledged");
        } else if (ledger.doubtAbout(stored.event()) == null) {
            violations.add(copy.name() + " has an event at " + position + " that no append accounts for");
        } else {
            Event elsewhere = unacknowledged.putIfAbsent(position, stored.event());
            if (elsewhere != null && !elsewhere.sameAs(stored.event()))
                violations.add("the nodes differ at " + position);
        }
    }

    /** An append with no answer may have committed, but only once and only whole. */
    private void checkUnansweredAppends() {
        Set<Event> found = new HashSet<>();
        unacknowledged.forEach((position, event) -> {
            if (!found.add(event)) violations.add("the event at " + position + " is in the log twice");
            Ledger.Doubt doubt = Objects.requireNonNull(ledger.doubtAbout(event));
            for (int i = 0; i < doubt.append().size(); i++) {
                Event sibling = unacknowledged.get(position - doubt.index() + i);
                if (!doubt.append().get(i).equals(sibling)) {
                    violations.add("the event at " + position + " is there without the rest of its append");
                    return;
                }
            }
        });
    }
}
