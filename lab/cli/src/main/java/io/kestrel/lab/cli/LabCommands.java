package io.kestrel.lab.cli;

import io.kestrel.cli.ExtraCommands;
import io.kestrel.lab.cli.bench.BenchCommand;
import io.kestrel.lab.cli.demo.DemoCommand;
import io.kestrel.lab.cli.tickets.TicketsCommand;
import io.kestrel.lab.cli.torture.TortureCommand;
import java.util.List;

/** The commands that a checkout has and a release does not. It is named in META-INF/services. */
public final class LabCommands implements ExtraCommands {
    @Override
    public List<Class<?>> commands() {
        return List.of(DemoCommand.class, TicketsCommand.class, BenchCommand.class, TortureCommand.class);
    }
}
