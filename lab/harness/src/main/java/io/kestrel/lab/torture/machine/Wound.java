package io.kestrel.lab.torture.machine;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Damage done to a data folder behind the node's back. It knows which folder is which, and how to find an event in a segment.
 *
 * @param before the byte that was at {@code offset}
 * @param after the byte that is there now, or -1 if there is none
 * @param compressed the file as it was, if it was a compressed segment. No single byte of that comes back.
 */
public record Wound(
        Path file,
        int offset,
        Harm harm,
        Cure cure,
        int before,
        int after,
        @Nullable SegmentImage compressed) {
    /** The newest segments are still being written, and may hold bytes that are no part of the log. */
    static final int WARM_SEGMENTS = 3;

    private static final int PAGE_BYTES = 4_096;

    private static final Duration TIME_TO_COMPRESS = Duration.ofSeconds(10);

    private interface Aim {
        /** -1 if there is nothing to hit. */
        int offsetIn(byte[] file) throws IOException;
    }

    public enum Harm {
        FLIPPED,
        ZEROED,
        CUT_OFF,
        DELETED
    }

    /** What the node must do about it. */
    public enum Cure {
        /** Perhaps nothing: the byte may not be in use. */
        UNKNOWN,
        /** Mend the file, replace it or set it aside. */
        REMOVE,
        /** Bring the very byte back, since it is part of a committed event. */
        RESTORE
    }

    /** A flipped bit. Each kind of file is equally likely, however many there are of it. */
    public static Optional<Wound> anywhere(Path dataFolder, Dice dice) {
        Map<String, List<Path>> byKind = liveFiles(dataFolder).stream()
                .collect(Collectors.groupingBy(
                        file -> dataFolder.relativize(file).toString().replaceAll("\\d+", "#"),
                        TreeMap::new,
                        Collectors.toList()));
        if (byKind.isEmpty()) return Optional.empty();
        List<Path> kind = dice.oneOf(List.copyOf(byKind.values()));
        int age = dice.percent(40) ? 0 : dice.below(kind.size());
        Path file = kind.get(kind.size() - 1 - age);
        boolean atTop = dataFolder.equals(file.getParent());
        boolean coldLog = file.startsWith(dataFolder.resolve("log")) && age >= WARM_SEGMENTS;
        return inflict(
                file,
                Harm.FLIPPED,
                atTop || coldLog ? Cure.REMOVE : Cure.UNKNOWN,
                dice,
                bytes -> anyUsedByte(bytes, dice));
    }

    /** At an event, in the {@code share}th of {@code shares} equal parts of the cold log. */
    public static Optional<Wound> inColdEvent(Path dataFolder, int share, int shares, Dice dice) {
        List<Path> segments = liveFiles(dataFolder).stream()
                .filter(file -> file.startsWith(dataFolder.resolve("log"))
                        && file.toString().endsWith(".log"))
                .toList();
        int each = (segments.size() - WARM_SEGMENTS) / shares;
        if (each < 1) return Optional.empty();
        Harm harm = dice.percent(50) ? Harm.FLIPPED : dice.oneOf(List.of(Harm.values()));
        Path file = segments.get(share * each + dice.below(each));
        Aim atAnEvent = bytes -> new SegmentImage(bytes).anyByteOfAnEvent(dice);
        Optional<Wound> wound = inflict(file, harm, Cure.RESTORE, dice, atAnEvent);
        return wound.filter(Wound::wasOvertaken).isPresent()
                ? inflict(file, harm, Cure.RESTORE, dice, atAnEvent)
                : wound;
    }

    /** Among the data of one of the index's tables, which comes first in the file. */
    public static Optional<Wound> inIndex(Path dataFolder, Dice dice) {
        Path index = dataFolder.resolve("index");
        List<Path> tables = liveFiles(dataFolder).stream()
                .filter(file ->
                        index.equals(file.getParent()) && file.toString().endsWith(".sst"))
                .toList();
        if (tables.isEmpty()) return Optional.empty();
        return inflict(dice.oneOf(tables), Harm.FLIPPED, Cure.REMOVE, dice, bytes -> dice.below(bytes.length / 8 + 1));
    }

    public boolean isHealed() {
        if (compressed != null) {
            try {
                return SegmentImage.of(file).restores(compressed);
            } catch (IOException beingReplaced) {
                return false;
            }
        }
        int now = byteAt(file, offset);
        return cure == Cure.RESTORE ? now == before : now != after;
    }

    @Override
    public String toString() {
        return "%s at byte %d of %s%s"
                .formatted(
                        harm,
                        offset,
                        compressed == null ? "" : "the compressed ",
                        file.subpath(file.getNameCount() - 3, file.getNameCount()));
    }

    /** A compression that had read the file before the damage replaces it with a sound one, and nobody is the wiser. */
    private boolean wasOvertaken() {
        if (compressed != null) return false;
        Path draft = SegmentRewrite.toCompress(file).draft();
        Patience.within(TIME_TO_COMPRESS, () -> !Files.exists(draft));
        try (var now = SegmentFile.open(file)) {
            return now.isCompressed();
        } catch (IOException deleted) {
            return false;
        }
    }

    /** Headers and trailers are small, and would hardly ever be hit by chance alone. */
    private static int anyUsedByte(byte[] bytes, Dice dice) {
        int used = bytes.length;
        while (used > 0 && bytes[used - 1] == 0) used--;
        if (used == 0) return -1;
        int fromEdge = dice.below(Math.min(used, 64));
        return dice.percent(60) ? dice.below(used) : dice.percent(50) ? fromEdge : used - 1 - fromEdge;
    }

    private static Optional<Wound> inflict(Path file, Harm harm, Cure cure, Dice dice, Aim where) {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            var bytes = ByteBuffer.allocate((int) channel.size());
            channel.read(bytes, 0);
            int offset = where.offsetIn(bytes.array());
            if (offset < 0) return Optional.empty();
            SegmentImage image = isSegment(file) ? new SegmentImage(bytes.array()) : null;
            int before = Byte.toUnsignedInt(bytes.get(offset));
            int after = switch (harm) {
                case FLIPPED -> before ^ (1 << dice.below(Byte.SIZE));
                case ZEROED -> 0;
                case CUT_OFF, DELETED -> -1;
            };
            switch (harm) {
                case FLIPPED -> channel.write(ByteBuffer.wrap(new byte[] {(byte) after}), offset);
                case ZEROED -> channel.write(ByteBuffer.allocate(Math.min(PAGE_BYTES, bytes.limit() - offset)), offset);
                case CUT_OFF -> channel.truncate(offset);
                case DELETED -> Files.delete(file);
            }
            return Optional.of(new Wound(
                    file, offset, harm, cure, before, after, image != null && image.isCompressed() ? image : null));
        } catch (IOException removedMeanwhile) {
            return Optional.empty();
        }
    }

    private static boolean isSegment(Path file) {
        return Segment.named(file).isPresent();
    }

    /** In the plain form, since a segment may have been compressed since. Any other file is read as it is. */
    private static int byteAt(Path file, int offset) {
        try (var open = SegmentFile.open(file)) {
            byte[] found = new byte[1];
            return open.read(offset, found, 0) < 1 ? -1 : Byte.toUnsignedInt(found[0]);
        } catch (IOException noSuchFile) {
            return -1;
        }
    }

    /** In order of name, which for numbered files is their age. The node may be adding and removing files meanwhile. */
    private static List<Path> liveFiles(Path dataFolder) {
        var files = new TreeSet<Path>();
        try {
            Files.walkFileTree(dataFolder, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    String name = dataFolder.relativize(file).toString();
                    boolean unused = name.contains("damaged")
                            || name.endsWith(".new")
                            || name.equals("lock")
                            || name.startsWith("index/LOG");
                    if (attributes.size() > 0 && !unused) files.add(file);
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException removedMeanwhile) {
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return List.copyOf(files);
    }
}
