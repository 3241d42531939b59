package io.kestrel.disks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A power cut for files that native code wrote, whose syncs nobody saw. It assumes the worst: that none of the latest
 * writes had been synced. That is more than a real cut could take, so it suits only files that can be made again.
 */
public final class NativePowerCut {
    private static final int SECTOR_BYTES = 512;

    private NativePowerCut() {}

    /** Each file written after {@code since} may vanish, end early or lack a sector. Returns how many were harmed. */
    public static int apply(Path folder, Instant since, RandomGenerator random) throws IOException {
        if (!Files.isDirectory(folder)) return 0;
        List<Path> files;
        try (Stream<Path> all = Files.walk(folder)) {
            files = all.filter(Files::isRegularFile).sorted().toList();
        }
        int harmed = 0;
        for (Path file : files) {
            if (Files.getLastModifiedTime(file).toInstant().isAfter(since) && random.nextInt(3) == 0) {
                harm(file, random);
                harmed++;
            }
        }
        return harmed;
    }

    private static void harm(Path file, RandomGenerator random) throws IOException {
        long size = Files.size(file);
        if (size == 0 || random.nextInt(6) == 0) {
            Files.delete(file);
            return;
        }
        // In a file that grows for long, such as a manifest, it is the end that is new.
        long at =
                random.nextBoolean() ? random.nextLong(size) : size - 1 - random.nextLong(Math.min(size, SECTOR_BYTES));
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (random.nextBoolean()) channel.truncate(at);
            else channel.write(ByteBuffer.allocate((int) Math.min(size - at, SECTOR_BYTES - at % SECTOR_BYTES)), at);
        }
    }
}
