package io.kestrel.cli.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.RunningNodes;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "down",
        description = {"Stop the cluster that 'up' started.", "Its data stays, and 'up' resumes it."},
        footer = """

        Example:
          kestrel down --dir trial""")
public final class DownCommand implements Runnable {
    @Option(names = "--dir", paramLabel = "DIR", description = "The folder given to 'up'. Default: ./data.")
    Path dir = Path.of(UpCommand.DEFAULT_DIR);

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        ClusterFile cluster = ClusterFile.readFrom(dir)
                .orElseThrow(() -> new CommandFailure(
                        ExitCode.FAILED, "There is no cluster in " + dir + ". Name its folder with --dir."));
        int stopped = new RunningNodes(dir, cluster).stop();
        output.result(
                () -> stopped == 0
                        ? "No node was running."
                        : "Stopped " + stopped + (stopped == 1 ? " node." : " nodes."),
                () -> JsonNodeFactory.instance.objectNode().put("stopped", stopped));
    }
}
