package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.lab.bench.onsale.Crowds;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** More crowds in one run, to compare two settings. */
final class CrowdOptions {
    @Option(
            names = "--crowds",
            paramLabel = "N",
            description = "Crowds in all. The later ones follow the measured time, 10 s apart. Default: 1.")
    int count = 1;

    @Option(
            names = "--before-crowd",
            paramLabel = "COMMAND",
            description = "Run by sh before each crowd, with CROWD, SIDE (a or b), NODE_PIDS and NODE_HTTP set.")
    @Nullable
    String before;

    Crowds crowds() {
        if (count < 1) throw CommandFailure.invalid("--crowds must be 1 or more.");
        return new Crowds(count, before);
    }

    boolean given() {
        return !crowds().equals(Crowds.ONE);
    }
}
