package io.kestrel.index.rocks;

import static io.kestrel.index.rocks.TableBlock.TRAILER_BYTES;
import static io.kestrel.index.rocks.TableBlock.require;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.Varints;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The blocks of a RocksDB table, read without RocksDB. Only checks do that, for which its iterator costs five times as much: no
 * answer comes from here. Checksums are left to RocksDB. For one thread.
 */
final class TableFile implements Closeable {
    interface Use<T> {
        T of(TableFile table) throws RocksDBException;
    }

    private static final int FOOTER_BYTES = 53;
    /** Where the footer has the size of the block that lists the others. That block lies just before it. */
    private static final int LIST_SIZE_AT = 13;

    private static final int VERSION_AT = 41;
    private static final int FIRST_VERSION_WITH_THAT_FOOTER = 6;
    private static final byte UNCOMPRESSED = 0;
    private static final byte LZ4 = 4;
    private static final int MOST_VARINT_BYTES = 5;
    /** The rules make blocks that a small heap has no room for. */
    private static final int MOST_HEAP_BYTES = 64 << 10;

    /** The native one leaves a copy of its library in the temporary folder at every kill. */
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();

    private final FileChannel file;
    private final long fileBytes;
    private final List<Room> rooms = new ArrayList<>();

    private TableFile(long fileBytes, FileChannel file) {
        this.file = file;
        this.fileBytes = fileBytes;
    }

    /** If it is malformed, its use may also throw {@link IndexOutOfBoundsException} or {@link LZ4Exception}. */
    static TableFile open(Path path) throws IOException {
        return new TableFile(Files.size(path), FileChannel.open(path));
    }

    @Override
    public void close() throws IOException {
        rooms.forEach(Room::free);
        file.close();
    }

    /** @throws DamagedIndexException if it is not laid out as the index's tables are */
    static <T> T read(Path path, Use<T> use) throws RocksDBException {
        try (TableFile table = open(path)) {
            return use.of(table);
        } catch (IndexOutOfBoundsException | LZ4Exception e) {
            throw new DamagedIndexException(path + " is malformed", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The block whose name begins so, such as the index or the filter. */
    @Nullable
    ByteBuffer namedBlock(String prefix) {
        var reader = new BlockReader();
        ByteBuffer footer = reader.stored(fileBytes - FOOTER_BYTES, FOOTER_BYTES);
        require(footer.getInt(VERSION_AT) >= FIRST_VERSION_WITH_THAT_FOOTER);
        int listBytes = footer.getInt(LIST_SIZE_AT);
        TableBlock entry = find(reader.read(fileBytes - FOOTER_BYTES - TRAILER_BYTES - listBytes, listBytes), prefix);
        if (entry == null) return null;
        entry.valueIsPlace();
        return reader.blockOf(entry);
    }

    ByteBuffer requiredBlock(String name) {
        if (namedBlock(name) instanceof ByteBuffer block) return block;
        throw new DamagedIndexException("a file of the index lacks its " + name);
    }

    /** A small number that describes the table, or -1 if it is absent. */
    int property(String name) {
        TableBlock entry = find(requiredBlock("rocksdb.properties"), name);
        return entry == null ? -1 : entry.value().get(0);
    }

    /** What follows the key in each entry of its index and of its list of filters. It is needed only if two blocks share a key. */
    int separatorSuffixBytes() {
        return property("rocksdb.index.key.is.user.key") == 1 ? 0 : TableEntries.SUFFIX_BYTES;
    }

    private static @Nullable TableBlock find(ByteBuffer block, String prefix) {
        for (TableBlock entry = new TableBlock().over(block); entry.next(); ) {
            if (new String(entry.key.toArray(), StandardCharsets.US_ASCII).startsWith(prefix)) return entry;
        }
        return null;
    }

    BlockReader newReader() {
        return new BlockReader();
    }

    /** Holds one block at a time. */
    final class BlockReader {
        private final Room forStored = new Room();
        private final Room forPlain = new Room();
        private final ReusedBytes header = new ReusedBytes();
        private final Varints.Reader numbers = new Varints.Reader();

        private BlockReader() {
            rooms.add(forStored);
            rooms.add(forPlain);
        }

        ByteBuffer blockOf(TableBlock index) {
            return read(index.blockOffset(), index.blockBytes());
        }

        private ByteBuffer read(long offset, int bytes) {
            require(bytes >= MOST_VARINT_BYTES);
            ByteBuffer stored = stored(offset, bytes + 1);
            if (stored.get(bytes) == UNCOMPRESSED) return stored.limit(bytes);
            require(stored.get(bytes) == LZ4);
            stored.get(0, header.resize(MOST_VARINT_BYTES), 0, MOST_VARINT_BYTES);
            int plainBytes = (int) numbers.over(header).next();
            int from = numbers.position();
            ByteBuffer plain = forPlain.take(plainBytes);
            require(DECOMPRESSOR.decompress(stored, from, bytes - from, plain, 0, plainBytes) == plainBytes);
            return plain;
        }

        private ByteBuffer stored(long offset, int bytes) {
            require(offset >= 0 && offset <= fileBytes - bytes);
            ByteBuffer target = forStored.take(bytes);
            try {
                while (target.hasRemaining()) require(file.read(target, offset + target.position()) >= 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return target;
        }
    }

    private static final class Room {
        private ByteBuffer small = ByteBuffer.allocate(0);
        private @Nullable Arena large;

        /** Ends the use of what it gave before. */
        ByteBuffer take(int bytes) {
            require(bytes > 0);
            free();
            if (bytes > MOST_HEAP_BYTES) {
                large = Arena.ofConfined();
                return large.allocate(bytes).asByteBuffer().order(LITTLE_ENDIAN);
            }
            if (bytes > small.capacity()) small = ByteBuffer.allocate(2 * bytes).order(LITTLE_ENDIAN);
            return small.clear().limit(bytes);
        }

        void free() {
            if (large != null) large.close();
            large = null;
        }
    }
}
