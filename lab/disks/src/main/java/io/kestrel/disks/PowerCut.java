package io.kestrel.disks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Takes away what a killed node never synced, from the records that {@link Unsynced} left behind. */
public final class PowerCut {
    private static final int SECTOR_BYTES = 512;

    /** Which of the unsynced writes reached the disk all the same. */
    public enum Survivors {
        NONE,
        /** The earlier ones, and the next up to some byte. */
        A_PREFIX,
        /** Any sectors, as when a disk reorders its writes. */
        RANDOM_SECTORS
    }

    private record Write(long offset, long length, long formerSize, byte[] formerBytes) {}

    private record Piece(long offset, byte[] bytes) {}

    private PowerCut() {}

    /** Returns the number of writes and directory changes that were still unsynced. */
    public static int apply(Path undoFolder, Survivors survivors, RandomGenerator random) throws IOException {
        if (!Files.isDirectory(undoFolder)) return 0;
        int unsynced = 0;
        try (var undoFiles = Files.newDirectoryStream(undoFolder, Unsynced.FILE + "*")) {
            for (Path undoFile : undoFiles) {
                String id = undoFile.getFileName().toString().substring(Unsynced.FILE.length());
                List<Write> writes = readWrites(undoFile);
                if (!writes.isEmpty()) undo(writes, undoFolder.resolve(Unsynced.LINK + id), survivors, random);
                unsynced += writes.size();
            }
        }
        List<NameChange> changes = NameChange.allIn(undoFolder);
        int kept = survivors == Survivors.NONE ? 0 : random.nextInt(changes.size() + 1);
        for (NameChange change : changes.subList(kept, changes.size()).reversed()) change.undo();
        try (var records = Files.newDirectoryStream(undoFolder)) {
            for (Path record : records) Files.delete(record);
        }
        return unsynced + changes.size();
    }

    private static List<Write> readWrites(Path undoFile) throws IOException {
        var records = ByteBuffer.wrap(Files.readAllBytes(undoFile));
        var writes = new ArrayList<Write>();
        if (records.limit() <= Unsynced.HEADER_BYTES) return writes;
        records.position((int) records.getLong());
        // A record that the kill cut short belongs to a write that never began.
        while (records.remaining() >= 3 * Long.BYTES + Integer.BYTES) {
            long offset = records.getLong();
            long length = records.getLong();
            long formerSize = records.getLong();
            int saved = records.getInt();
            if (saved > records.remaining()) break;
            var formerBytes = new byte[saved];
            records.get(formerBytes);
            writes.add(new Write(offset, length, formerSize, formerBytes));
        }
        return writes;
    }

    private static void undo(List<Write> writes, Path link, Survivors survivors, RandomGenerator random)
            throws IOException {
        try (var file = FileChannel.open(link, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            int firstLost = survivors == Survivors.A_PREFIX ? random.nextInt(writes.size()) : 0;
            var surviving = new ArrayList<Piece>();
            if (survivors == Survivors.RANDOM_SECTORS) {
                for (Write write : writes) surviving.addAll(randomSectors(file, write, random));
            }
            for (int i = writes.size() - 1; i >= firstLost; i--) {
                Write write = writes.get(i);
                if (survivors == Survivors.A_PREFIX && i == firstLost) {
                    surviving.add(piece(file, write.offset(), write.offset() + random.nextLong(write.length() + 1)));
                }
                file.truncate(write.formerSize());
                file.write(ByteBuffer.wrap(write.formerBytes()), write.offset());
            }
            for (Piece piece : surviving) file.write(ByteBuffer.wrap(piece.bytes()), piece.offset());
        }
    }

    private static List<Piece> randomSectors(FileChannel file, Write write, RandomGenerator random) throws IOException {
        var pieces = new ArrayList<Piece>();
        long end = write.offset() + write.length();
        for (long from = write.offset(); from < end; ) {
            long until = Math.min(end, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (random.nextBoolean()) pieces.add(piece(file, from, until));
            from = until;
        }
        return pieces;
    }

    private static Piece piece(FileChannel file, long from, long until) throws IOException {
        var bytes = ByteBuffer.allocate((int) Math.max(0, Math.min(until, file.size()) - from));
        file.read(bytes, from);
        return new Piece(from, bytes.array());
    }
}
