package io.kestrel.index.tags;

import io.kestrel.index.api.TagNeed;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.model.StartupException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Learns from look-ups which tags are worth memory, by their first word, such as {@code fan:}. It goes by the reads that they cause,
 * so tags that are asked for as often but share pages, as a show's seats do, earn far less. It is a hint, and changes no answer.
 */
public final class TagDemand {
    /** One name in so many is watched. */
    private static final int SAMPLED = 16;
    /** Among those that are watched. Fewer may be the first reads of pages that then stay cached. */
    private static final int LEAST_READS = 8;

    private static final int MOST_NEEDS = 32;
    private static final int MOST_PREFIX_BYTES = 32;
    /** Old look-ups fade as new ones come, and not with time: a quiet night must not make it forget. */
    private static final int HALF_LIFE_LOOK_UPS = 1 << 20;

    private static final int HALF_LIFE_MISSES = 1 << 12;
    /** So that what only some of the busy voters name stays. */
    private static final int ADOPTIONS_TO_FADE = 16;

    private static final String FILE = "tags-demand";

    /** What became of a look-up that a part in memory would answer. */
    enum Met {
        BY_THE_PART,
        BY_A_CACHED_PAGE,
        BY_THE_DISK
    }

    /** The call for one part of the partitions of the tags that begin so. */
    static final class Need {
        final byte[] prefix;
        final Part part;
        private int lookUps;
        // These stand still while the part is in memory, and go on saying what it would cost to drop it.
        private int misses;
        private int reads;

        private Need(byte[] prefix, Part part) {
            this.prefix = prefix;
            this.part = part;
        }

        private boolean isDue() {
            return reads >= LEAST_READS && lookUps > 0;
        }

        private boolean covers(TermProbe probe, Part wanted) {
            return part == wanted
                    && prefix.length <= probe.length()
                    && Arrays.equals(prefix, 0, prefix.length, probe.name(), 0, prefix.length);
        }
    }

    record Saving(Need need, double reads) {}

    private final CheckedFile file;
    private final List<Need> needs = new ArrayList<>();
    private long samples;
    private volatile int version;
    private int savedVersion;

    /** Begins with what was last saved in the folder, if that can be read. */
    TagDemand(Path folder) {
        file = new CheckedFile(folder.resolve(FILE), 1);
        try {
            file.read().map(ByteBuffer::wrap).ifPresent(this::decode);
        } catch (DamagedFileException | StartupException | UncheckedIOException | BufferUnderflowException _) {
            needs.clear();
        }
    }

    void record(TermProbe probe, Part part, Met met) {
        if ((probe.hash() >>> Integer.SIZE) % SAMPLED == 0) recordSample(probe, part, met);
    }

    private synchronized void recordSample(TermProbe probe, Part part, Met met) {
        int at = 0;
        while (at < needs.size() && !needs.get(at).covers(probe, part)) at++;
        if (at == needs.size() && met != Met.BY_THE_DISK) return;
        Need need = at < needs.size() ? needs.get(at) : admit(new Need(firstWord(probe), part));
        boolean wasDue = need.isDue();
        need.lookUps++;
        if (met != Met.BY_THE_PART) need.misses++;
        if (met == Met.BY_THE_DISK) need.reads++;
        if (need.misses >= HALF_LIFE_MISSES) {
            need.misses /= 2;
            need.reads /= 2;
        }
        if (wasDue != need.isDue()) version++;
        if (++samples % HALF_LIFE_LOOK_UPS != 0) return;
        for (Need each : needs) each.lookUps /= 2;
        version++;
    }

    private Need admit(Need need) {
        if (needs.size() == MOST_NEEDS)
            needs.remove(needs.stream()
                    .min(Comparator.comparingDouble(TagDemand::savedReads))
                    .orElseThrow());
        needs.add(need);
        return need;
    }

    /** With the byte that says what kind of name it is, and the sign that ends the word. A name that begins otherwise gives one byte. */
    private static byte[] firstWord(TermProbe probe) {
        byte[] name = probe.name();
        int most = Math.min(probe.length(), MOST_PREFIX_BYTES);
        int end = 1;
        while (end < most && (name[end] < 0 || Character.isLetter(name[end]))) end++;
        if (end < most && (end == 1 || !Character.isDigit(name[end]))) end++;
        return Arrays.copyOf(name, end);
    }

    private static double savedReads(Need need) {
        return (double) need.lookUps * need.reads / Math.max(1, need.misses);
    }

    synchronized List<Saving> savings() {
        return needs.stream()
                .filter(Need::isDue)
                .map(need -> new Saving(need, savedReads(need)))
                .toList();
    }

    /** It changes when the savings have changed much. */
    int version() {
        return version;
    }

    /** For one thread. If it throws, it tries again only after the next change. */
    void saveIfChanged() {
        int now = version;
        if (now == savedVersion) return;
        savedVersion = now;
        file.write(encode(needs()));
    }

    /** It grows while look-ups come that teach it something. */
    public synchronized long samples() {
        return samples;
    }

    /** Those that are worth memory. */
    public synchronized List<TagNeed> needs() {
        return needs.stream()
                .filter(Need::isDue)
                .map(need -> new TagNeed(need.prefix, need.part == Part.COUNTS, need.lookUps, need.misses, need.reads))
                .toList();
    }

    /** Takes over what another index has learned. What that one has not named fades. */
    public synchronized void adopt(List<TagNeed> learned) {
        if (learned.isEmpty()) return;
        List<Need> before = needs.stream().filter(Need::isDue).toList();
        for (Need need : needs) need.lookUps -= Math.ceilDiv(need.lookUps, ADOPTIONS_TO_FADE);
        learned.stream().limit(MOST_NEEDS).forEach(this::take);
        if (!before.equals(needs.stream().filter(Need::isDue).toList())) version++;
    }

    private void take(TagNeed other) {
        if (other.prefix().length == 0 || other.prefix().length > MOST_PREFIX_BYTES) return;
        Part part = other.isForCounts() ? Part.COUNTS : Part.FILTER;
        Need need = needs.stream()
                .filter(own -> own.part == part && Arrays.equals(own.prefix, other.prefix()))
                .findAny()
                .orElseGet(() -> admit(new Need(other.prefix(), part)));
        need.lookUps = Math.clamp(other.lookUps(), 0, 2 * HALF_LIFE_LOOK_UPS);
        need.misses = Math.clamp(other.misses(), 0, HALF_LIFE_MISSES);
        need.reads = Math.clamp(other.reads(), 0, need.misses);
    }

    private static byte[] encode(List<TagNeed> saved) {
        var out = ByteBuffer.allocate(Integer.BYTES + saved.size() * (2 + MOST_PREFIX_BYTES + 3 * Integer.BYTES));
        out.putInt(FILE.hashCode());
        for (TagNeed need : saved) {
            out.put((byte) need.prefix().length).put(need.prefix()).put((byte) (need.isForCounts() ? 1 : 0));
            out.putInt(need.lookUps()).putInt(need.misses()).putInt(need.reads());
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private void decode(ByteBuffer in) {
        // A checksum does not tell this file from another that has landed in its place.
        if (in.getInt() != FILE.hashCode()) return;
        while (in.hasRemaining()) {
            byte[] prefix = new byte[Byte.toUnsignedInt(in.get())];
            take(new TagNeed(prefix, in.get(prefix).get() == 1, in.getInt(), in.getInt(), in.getInt()));
        }
    }
}
