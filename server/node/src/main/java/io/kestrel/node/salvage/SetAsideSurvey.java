package io.kestrel.node.salvage;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.segment.SetAsideFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Finds the files in a node's {@code log/damaged} with batches that neither its log nor a {@link CutFile} has. */
public final class SetAsideSurvey {
    /** By the last batch of each unbroken run in them. A chain that has that one has had the whole run. */
    private final Map<ChainHash, List<Path>> unseen = new HashMap<>();

    private final Set<Path> withBatches = new TreeSet<>();
    private final Path cutFolder;

    /** @param fromPosition batches that end before this do not count */
    public SetAsideSurvey(Path dataFolder, long fromPosition) throws IOException {
        cutFolder = CutName.folderIn(dataFolder);
        for (SetAsideFile file : SetAsideFile.allOf(dataFolder.resolve("log"))) {
            Set<ChainHash> ends = new HashSet<>();
            try {
                file.read(batch -> {
                    ends.remove(batch.previousHash());
                    if (batch.lastPosition() >= fromPosition)
                        ends.add(batch.head().hash());
                });
            } catch (IOException mayHoldAnything) {
                ends.add(ChainHash.ZERO);
            }
            if (!ends.isEmpty()) withBatches.add(file.path());
            for (ChainHash end : ends)
                unseen.computeIfAbsent(end, _ -> new ArrayList<>()).add(file.path());
        }
    }

    /** For each batch of the log. */
    public void seenElsewhere(Batch batch) {
        unseen.remove(batch.head().hash());
    }

    public Set<Path> withBatches() {
        return withBatches;
    }

    public Set<Path> withBatchesOfTheirOwn() throws IOException {
        for (CutName name : CutName.allIn(cutFolder)) {
            if (!unseen.isEmpty()) CutFile.read(name.in(cutFolder), this::seenElsewhere);
        }
        return unseen.values().stream().flatMap(List::stream).collect(Collectors.toCollection(TreeSet::new));
    }
}
