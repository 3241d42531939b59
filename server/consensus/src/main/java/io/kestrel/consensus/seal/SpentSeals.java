package io.kestrel.consensus.seal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's seals that no process carries on. A spent seal makes no disk trusted, but still proves one old, however often the disk
 * goes back, and to whichever history. It stays until a seal that says as much has taken its place.
 */
record SpentSeals(SealDirectory directory, String node, String folder) {
    /** A copy, since an earlier process may still have the seal open. */
    void spend(UUID history, Seal seal) {
        Path file = fileOf(history);
        try {
            Files.move(SealDirectory.draft(file, seal.toBytes()), file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException full) {
            rename(history, full);
        }
        SealDirectory.remove(directory.fileOf(history, node));
    }

    /** A process at another path is about to spend that seal. The first folder to which this happens is the original of a copy. */
    void noteOriginal(UUID history, Seal seal) {
        Path file = originalOf(history);
        if (seal.folder().equals(folder) || Files.exists(file)) return;
        try {
            Files.write(file, seal.toBytes());
        } catch (IOException _) {
            // The original may then be taken for a snapshot, which loses nothing.
        }
    }

    @Nullable
    Seal original(UUID history) {
        return SealDirectory.read(originalOf(history));
    }

    private Path originalOf(UUID history) {
        return directory.path().resolve(node + "-" + history + SealDirectory.ORIGINAL_SUFFIX);
    }

    /** That takes no room. */
    private void rename(UUID history, IOException whyNotCopied) {
        try {
            Files.move(directory.fileOf(history, node), fileOf(history), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            e.addSuppressed(whyNotCopied);
            throw new UncheckedIOException("cannot end the seal " + directory.fileOf(history, node), e);
        }
    }

    /**
     * Each would bless a snapshot of the folder from before it left that history.
     *
     * @param mayFollow whether a history can have begun from this one. It is asked about the seals that do not say.
     */
    void spendAllBut(UUID own, BiPredicate<UUID, Seal> mayFollow) {
        directory.byHistory(node, SealDirectory.SUFFIX).forEach((history, seal) -> {
            if (history.equals(own) || !seal.folder().equals(folder)) return;
            spend(
                    history,
                    seal.ancestors() == null && mayFollow.test(history, seal)
                            ? seal.withAncestors(List.of(own))
                            : seal);
        });
    }

    @Nullable
    Seal of(UUID history) {
        return SealDirectory.read(fileOf(history));
    }

    /**
     * The last history in which this node has gone on from that one.
     *
     * @param speaksFromElsewhere is asked about each seal of another path, which may still be in use there
     */
    Optional<Map.Entry<UUID, Seal>> lastAfter(UUID history, Predicate<Seal> speaksFromElsewhere) {
        return Stream.of(all(), directory.byHistory(node, SealDirectory.SUFFIX))
                .flatMap(seals -> seals.entrySet().stream())
                .filter(each -> each.getValue().hasGoneOnFrom(history))
                .filter(each -> each.getValue().folder().equals(folder) || speaksFromElsewhere.test(each.getValue()))
                .max(Comparator.comparing(spent -> spent.getValue().lastEntry()));
    }

    /** The node keeps a seal in that history again. Those of unrelated histories stay. */
    void removeThoseReplacedBy(UUID own, List<UUID> ancestors) {
        all().forEach((history, seal) -> {
            if (history.equals(own) || ancestors.contains(history) || follows(seal, own))
                SealDirectory.remove(fileOf(history));
        });
    }

    private boolean follows(Seal seal, UUID history) {
        return seal.folder().equals(folder) && seal.hasGoneOnFrom(history);
    }

    private Map<UUID, Seal> all() {
        return directory.byHistory(node, SealDirectory.SPENT_SUFFIX);
    }

    private Path fileOf(UUID history) {
        return directory.path().resolve(node + "-" + history + SealDirectory.SPENT_SUFFIX);
    }
}
