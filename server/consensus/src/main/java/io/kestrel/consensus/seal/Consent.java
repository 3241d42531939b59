package io.kestrel.consensus.seal;

import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a node's agreement to a new history over a restart. It notes in the machine's memory which processes an operator
 * made willing. While that note is there, no process has run on this folder in the new history, so the next has forgotten as
 * little of it as they would if they had only paused. On entering, the note gives way to a seal.
 */
public record Consent(SealDirectory directory, Path dataFolder, String node) {
    private static final Logger LOG = LoggerFactory.getLogger(Consent.class);

    /** Comes before any peer hears that this process is willing. If it fails, a restart counts as a reboot. */
    public void give(UUID history, long boot) {
        if (directory.prepare() != null) return;
        try {
            List<String> note = new ArrayList<>(heading());
            note.addAll(bootsThatLeave(history));
            if (note.contains(Long.toString(boot))) return;
            note.add(Long.toString(boot));
            Path file = directory.consentOf(history, node);
            Path draft = SealDirectory.draft(file, String.join("\n", note).getBytes(StandardCharsets.UTF_8));
            HeldFiles.hold(dataFolder, history, draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("If {} restarts before a new history has begun, it must be vouched for again.", node, e);
        }
    }

    /** Whether an earlier process on this machine and folder agreed to that history. */
    public boolean wasGivenTo(Lineage next) {
        if (directory.prepare() != null) return false;
        try {
            // Whoever is trusted for a note must be able to end it.
            HeldFiles.hold(dataFolder, next.parent(), directory.consentOf(next.parent(), node));
        } catch (IOException _) {
            return false;
        }
        List<String> boots = bootsThatLeave(next.parent());
        return next.willingBoots().stream().map(String::valueOf).anyMatch(boots::contains);
    }

    /** Seals a folder that is about to enter that history, and has promised nothing in it. Returns whether it could. */
    public boolean sealAtBase(Lineage next) {
        if (directory.prepare() != null) return false;
        try {
            var seal = new Seal(
                    SealDirectory.nameOf(dataFolder),
                    SealDirectory.whereabouts(dataFolder),
                    0,
                    LogPoint.START,
                    LogPoint.START,
                    next.base(),
                    LogPoint.START,
                    Witness.NONE,
                    false,
                    true,
                    Departure.NONE,
                    next.replaced(),
                    Succession.NONE);
            Path file = directory.fileOf(next.history(), node);
            Files.move(SealDirectory.draft(file, seal.toBytes()), file, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Comes before a process promises anything in this history. The note would bless a snapshot from the one before. */
    void endOutside(UUID history) {
        directory.consentsOf(dataFolder).stream()
                .filter(file -> !file.equals(directory.consentOf(history, node)))
                .forEach(SealDirectory::remove);
    }

    private List<String> bootsThatLeave(UUID history) {
        try {
            List<String> note = Files.readAllLines(directory.consentOf(history, node));
            List<String> heading = heading();
            boolean own = note.size() > heading.size()
                    && note.subList(0, heading.size()).equals(heading);
            return own ? note.subList(heading.size(), note.size()) : List.of();
        } catch (IOException _) {
            return List.of();
        }
    }

    private List<String> heading() throws IOException {
        return List.of(SealDirectory.nameOf(dataFolder), SealDirectory.whereabouts(dataFolder));
    }
}
