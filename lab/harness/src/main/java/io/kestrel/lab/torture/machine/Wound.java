package io.kestrel.lab.torture.machine;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Vocabulary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Damage done to a data folder behind the node's back. It knows no file format, only which folder is which.
 *
 * @param before the byte that was at {@code offset}
 * @param after the byte that is there now, or -1 if there is none
 */
public record Wound(Path file, int offset, Harm harm, Cure cure, int before, int after) {
    /** The newest segments are still being written, and may hold bytes that are no part of the log. */
    static final int WARM_SEGMENTS = 3;

    private static final int PAGE_BYTES = 4_096;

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
        return inflict(segments.get(share * each + dice.below(each)), harm, Cure.RESTORE, dice, bytes -> {
            String text = new String(bytes, StandardCharsets.ISO_8859_1);
            int mark = text.indexOf(Vocabulary.DATA_MARK, dice.below(text.length()));
            return mark >= 0 ? mark : text.indexOf(Vocabulary.DATA_MARK);
        });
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
        int now = byteAt(file, offset);
        return cure == Cure.RESTORE ? now == before : now != after;
    }

    @Override
    public String toString() {
        return "%s at byte %d of %s"
                .formatted(harm, offset, file.subpath(file.getNameCount() - 3, file.getNameCount()));
    }

    /** Headers and trailers are small, and would hardly ever be hit by chance alone. */
    private static int anyUsedByte(byte[] bytes, Dice dice) {
        int used = bytes.length;
        while (used > 0 && bytes[used - 1] == 0) used--;
        if (used == 0) return -1;
        int fromEdge = dice.below(Math.min(used, 64));
        return dice.percent(60) ? dice.below(used) : dice.percent(50) ? fromEdge : used - 1 - fromEdge;
    }

    private static Optional<Wound> inflict(Path file, Harm harm, Cure cure, Dice dice, ToIntFunction<byte[]> where) {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            var bytes = ByteBuffer.allocate((int) channel.size());
            channel.read(bytes, 0);
            int offset = where.applyAsInt(bytes.array());
            if (offset < 0) return Optional.empty();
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
            return Optional.of(new Wound(file, offset, harm, cure, before, after));
        } catch (IOException removedMeanwhile) {
            return Optional.empty();
        }
    }

    private static int byteAt(Path file, int offset) {
        try (var channel = FileChannel.open(file)) {
            var found = ByteBuffer.allocate(1);
            return channel.read(found, offset) < 1 ? -1 : Byte.toUnsignedInt(found.get(0));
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
