package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How far behind the voter of {@code catchup} is. */
final class CatchUpOptions {
    @Option(
            names = "--behind",
            paramLabel = "EVENTS",
            description = "Beyond 20 million they are small ones. Default: 20 million, scaled.")
    @Nullable
    Long events;

    OptionalLong behind() {
        if (events != null && events < 1) throw CommandFailure.invalid("--behind must be 1 or more.");
        return events == null ? OptionalLong.empty() : OptionalLong.of(events);
    }
}
