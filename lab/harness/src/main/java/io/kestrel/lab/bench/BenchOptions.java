package io.kestrel.lab.bench;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.client.Credentials;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.batch.EntryFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * What every scenario can be told.
 *
 * @param scale multiplies rates and sizes, but not times
 * @param length how long to measure, if not the scenario's own time
 * @param warmUp how long to warm up, if not the scenario's own time
 * @param rate committed appends a second, if not the scenario's own rate; it is not scaled
 * @param servers application servers, if not the scenario's own number; it is not scaled
 * @param dir where the run makes its own temporary folder
 * @param connect the gRPC addresses of a running cluster; if empty, the run starts its own
 * @param jvmFlags for each node that the run starts, after the usual ones
 * @param nodeArguments for each {@code kestrel node} that the run starts, after the usual ones
 * @param otherBuild whose nodes the run starts, if not this one's
 * @param secure whether the nodes that the run starts use TLS and tokens
 * @param credentials for the cluster at {@code connect}
 */
public record BenchOptions(
        long seed,
        double scale,
        Optional<Duration> length,
        Optional<Duration> warmUp,
        OptionalDouble rate,
        OptionalInt servers,
        int nodes,
        Path dir,
        List<String> connect,
        List<String> jvmFlags,
        List<String> nodeArguments,
        Optional<OtherBuild> otherBuild,
        boolean secure,
        Credentials credentials) {
    /** Below this, nodes get small heaps and start quickly. */
    private static final double LIGHT_SCALE = 0.01;

    /** The on-sale that these options ask for, before {@link OnSalePlan#lasting} fits it to a length. */
    public OnSalePlan plan() {
        OnSalePlan plan = OnSalePlan.scaled(scale, seed);
        return plan.withRate(rate.orElse(plan.rate()))
                .withServers(servers.orElse(plan.servers()))
                .withWarmUp(warmUp.orElse(plan.warmUp()));
    }

    public List<String> nodeJvmFlags() {
        return nodeJvmFlags(nodes);
    }

    /** The newest that the run's nodes read. */
    public int entryFormat() {
        return otherBuild.map(OtherBuild::newestEntryFormat).orElse(EntryFormat.NEWEST);
    }

    /** Like {@link #nodeJvmFlags(int)}, but they may name another build. */
    List<String> voterJvmFlags(int sharing) {
        if (otherBuild.isEmpty()) return nodeJvmFlags(sharing);
        return Stream.concat(otherBuild.get().jvmFlags(scale < LIGHT_SCALE, sharing).stream(), jvmFlags.stream())
                .toList();
    }

    /** For each of so many nodes of this build on one machine. */
    public List<String> nodeJvmFlags(int sharing) {
        List<String> usual = scale < LIGHT_SCALE ? JvmFlags.light() : JvmFlags.trainedForSpeed(sharing);
        return Stream.concat(usual.stream(), jvmFlags.stream()).toList();
    }
}
