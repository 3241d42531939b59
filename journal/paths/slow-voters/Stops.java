import io.kestrel.cli.local.*;
import io.kestrel.client.*;
import io.kestrel.lab.net.Throttle;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Stops the leader of three nodes like the fault run's for 342 ms at a time, and times how long it is until another leads and names it.
 *
 * <p>java -cp 'LIB/*:LIB/lab/*' Stops.java FOLDER PORT TRIALS YOUNG_GENERATION
 */
public class Stops {
    public static void main(String[] args) throws Exception {
        var shape = ClusterOptions.in(Path.of(args[0])).basePort(Integer.parseInt(args[1])).light()
                .customise(spec -> Machine.install(spec, true).plusJvmFlags("-Xmn" + args[3])
                        .withMainClass("io.kestrel.lab.cli.torture.TorturedNode"));
        try (var cluster = LocalCluster.start(shape); var runtime = ClientRuntime.start(2)) {
            var timeout = Duration.ofSeconds(2);
            for (String address : cluster.grpcAddresses()) {
                var door = NodeHandle.open(runtime, address);
                Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(() -> {
                    String fan = "fan:" + ThreadLocalRandom.current().nextInt(50);
                    door.append(Append.of(Event.of("Sold", List.of(fan), Data.of("x".repeat(200)))).withKey(Keys.next()), timeout);
                    door.read(Read.of(Selection.latest(Query.tagged(fan))), timeout);
                }, 0, 5, TimeUnit.MILLISECONDS);
            }
            for (int trial = 0; trial < Integer.parseInt(args[2]); trial++) {
                Thread.sleep(8000);
                LocalNode sick = cluster.leader();
                long began = System.nanoTime();
                try (var _ = new Throttle(sick::pause, sick::resume, Duration.ofMillis(342), Duration.ofMillis(100))) {
                    while (System.nanoTime() - began < 60e9 && cluster.allBut(sick).stream().flatMap(n -> n.status().stream())
                            .noneMatch(s -> s.role() == NodeStatus.Role.LEADER
                                    && String.valueOf(s.details().get("slowVoters")).contains("id=" + sick.id())))
                        Thread.sleep(100);
                    System.out.printf("%s %s after %.1f s%n", java.time.LocalTime.now(), sick.id(), (System.nanoTime() - began) / 1e9);
                    // Or the voters would take the slowness for one that comes with the office.
                    Thread.sleep(8000);
                }
            }
        }
        System.exit(0);
    }
}
