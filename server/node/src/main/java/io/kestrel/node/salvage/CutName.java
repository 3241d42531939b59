package io.kestrel.node.salvage;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name of a {@link CutFile}, such as {@code 41-57.93.HASH.lost}. It holds the alarm, so that no damage to the content can end that.
 *
 * @param index of the last batch that was known to be committed, or of the last of all if none was
 * @param hash that batch's
 * @param unsettled what the check needs if none was known to be committed. It follows the hash, as in {@code HASH.88-3.unchecked}.
 */
public record CutName(
        long firstPosition,
        long lastPosition,
        long index,
        String hash,
        @Nullable UnsettledSuffix unsettled,
        State state) {
    /**
     * <pre>
     * UNCHECKED -> KEPT     the log has caught up, and holds the same batches again or shows that they never committed
     * UNCHECKED -> LOST     it has caught up, and does neither
     * LOST      -> CLEARED  an operator has dealt with it
     * </pre>
     */
    public enum State {
        /** Nothing in it is known to be both committed and gone. */
        KEPT,
        UNCHECKED,
        LOST,
        CLEARED
    }

    private static final Pattern NAME = Pattern.compile(
            "(\\d{1,18})-(\\d{1,18})\\.(\\d{1,18})\\.([0-9a-f]+)(?:\\.(\\d{1,18})-(\\d{1,18}))?\\.(kept|unchecked|lost|cleared)");

    public static Path folderIn(Path dataFolder) {
        return dataFolder.resolve("cut");
    }

    /** Null if it is another file. */
    public static @Nullable CutName of(Path file) {
        var name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) return null;
        return new CutName(
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(3)),
                name.group(4),
                name.group(5) == null
                        ? null
                        : new UnsettledSuffix(Long.parseLong(name.group(5)), Long.parseLong(name.group(6))),
                State.valueOf(name.group(7).toUpperCase(Locale.ROOT)));
    }

    /** By their first position. */
    public static List<CutName> allIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) return List.of();
        try (Stream<Path> files = Files.list(folder)) {
            return files.flatMap(file -> Stream.ofNullable(of(file)))
                    .sorted(Comparator.comparingLong(CutName::firstPosition))
                    .toList();
        }
    }

    public Path in(Path folder) {
        return folder.resolve(firstPosition + "-" + lastPosition + "." + index + "." + hash + "."
                + (unsettled == null ? "" : unsettled.afterIndex() + "-" + unsettled.lastTerm() + ".")
                + state.name().toLowerCase(Locale.ROOT));
    }

    /** Renames the file for good, and returns where it now is. */
    public Path moveTo(State next, Path folder) throws IOException {
        return moveTo(null, next, folder);
    }

    Path moveTo(@Nullable UnsettledSuffix suffix, State next, Path folder) throws IOException {
        Path moved = new CutName(firstPosition, lastPosition, index, hash, suffix, next).in(folder);
        Disk.rename(in(folder), moved);
        Disk.syncOnce(() -> Disk.syncDirectory(Objects.requireNonNull(moved.getParent())));
        return moved;
    }

    String contents() {
        return lastPosition < firstPosition
                ? "rule changes or closed keys after position " + lastPosition
                : "the events at positions %d to %d".formatted(firstPosition, lastPosition);
    }
}
