package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.EarlierFolders;
import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.model.StartupException;
import io.kestrel.node.FolderLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "adopt",
        sortOptions = false,
        description = {
            "Give your word that a folder of an earlier release is current.",
            "Run it once, on the node's machine, when its status asks for it. The node may be running. "
                    + "Adopting a folder that was restored from a snapshot can lose acknowledged events."
        })
@SuppressWarnings("NullAway.Init")
final class AdoptCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FOLDER",
            description = "The voter's data folder, or that of 'kestrel up' for all of its voters.")
    private Path folder;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        String text = file()
                ? folder
                        + " is adopted. Its node goes on at once, or when it is next started, unless the machine reboots first."
                : folder + " was adopted already.";
        output.result(
                () -> text,
                () -> JsonNodeFactory.instance.objectNode().put("done", true).put("message", text));
        return 0;
    }

    private boolean file() throws IOException {
        List<Path> voters = ClusterFile.readFrom(folder)
                .map(cluster -> EarlierFolders.ofVoters(folder, cluster))
                .filter(found -> !found.isEmpty())
                .orElse(List.of(folder));
        for (Path voter : voters) {
            if (FolderLock.isHeldByAnEarlierRelease(voter))
                throw CommandFailure.invalid(
                        "An earlier release is running on " + voter
                                + ". Nothing was changed. Start the node with this release, and adopt the folder if its status asks for that.");
        }
        try {
            boolean filed = false;
            for (Path voter : voters) filed |= AdoptionRequest.file(voter);
            return filed;
        } catch (StartupException refusal) {
            throw CommandFailure.invalid(String.valueOf(refusal.getMessage()));
        }
    }
}
