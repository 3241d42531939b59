import io.kestrel.cli.local.*;
import io.kestrel.client.*;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Works off a backlog like the fault run's, on nodes like the fault run's, with three workers like the fault run's.
 *
 * <p>java -cp 'LIB/*:LIB/lab/*' Backlog.java FOLDER PORT APPENDS SECONDS. A folder from an earlier run is used again.
 */
public class Backlog {
    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final List<String> TYPES = List.of("Held", "Sold", "Released", "Used", "Returned", "Viewed", "sold", "x");
    static final SplittableRandom DICE = new SplittableRandom(1);

    static String fan() {
        return "fan:" + DICE.nextInt(DICE.nextBoolean() ? 50 : 20_000);
    }

    static Event event(String type, List<String> tags) {
        return Event.of(type, tags, Data.of("kestrel".repeat(DICE.nextInt(40))));
    }

    static List<Event> anyAppend() {
        if (DICE.nextInt(100) < 40) return List.of(event("Sold", List.of(fan())));
        int count = DICE.nextInt(1000) == 0 ? DICE.nextInt(100, 600) : DICE.nextInt(100) < 60 ? 1 : DICE.nextInt(1, 6);
        List<Event> events = new ArrayList<>();
        while (events.size() < count) {
            Set<String> tags = new HashSet<>();
            for (int i = DICE.nextInt(5); i > 0; i--)
                tags.add(DICE.nextInt(10) < 3 ? fan() : DICE.nextInt(7) < 2 ? "zone:" + DICE.nextInt(3) : "show:1");
            events.add(event(TYPES.get(DICE.nextInt(8)), List.copyOf(tags)));
        }
        return events;
    }

    /** Of the leader's thread for consumers. */
    static long cpuMillis(long pid) throws Exception {
        try (var tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
            for (Path task : tasks.toList()) {
                try {
                    if (!Files.readString(task.resolve("comm")).startsWith("kestrel-consume")) continue;
                    most = Math.max(most, Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) / 1_000_000);
                } catch (java.io.IOException ended) {}
            }
        }
        return most;
    }

    static long most;

    public static void main(String[] args) throws Exception {
        boolean isFilled = Files.exists(Path.of(args[0]));
        var shape = ClusterOptions.in(Path.of(args[0])).basePort(Integer.parseInt(args[1])).light()
                .customise(spec -> Machine.install(spec, true).withMainClass("io.kestrel.lab.cli.torture.TorturedNode"));
        try (var cluster = LocalCluster.start(shape); var runtime = ClientRuntime.start(2)) {
            var doors = cluster.grpcAddresses().stream().map(at -> NodeHandle.open(runtime, at)).toList();
            Map<String, Integer> depths = new HashMap<>();
            int messages = 0, chain = 0;
            for (int sent = 0; sent < Integer.parseInt(args[2]); sent += 10) {
                List<Append> members = new ArrayList<>();
                while (members.size() < 10) {
                    List<Event> events = anyAppend();
                    members.add(Append.of(events).withKey(Keys.next()));
                    var matches = events.stream().filter(e -> Set.of("Held", "Sold", "Used").contains(e.type())
                            || e.tags().contains("zone:1")).toList();
                    if (matches.isEmpty()) continue;
                    messages++;
                    var keys = matches.stream().flatMap(e -> e.tags().stream()).filter(t -> t.startsWith("fan:")).toList();
                    int depth = 1 + keys.stream().mapToInt(key -> depths.getOrDefault(key, 0)).max().orElse(0);
                    keys.forEach(key -> depths.put(key, depth));
                    chain = Math.max(chain, depth);
                }
                var group = new Group(Condition.NONE, members);
                while (!isFilled && !(doors.get(0).append(group, TIMEOUT).join().getLast() instanceof AppendResult.Committed))
                    Thread.sleep(100);
            }
            System.out.printf("%d messages; the longest chain has %d%n", messages, chain);
            doors.get(0).consumers(TIMEOUT).delete("c");
            doors.get(0).consumers(TIMEOUT).put(ConsumerDefinition.of("c",
                    Query.ofTypes("Held", "Sold", "Used").or(Query.tagged("zone:1"))).orderBy("fan:"));
            var done = new AtomicLong();
            var calls = new AtomicLong();
            var receiving = new AtomicLong();
            var acknowledging = new AtomicLong();
            for (int i = 0; i < 3; i++) Thread.ofPlatform().daemon().start(() -> {
                var dice = ThreadLocalRandom.current();
                while (true) {
                    try {
                        long began = System.nanoTime();
                        var got = doors.get(dice.nextInt(3)).consumers(TIMEOUT)
                                .receive("c", dice.nextInt(1, 2000), Duration.ofMillis(200));
                        long received = System.nanoTime();
                        if (got.isEmpty()) continue;
                        var stale = doors.get(dice.nextInt(3)).consumers(TIMEOUT)
                                .ack("c", got.stream().map(ConsumerMessage::receipt).toList());
                        receiving.addAndGet(received - began);
                        acknowledging.addAndGet(System.nanoTime() - received);
                        calls.incrementAndGet();
                        done.addAndGet(got.size() - stale.size());
                    } catch (UnavailableException again) {}
                }
            });
            long pid = cluster.leader().pid();
            long began = System.nanoTime();
            long lastDone = 0, lastCpu = 0;
            for (int tick = 1; done.get() < messages && tick <= 10 * Integer.parseInt(args[3]); tick++) {
                Thread.sleep(100);
                if (tick % 50 != 0 && done.get() < messages) continue;
                long count = Math.max(1, calls.getAndSet(0)), now = done.get(), cpu = cpuMillis(pid);
                System.out.printf("%5.1f s: %6d done, %5d calls of %5.1f; receive %5.1f ms, ack %5.1f ms; dealer %5d ms%n",
                        (System.nanoTime() - began) / 1e9, now, count, (now - lastDone) / (double) count,
                        receiving.getAndSet(0) / 1e6 / count, acknowledging.getAndSet(0) / 1e6 / count, cpu - lastCpu);
                lastDone = now;
                lastCpu = cpu;
            }
        }
        System.exit(0);
    }
}
