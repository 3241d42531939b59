package io.kestrel.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/** Leaves what a bit does that flips while a file's filter is built: right entries and checksums, and a wrong filter. */
final class ForgedBloomFilter {
    private static final int CRC_MASK_DELTA = 0xa282ead8;

    private ForgedBloomFilter() {}

    /** Moves an entry of a closed index into a file that was written, filter and all, for a neighbouring key. */
    static void hide(byte[] key, Path index, Path scratch) throws IOException, RocksDBException {
        hideAllBut(0, key, index, scratch);
    }

    /** The same for the rest of its value, as a flush would have appended it. A look-up still finds the first bytes. */
    static void hideAllBut(int firstBytes, byte[] key, Path index, Path scratch) throws IOException, RocksDBException {
        byte[] neighbour = key.clone();
        neighbour[key.length - 1]++;
        Path file = scratch.resolve("forged.sst");
        try (var store = new RocksStore(index, IndexOptions.TINY)) {
            byte[] value = store.call(rocks -> rocks.get(key));
            int blockBytes = write(file, neighbour, Arrays.copyOfRange(value, firstBytes, value.length));
            byte[] bytes = Files.readAllBytes(file);
            int at = new String(bytes, ISO_8859_1).indexOf(new String(neighbour, ISO_8859_1));
            System.arraycopy(key, 0, bytes, at, key.length);
            Files.write(file, withChecksum(bytes, blockBytes - Integer.BYTES));
            store.call(rocks -> {
                if (firstBytes == 0) rocks.delete(key);
                else rocks.put(key, Arrays.copyOf(value, firstBytes));
                rocks.compactRange();
                return true;
            });
            store.ingest(List.of(file.toString()));
        }
    }

    /** Returns the length of the only data block, which starts the file and ends with its checksum. */
    private static int write(Path file, byte[] key, byte[] value) throws RocksDBException {
        try (var filter = new BloomFilter(10);
                var options = new Options();
                var environment = new EnvOptions()) {
            options.setCompressionType(CompressionType.NO_COMPRESSION)
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setFormatVersion(5)
                            .setChecksumType(ChecksumType.kCRC32c)
                            .setFilterPolicy(filter));
            try (var writer = new SstFileWriter(environment, options);
                    var reader = new SstFileReader(options)) {
                writer.open(file.toString());
                writer.merge(key, value);
                writer.finish();
                reader.open(file.toString());
                return (int) reader.getTableProperties().getDataSize();
            }
        }
    }

    private static byte[] withChecksum(byte[] bytes, int at) {
        var crc = new CRC32C();
        crc.update(bytes, 0, at);
        int masked = Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK_DELTA;
        return ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(at, masked)
                .array();
    }
}
