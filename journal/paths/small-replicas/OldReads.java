import io.kestrel.cli.local.*;
import io.kestrel.client.*;
import io.kestrel.model.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.*;

/** Times a replica's start and its reads of old events. Arguments: an empty folder, the number of events, a base port. */
public class OldReads {
    static final Duration LIMIT = Duration.ofSeconds(60);
    static final Random DICE = new Random(1);

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        int events = Integer.parseInt(args[1]);
        String archive = Files.createDirectories(dir.resolve("archive")).toString();
        List<String> common = List.of("--segment-mib", events < 1_000_000 ? "1" : "16");
        List<String> heap = List.of("-Xmx1g", "--enable-native-access=ALL-UNNAMED");
        var options = ClusterOptions.in(dir.resolve("cluster")).replicas(1).basePort(Integer.parseInt(args[2]))
                .customise(spec -> spec.withJvmFlags(heap).withArguments(common).plusArguments("--archive", archive));
        try (var cluster = LocalCluster.start(options); var runtime = ClientRuntime.start(1)) {
            LocalNode replica = cluster.replicas().getFirst();
            replica.kill();
            fill(cluster, events);
            Thread.sleep(12_000);
            List<String> small = List.of("--keep-local", events < 1_000_000 ? "1MiB" : "20MiB");
            for (String kind : List.of("whole", "peers", "archive")) {
                List<String> words = new ArrayList<>(common);
                if (!kind.equals("whole")) words.addAll(small);
                if (kind.equals("archive")) words.addAll(List.of("--archive", archive));
                replica.wipe();
                replica.reconfigure(spec -> spec.withArguments(words));
                long begun = System.nanoTime();
                replica.start();
                Object local = replica.awaitReady().details().get("localLog");
                long bytes = Arrays.stream(replica.dataDir().resolve("log").toFile().listFiles())
                        .filter(file -> !file.getName().equals("reserve")).mapToLong(file -> file.length()).sum();
                System.out.printf("%s: ready in %.1f s, log %.1f MB, %s%n", kind, (System.nanoTime() - begun) / 1e9, bytes / 1e6, local);
                try (var node = NodeHandle.open(runtime, replica.spec().grpc(), cluster.credentials())) {
                    for (int round = 0; round < 4; round++) measure(node, events);
                }
                replica.kill();
            }
        }
    }

    static void fill(LocalCluster cluster, int events) {
        try (var client = KestrelClient.builder(cluster.addressList()).timeout(LIMIT).build()) {
            for (int done = 0; done < events; ) {
                List<Event> some = new ArrayList<>();
                for (int i = 0; i < 250; i++) {
                    String json = "{\"order\":\"" + new UUID(DICE.nextLong(), DICE.nextLong()) + "\",\"cents\":" + DICE.nextInt(20_000)
                            + ",\"currency\":\"EUR\",\"channel\":\"web\",\"delivery\":\"mobile\"}";
                    some.add(Event.of("SeatSold", "seat:" + ++done, "fan:" + DICE.nextInt(events / 20)).withData(Data.wrap(json.getBytes())));
                }
                if (!(client.append(Append.of(some)) instanceof AppendResult.Committed)) throw new AssertionError();
            }
        }
    }

    static void measure(NodeHandle node, int events) {
        IntConsumer one = position -> {
            if (read(node, Selection.events(Query.tagged("seat:" + position))).getFirst().position().value() != position)
                throw new AssertionError();
        };
        String single = time(() -> one.accept(1 + DICE.nextInt(events / 10 * 9)));
        String cached = time(() -> one.accept(1 + DICE.nextInt(1000)));
        String fan = time(() -> read(node, Selection.events(Query.tagged("fan:" + DICE.nextInt(events / 20)))));
        long begun = System.nanoTime();
        for (long at = 0; at < events; ) {
            List<StoredEvent> page = read(node, Selection.events(Query.ALL).after(Position.of(at)));
            at += page.size();
            if (!page.getLast().event().tags().contains("seat:" + at)) throw new AssertionError();
        }
        System.out.printf("  one %s, cached %s, a fan's 20 %s, scan %.2f M/s%n", single, cached, fan, events * 1e3 / (System.nanoTime() - begun));
    }

    static List<StoredEvent> read(NodeHandle node, Selection selection) {
        return node.read(Read.of(selection).with(Consistency.ANY), LIMIT).join().first().events();
    }

    static String time(Runnable read) {
        double[] millis = new double[400];
        for (int i = 0; i < millis.length; i++) {
            long begun = System.nanoTime();
            read.run();
            millis[i] = (System.nanoTime() - begun) / 1e6;
        }
        Arrays.sort(millis);
        return "%.2f/%.2f ms".formatted(millis[200], millis[395]);
    }
}
