package io.kestrel.lab.bench.scale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits each node's memory, page cache included, with a control group of its own below a given one. */
final class MemoryCap implements AutoCloseable {
    private final @Nullable Path parent;
    private final long mib;
    private final List<Path> groups = new ArrayList<>();

    /** With no {@code parent}, only the heap is limited. */
    MemoryCap(@Nullable Path parent, long mib) {
        this.parent = parent;
        this.mib = mib;
    }

    NodeSpec applyTo(NodeSpec spec) {
        NodeSpec sized = spec.plusJvmFlags("-Xms" + mib / 2 + "m", "-Xmx" + mib / 2 + "m");
        if (parent == null) return sized;
        Path group = parent.resolve("kestrel-" + ProcessHandle.current().pid() + "-" + spec.id());
        try {
            groups.add(Files.createDirectory(group));
            Path versionOne = group.resolve("memory.limit_in_bytes");
            Files.writeString(
                    Files.exists(versionOne) ? versionOne : group.resolve("memory.max"), Long.toString(mib << 20));
        } catch (IOException e) {
            throw new ClusterException(
                    "Cannot limit memory in " + parent
                            + ". Give --cgroup a group that you may write, with the memory controller on.",
                    e);
        }
        return sized.withPrefix(
                "sh",
                "-c",
                "echo $$ > \"$0\" && exec \"$@\"",
                group.resolve("cgroup.procs").toString());
    }

    /** The nodes must have ended. */
    @Override
    public void close() {
        try {
            for (Path group : groups) Files.delete(group);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
