package io.kestrel.consensus.folder;

import io.kestrel.log.batch.Fingerprint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What a stopped voter's folder lacks, though its other files show that it once had it. Only reads. */
public final class MissingParts {
    private static final List<String> VOTES = List.of("vote", "vote-copy");
    private static final List<String> CHECKPOINTS = List.of("checkpoint-a", "checkpoint-b");

    private MissingParts() {}

    /** @param last the end of the folder's log */
    public static List<String> of(Path folder, Fingerprint last) {
        List<String> missing = new ArrayList<>();
        var mark = new RestoreMark(folder);
        boolean hasVoted = anyExists(folder, VOTES);
        if (mark.exists() && !DataFolder.mayHaveHistory(folder)) {
            if (!mark.matches(last.chain(), last.index()))
                missing.add(folder + ": its restore or import did not finish, or its log has lost its end since");
            return missing;
        }
        if (!Files.exists(folder.resolve("identity"))
                && (last.index() > 0 || hasVoted || anyExists(folder, CHECKPOINTS)))
            missing.add(folder.resolve("identity") + " is missing");
        // Entries come only from a leader, whose term is stored first.
        if (!hasVoted && last.index() > 0 && !mark.exists())
            missing.add(folder.resolve("vote") + " is missing, and so is its copy");
        for (String name : CHECKPOINTS) {
            Path file = folder.resolve(name);
            if (StoredFile.read(file, Checkpoint::readFrom).content() instanceof Checkpoint checkpoint
                    && checkpoint.index() > last.index()) {
                missing.add("%s says that entry %d was synced, but the log ends at entry %d"
                        .formatted(file, checkpoint.index(), last.index()));
            }
        }
        return missing;
    }

    private static boolean anyExists(Path folder, List<String> names) {
        return names.stream().map(folder::resolve).anyMatch(Files::exists);
    }
}
