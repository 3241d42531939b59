package io.kestrel.lab.torture.machine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of a machine's hardware. The harness writes it to a file that the node's process polls, so it outlasts a
 * restart as a full disk or a wrong clock would.
 *
 * @param syncMillis added to each sync
 */
public record Controls(Set<Ailment> ailments, int syncMillis, long clockOffsetMillis) {
    static final Controls SOUND = new Controls(Set.of(), 0, 0);
    static final int MOST_BYTES = 256;
    private static final String FILE = "controls";

    public enum Ailment {
        FULL,
        /** Writes and syncs hang. */
        STALLED,
        /** Reads of the log and of the index hang, as if nothing were cached. */
        HUNG_READS,
        /** The next sync fails. Later ones succeed, as they do on Linux, which tempts a node to try again. */
        FAILING_SYNC,
        SLOW,
        WRONG_CLOCK,
        /** See {@link WrongIndex}. */
        WRONG_INDEX;

        /** The node's process makes this file when it runs into the ailment. */
        Path markerIn(Path folder) {
            return folder.resolve("met-" + this);
        }
    }

    static Controls readFrom(Path folder) throws IOException {
        return parse(Files.readAllBytes(fileIn(folder)));
    }

    static Path fileIn(Path folder) {
        return folder.resolve(FILE);
    }

    static Controls parse(byte[] text) {
        List<String> lines = new String(text, StandardCharsets.UTF_8).lines().toList();
        Set<Ailment> ailments = lines.stream().skip(2).map(Ailment::valueOf).collect(Collectors.toSet());
        return new Controls(ailments, Integer.parseInt(lines.get(0)), Long.parseLong(lines.get(1)));
    }

    void writeTo(Path folder) throws IOException {
        List<String> lines = Stream.concat(Stream.of(syncMillis, clockOffsetMillis), ailments.stream())
                .map(String::valueOf)
                .toList();
        Path draft = Files.write(Files.createDirectories(folder).resolve(FILE + ".new"), lines);
        Files.move(draft, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    public Controls with(Ailment ailment) {
        return new Controls(
                Stream.concat(ailments.stream(), Stream.of(ailment)).collect(Collectors.toSet()),
                syncMillis,
                clockOffsetMillis);
    }

    Controls without(Ailment ailment) {
        return new Controls(
                ailments.stream().filter(other -> other != ailment).collect(Collectors.toSet()),
                syncMillis,
                clockOffsetMillis);
    }

    public Controls withSyncMillis(int millis) {
        return new Controls(ailments, millis, clockOffsetMillis);
    }

    public Controls withClockOffsetMillis(long millis) {
        return new Controls(ailments, syncMillis, millis);
    }
}
