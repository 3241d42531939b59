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
 * One bit flipped in a data folder, behind the node's back. It knows no file format, only which folder is which.
 *
 * @param inUse whether the bit is certainly part of something the node relies on, so that it must be repaired
 */
public record Flip(Path file, int offset, byte damaged, boolean inUse) {
    /** The newest segments are still being written, and may hold bytes that are no part of the log. */
    private static final int WARM_SEGMENTS = 3;

    /** Each kind of file is equally likely, however many there are of it. */
    public static Optional<Flip> anywhere(Path dataFolder, Dice dice) {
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
        return flip(file, dice, atTop || coldLog, bytes -> {
            int used = bytes.length;
            while (used > 0 && bytes[used - 1] == 0) used--;
            // Headers and trailers are small, and would otherwise hardly ever be hit.
            if (used == 0) return -1;
            int fromEdge = dice.below(Math.min(used, 64));
            return dice.percent(60) ? dice.below(used) : dice.percent(50) ? fromEdge : used - 1 - fromEdge;
        });
    }

    /** In an event's data, in the {@code share}th of {@code shares} equal parts of the cold log. */
    public static Optional<Flip> inColdEvent(Path dataFolder, int share, int shares, Dice dice) {
        List<Path> segments = liveFiles(dataFolder).stream()
                .filter(file -> file.toString().endsWith(".log"))
                .filter(file -> file.startsWith(dataFolder.resolve("log")))
                .toList();
        int each = (segments.size() - WARM_SEGMENTS) / shares;
        if (each < 1) return Optional.empty();
        return flip(segments.get(share * each + dice.below(each)), dice, true, bytes -> {
            String text = new String(bytes, StandardCharsets.ISO_8859_1);
            int mark = text.indexOf(Vocabulary.DATA_MARK, dice.below(text.length()));
            return mark >= 0 ? mark : text.indexOf(Vocabulary.DATA_MARK);
        });
    }

    /** Whether the bit has been put right, or its file replaced or set aside. */
    public boolean isGone() {
        try (var channel = FileChannel.open(file)) {
            var found = ByteBuffer.allocate(1);
            return channel.read(found, offset) < 1 || found.get(0) != damaged;
        } catch (IOException replaced) {
            return true;
        }
    }

    @Override
    public String toString() {
        return "byte " + offset + " of " + file.subpath(file.getNameCount() - 3, file.getNameCount());
    }

    private static Optional<Flip> flip(Path file, Dice dice, boolean inUse, ToIntFunction<byte[]> where) {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            var bytes = ByteBuffer.allocate((int) channel.size());
            channel.read(bytes, 0);
            int offset = where.applyAsInt(bytes.array());
            if (offset < 0) return Optional.empty();
            byte damaged = (byte) (bytes.get(offset) ^ (1 << dice.below(Byte.SIZE)));
            channel.write(ByteBuffer.wrap(new byte[] {damaged}), offset);
            return Optional.of(new Flip(file, offset, damaged, inUse));
        } catch (IOException removedMeanwhile) {
            return Optional.empty();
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
                    boolean unused = name.contains("damaged") || name.equals("lock") || name.startsWith("index/LOG");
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
