package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.CheckedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds every summary in the directory against the postings, which have their own audit against the log. It also checks every
 * checksum, and that a look-up would find each entry. The caller paces its steps. For one thread.
 */
public final class TagAudit implements AutoCloseable {
    private static final int NAMES_PER_STEP = 4096;
    /** About what an entry takes in a run. */
    private static final int ENTRY_BYTES = 20;

    private final Chain chain;
    /** If not, there is nothing to compare, and only the files are checked. */
    private final boolean isWhole;

    private final IndexFiles files;
    private final Consumer<DamagedRunException> onDamage;
    private final MergedSummaries listed;
    private final StoredSummaries stored;
    private final TypeCounts said = new TypeCounts();
    private final TypeCounts wanted = new TypeCounts();
    private boolean isOver;

    /** It releases the chain's runs when it is over. */
    TagAudit(Chain chain, boolean isWhole, IndexFiles files, Consumer<DamagedRunException> onDamage) {
        this.chain = chain;
        this.isWhole = isWhole && !chain.runs().isEmpty();
        this.files = files;
        this.onDamage = onDamage;
        this.listed = new MergedSummaries(chain.runs(), true);
        this.stored = new StoredSummaries(files, chain.end().position());
    }

    /**
     * For an index that is not in use, of a log that begins at position 1. It changes nothing.
     *
     * @return the files that fail their checksums
     * @throws DamagedIndexException if a summary is wrong
     */
    public static List<String> ofClosed(Path folder, IndexFiles files) {
        if (!(files.checkpoint() instanceof IndexCheckpoint checkpoint)) return List.of();
        List<DamagedRunException> damage = new ArrayList<>();
        try {
            Chain chain = new RunFolder(folder).chainTo(Boundary.of(checkpoint), CheckedFiles.UNRECORDED, damage);
            try (var audit = new TagAudit(chain, chain.start().position() == 0, files, damage::add)) {
                while (!audit.isOver()) audit.step();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return damage.stream().map(found -> String.valueOf(found.getMessage())).toList();
    }

    public boolean isOver() {
        return isOver;
    }

    /**
     * Returns about how many bytes it read. A file that fails its checksums ends the audit, and the directory is built again.
     *
     * @throws DamagedIndexException if a summary is wrong. That stops the index, since either side may be at fault.
     */
    public long step() {
        long before = stored.bytesRead();
        int names = 0;
        try {
            for (; names < NAMES_PER_STEP && !isOver; names++) checkNext();
        } catch (DamagedRunException damage) {
            onDamage.accept(damage);
            close();
        } catch (DamagedIndexException damage) {
            throw files.remember(damage);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return stored.bytesRead() - before + (long) names * ENTRY_BYTES;
    }

    private void checkNext() throws IOException {
        if (isWhole && stored.next()) {
            wanted.clear();
            stored.addTo(wanted);
            if (wanted.size() == 0) return;
            if (!listed.next() || listed.compareNames(stored) > 0) throw wrong("lack", stored);
            if (listed.compareNames(stored) < 0) throw wrong("make up", listed);
            said.clear();
            listed.addTo(said);
            if (!said.sameAs(wanted)) throw wrong("differ from its postings about", stored);
        } else if (!listed.next()) {
            close();
        } else if (isWhole) {
            throw wrong("make up", listed);
        }
    }

    private static DamagedIndexException wrong(String how, Summaries at) {
        String name = new String(at.name(), 1, at.nameLength() - 1, StandardCharsets.UTF_8);
        return new DamagedIndexException("its tag summaries " + how + " \"" + name + '"');
    }

    @Override
    public void close() {
        if (isOver) return;
        isOver = true;
        stored.close();
        chain.runs().forEach(Run::release);
    }
}
