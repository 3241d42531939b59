package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.Output;
import io.kestrel.model.AddressList;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "init",
        sortOptions = false,
        description = {
            "Found a cluster, once.",
            "Every voter must be running on an empty folder. Nodes never found a cluster by themselves, so wiped disks cannot start a second history."
        },
        footer = """

        Example:
          kestrel init --connect 10.0.0.1:50051""")
public final class InitCommand implements Runnable {
    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        connection.allowNoId();
        new AdminCall(connection, output).askAnyNode("founding the cluster", admin -> report(admin.found()));
    }

    private void report(UUID history) {
        AddressList list = ClusterProbe.addressListOf(connection, history);
        output.result(
                () -> "Founded. The id of its history is " + history + ".\nConnect with " + list,
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("history", history.toString())
                        .put("connect", list.toString()));
    }
}
