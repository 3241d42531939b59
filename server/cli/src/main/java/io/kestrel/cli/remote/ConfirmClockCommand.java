package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.Output;
import io.kestrel.client.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "confirm-clock",
        sortOptions = false,
        description = {
            "Accept a large step forward of the voters' clocks.",
            "The log's time then takes the step, and every deadline that it passes is missed. That cannot be undone, so check the clocks first."
        },
        footer = """

                Example:
                  kestrel confirm-clock --connect 10.0.0.1:50051""")
public final class ConfirmClockCommand implements Runnable {
    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        new AdminCall(connection, output).keepAsking("confirming the clocks", Admin::confirmClock);
        output.result(
                () -> "The log's time now follows the voters' clocks.",
                () -> JsonNodeFactory.instance.objectNode().put("confirmed", true));
    }
}
