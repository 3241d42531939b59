package io.kestrel.cli;

import java.util.List;

/** Lets another jar on the class path add subcommands, so that a release need not hold those of the lab. */
public interface ExtraCommands {
    /** Classes annotated with picocli's {@code Command}. */
    List<Class<?>> commands();
}
