package io.kestrel.archive;

import io.kestrel.log.batch.ChainHead;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint of one voter's index. This much is in the name of its list of files, which sorts by position.
 *
 * @param end the last batch that it holds
 * @param takenMillis by the clock of that voter
 */
public record ArchivedIndex(ChainHead end, long takenMillis, String node) {
    /**
     * One of its files. A voter's checkpoints share those that have not changed.
     *
     * @param endChecksum of its last bytes, to tell files of one name apart
     */
    public record File(String name, long bytes, int endChecksum) {
        String objectName() {
            return CheckedName.of(bytes + "." + endChecksum + "." + name);
        }

        static @Nullable File parse(String objectName) {
            return CheckedName.fieldsOf(objectName, 3) instanceof String[] fields
                            && fields[2].matches("[A-Za-z0-9][A-Za-z0-9._-]*")
                    ? new File(fields[2], Long.parseLong(fields[0]), Integer.parseInt(fields[1]))
                    : null;
        }
    }

    String name() {
        byte[] head = end.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array();
        return CheckedName.of(String.join(
                ".",
                CheckedName.padded(end.position()),
                Long.toString(takenMillis),
                HexFormat.of().formatHex(head),
                node));
    }

    static @Nullable ArchivedIndex parse(String name) {
        if (!(CheckedName.fieldsOf(name, 4) instanceof String[] fields)) return null;
        return new ArchivedIndex(
                ChainHead.readFrom(ByteBuffer.wrap(HexFormat.of().parseHex(fields[2]))),
                Long.parseLong(fields[1]),
                fields[3]);
    }
}
