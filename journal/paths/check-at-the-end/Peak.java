package io.kestrel.lab.bench.audit;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Audit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * The on-sale and its audit, on a cluster that peak.py breaks. Arguments: folder addresses seed scale seconds warmUp.
 * It reads the lines "phase NAME", "crowd", "stop" and "audit", and its own results begin with "=".
 */
public final class Peak {
    private static final Scanner INPUT = new Scanner(System.in);

    public static void main(String[] a) {
        Path dir = Path.of(a[0]);
        List<String> addresses = List.of(a[1].split(","));
        Duration length = Duration.ofSeconds(Long.parseLong(a[4]));
        var options = new BenchOptions(Long.parseLong(a[2]), Double.parseDouble(a[3]), Optional.of(length),
                Optional.of(Duration.ofSeconds(Long.parseLong(a[5]))), OptionalDouble.empty(), OptionalInt.empty(), 3,
                dir, addresses, List.of(), List.of(), Optional.empty(), false, Credentials.none());
        TestBed bed = TestBed.open(new Run("peak", options, Machines.alone(), dir, System.out::println), "peak");
        OnSalePlan plan = options.plan().lasting(length);
        System.out.println("= " + plan);
        OnSale sale = OnSale.start(bed, plan);
        System.out.println("= started");
        sale.warmUp();
        System.out.println("= warm");
        Map<String, Phase> phases = new LinkedHashMap<>();
        String[] line = {INPUT.nextLine()};
        while (!line[0].equals("stop")) {
            phases.put(phases.size() + line[0].substring("phase".length()), sale.measure(() -> {
                while ((line[0] = INPUT.nextLine()).equals("crowd")) sale.openHotShow(Duration.ofSeconds(1));
            }));
        }
        sale.stop();
        phases.forEach((name, phase) -> System.out.printf(
                "= %s: %.1f s, %d committed, %.0f a second, longest gap %.0f ms, p50 %.0f ms, p99 %.0f ms, %d unanswered%n",
                name, phase.seconds(), phase.committed(), phase.committedPerSecond(), phase.longestGapMs(),
                phase.bystanders().percentileMs(50), phase.bystanders().p99Ms(), phase.unanswered()));
        System.out.println("= in all %d committed, %d unanswered: %s"
                .formatted(sale.meter().committed(), sale.meter().unanswered(), sale.meter().failures()));
        System.out.println("= stopped");
        INPUT.nextLine();
        List<String> violations = audit(bed, addresses, plan);
        System.out.println("= violations " + violations);
        System.exit(violations.isEmpty() ? 0 : 1);
    }

    private static List<String> audit(TestBed bed, List<String> addresses, OnSalePlan plan) {
        Ledger ledger = bed.ledger();
        long[] others = {0};
        // The recording load's events are judged by its own checker. Here they must only be the same on every node.
        try (KestrelClient client = bed.newClient(Duration.ofSeconds(60));
                Scan scan = client.scan(Selection.events(Query.tagged("k.all")), Consistency.FRESH)) {
            scan.forEach(stored -> {
                ledger.enter(stored.position().value(), Fingerprints.of(stored.event()));
                others[0]++;
            });
        }
        ClientRuntime runtime = ClientRuntime.start(16);
        List<LogCopy> copies = addresses.stream().<LogCopy>map(at -> new ReadAhead(new NodeCopy(runtime, at))).toList();
        var rules = new RulesApart(new Audit(plan.rules()));
        var audit = new LogAudit(ledger, copies, rules);
        bed.timeline().endPlots();
        bed.timeline().rate(io.kestrel.lab.bench.measure.Timeline.Chart.RATE, "events audited", audit::eventsRead);
        List<String> violations = audit.run(Duration.ofSeconds(120));
        var report = rules.audit.report();
        System.out.println("= head %d, %d events read, %d of the other load, %d refusals, %d appends in doubt, %d subscribers"
                .formatted(report.events(), audit.eventsRead(), others[0], ledger.claims().size(),
                        ledger.appendsInDoubt().size(), ledger.subscriberDigests().size()));
        System.out.println("= " + report);
        return violations;
    }

    /** The audit's one pass in order would wait for each page in turn. This fetches that pass's pieces side by side. */
    private record ReadAhead(NodeCopy node) implements LogCopy {
        private static final long SLICE_OF_THE_AUDIT = 500_000;
        private static final long PIECE = 50_000;
        private static final int AHEAD = 6;

        @Override
        public String name() {
            return node.name();
        }

        @Override
        public long head() {
            return node.head();
        }

        @Override
        public void read(long after, long through, Consumer<StoredEvent> reader) {
            if (through - after <= SLICE_OF_THE_AUDIT) {
                node.read(after, through, reader);
                return;
            }
            try (ExecutorService threads = Executors.newFixedThreadPool(AHEAD)) {
                Queue<CompletableFuture<List<StoredEvent>>> coming = new ArrayDeque<>();
                for (long next = after; next < through; next += PIECE) {
                    long from = next;
                    coming.add(CompletableFuture.supplyAsync(() -> piece(from, Math.min(through, from + PIECE)), threads));
                    if (coming.size() > AHEAD) coming.remove().join().forEach(reader);
                }
                coming.forEach(piece -> piece.join().forEach(reader));
            }
        }

        private List<StoredEvent> piece(long after, long through) {
            List<StoredEvent> events = new ArrayList<>();
            node.read(after, through, stored -> {
                // A string keeps its hash, so the threads that go in order need not work it out.
                stored.event().tags().forEach(String::hashCode);
                events.add(stored);
            });
            return events;
        }
    }

    /** Folds the rules on a thread of its own, in order. */
    private static final class RulesApart implements RuleCheck {
        private final Audit audit;
        private final ExecutorService thread = Executors.newSingleThreadExecutor();
        private final Queue<CompletableFuture<Void>> underWay = new ArrayDeque<>();
        private List<StoredEvent> batch = new ArrayList<>();

        RulesApart(Audit audit) {
            this.audit = audit;
        }

        @Override
        public void accept(StoredEvent event) {
            batch.add(event);
            if (batch.size() == 10_000) handOver();
        }

        @Override
        public List<String> violations() {
            handOver();
            underWay.forEach(CompletableFuture::join);
            return audit.report().violations();
        }

        private void handOver() {
            List<StoredEvent> full = batch;
            batch = new ArrayList<>();
            underWay.add(CompletableFuture.runAsync(() -> full.forEach(audit), thread));
            if (underWay.size() > 20) underWay.remove().join();
        }
    }
}
