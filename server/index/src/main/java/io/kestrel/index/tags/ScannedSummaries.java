package io.kestrel.index.tags;

import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import java.util.List;
import java.util.Map;

/** Summaries that several threads work out, a piece each, and that one thread then walks in order. */
public final class ScannedSummaries implements Summaries {
    private final Varints.Reader entries = new Varints.Reader();
    private final Varints.Reader summary = new Varints.Reader();
    private final ReusedBytes name = new ReusedBytes();
    private byte[] piece = {};
    private int summaryAt;

    /** For any thread. */
    public static byte[] pieceOf(List<Map.Entry<byte[], PostingBlock>> tails, IndexFiles files, long through) {
        var out = new Varints.Writer();
        var counts = new TypeCounts();
        var encoded = new Varints.Writer();
        try (var terms = new TermSummaries(files)) {
            for (Map.Entry<byte[], PostingBlock> tail : tails) {
                byte[] term = tail.getKey();
                terms.fill(term, tail.getValue(), through, counts);
                counts.writeTo(encoded.clear());
                out.add(term.length).addBytes(term, 0, term.length);
                out.add(encoded.size()).addBytes(encoded.bytes(), 0, encoded.size());
            }
        }
        return out.take();
    }

    /** Once {@link #next} has come to the end of the piece before. */
    public void goOnWith(byte[] nextPiece) {
        piece = nextPiece;
        entries.over(piece, 0, piece.length);
    }

    @Override
    public boolean next() {
        if (!entries.hasNext()) return false;
        int nameBytes = (int) entries.next();
        name.set(piece, entries.position(), nameBytes);
        entries.skip(nameBytes);
        int summaryBytes = (int) entries.next();
        summaryAt = entries.position();
        entries.skip(summaryBytes);
        return true;
    }

    @Override
    public byte[] name() {
        return name.array();
    }

    @Override
    public int nameLength() {
        return name.length();
    }

    @Override
    public void addTo(TypeCounts sum) {
        sum.addFrom(summary.over(piece, summaryAt, entries.position()));
    }
}
