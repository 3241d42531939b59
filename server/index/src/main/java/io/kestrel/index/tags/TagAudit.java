package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.CheckedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    private final StoredSummaries stored;
    private final TypeCounts said = new TypeCounts();
    private final TypeCounts wanted = new TypeCounts();
    private final byte[] from;
    private final byte @Nullable [] to;
    /** Made by the first step, since a damaged fence throws. */
    private @Nullable MergedSummaries listed;

    private boolean isOver;

    /** One chain's audit, in ranges of names that threads can take side by side. It keeps the runs until it is closed. */
    public static final class Ranges implements AutoCloseable {
        private final Chain chain;
        private final boolean isWhole;
        private final IndexFiles files;
        private final Consumer<DamagedRunException> onDamage;
        private boolean closed;

        Ranges(Chain chain, boolean isWhole, IndexFiles files, Consumer<DamagedRunException> onDamage) {
            this.chain = chain;
            this.isWhole = isWhole;
            this.files = files;
            this.onDamage = onDamage;
        }

        /** Of the runs. A merge or a flush changes it. */
        public long fingerprint() {
            long sum = 0;
            for (Run run : chain.runs()) sum += ContentDigest.join(run.span().fingerprint(), run.digest());
            return sum;
        }

        /** Names after {@link #first}, between which no run has more than so many partitions. */
        public NavigableSet<byte[]> cuts(int partitions) {
            var cuts = new TreeSet<byte[]>(Arrays::compareUnsigned);
            for (Run run : chain.runs()) {
                for (int at = partitions; at < run.partitions().size(); at += partitions) cuts.add(run.fenceOf(at));
            }
            return new TreeSet<>(cuts.tailSet(first(), false));
        }

        /** @param to the first name that it leaves out, or null for none */
        public TagAudit audit(byte[] from, byte @Nullable [] to) {
            chain.runs().forEach(Run::retain);
            return new TagAudit(chain, isWhole, files, onDamage, from, to);
        }

        @Override
        public void close() {
            if (!closed) chain.runs().forEach(Run::release);
            closed = true;
        }
    }

    /** It releases the chain's runs when it is over. */
    private TagAudit(
            Chain chain,
            boolean isWhole,
            IndexFiles files,
            Consumer<DamagedRunException> onDamage,
            byte[] from,
            byte @Nullable [] to) {
        this.chain = chain;
        this.isWhole = isWhole && !chain.runs().isEmpty();
        this.files = files;
        this.onDamage = onDamage;
        this.from = from;
        this.to = to;
        this.stored = new StoredSummaries(files, chain.end().position());
        stored.beginAt(from);
    }

    /** Where the first range begins. It also takes any name before this, which no run should have. */
    public static byte[] first() {
        return new byte[] {Name.TAG};
    }

    /** Between two steps: all names before this one have passed. */
    public byte[] place() {
        return stored.nameLength() == 0 ? from : stored.name();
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
            try (var audit = new TagAudit(chain, chain.start().position() == 0, files, damage::add, first(), null)) {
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
            if (listed == null)
                listed = new MergedSummaries(chain.runs().stream().map(run -> RunReader.auditing(run, from, to)));
            for (; names < NAMES_PER_STEP && !isOver; names++) checkNext(listed);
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

    private void checkNext(MergedSummaries listed) throws IOException {
        if (isWhole && stored.next() && isBeforeTheEnd(stored)) {
            wanted.clear();
            stored.addTo(wanted);
            if (wanted.size() == 0) return;
            if (!nextInRange(listed) || listed.compareNames(stored) > 0) throw wrong("lack", stored);
            if (listed.compareNames(stored) < 0) throw wrong("make up", listed);
            said.clear();
            listed.addTo(said);
            if (!said.sameAs(wanted)) throw wrong("differ from its postings about", stored);
        } else if (!nextInRange(listed)) {
            close();
        } else if (isWhole) {
            throw wrong("make up", listed);
        }
    }

    /** It reads the neighbours' names in its partitions too, since one that is out of order could lie among them. */
    private boolean nextInRange(MergedSummaries listed) throws IOException {
        while (listed.next()) {
            boolean isEarlier = compare(listed, from) < 0 && !Arrays.equals(from, first());
            if (!isEarlier && isBeforeTheEnd(listed)) return true;
        }
        return false;
    }

    private boolean isBeforeTheEnd(Summaries at) {
        return to == null || compare(at, to) < 0;
    }

    private static int compare(Summaries at, byte[] name) {
        return Arrays.compareUnsigned(at.name(), 0, at.nameLength(), name, 0, name.length);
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
