package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The pieces that the tree's messages share. */
final class TreeCodec {
    private TreeCodec() {}

    static void member(Member member, Encoder out) {
        out.member(member);
    }

    /** Reads one zone for each. */
    static List<Member> withZones(List<Member> members, Decoder in) {
        return members.stream().map(member -> member.withZone(in.text())).toList();
    }

    static void fingerprint(Fingerprint fingerprint, Encoder out) {
        out.fingerprint(fingerprint);
    }

    static Fingerprint readFingerprint(Decoder in) {
        return in.fingerprint();
    }

    static void entry(LogEntry entry, Encoder out) {
        out.number(entry.index()).number(entry.term()).choice(entry.kind()).bytes(entry.payload());
    }

    static void piece(EntryPiece piece, Encoder out) {
        out.number(piece.index()).number(piece.term());
        out.number(piece.payloadBytes()).number(piece.offset()).bytes(piece.toArray());
    }

    static EntryPiece readPiece(Decoder in) {
        return new EntryPiece(in.number(), in.number(), readSize(in), readSize(in), in.slice());
    }

    static int readSize(Decoder in) {
        long bytes = in.number();
        if (bytes < 0 || bytes > PeerNetwork.MAX_MESSAGE_BYTES)
            throw new MalformedException("no entry has " + bytes + " bytes");
        return (int) bytes;
    }

    static <T> void optional(Encoder out, @Nullable T value, BiConsumer<T, Encoder> writer) {
        out.flag(value != null);
        if (value != null) writer.accept(value, out);
    }

    static <T> void list(Encoder out, List<T> values, BiConsumer<T, Encoder> writer) {
        out.number(values.size());
        for (T value : values) writer.accept(value, out);
    }

    static <T> List<T> list(Decoder in, Function<Decoder, T> reader) {
        List<T> values = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) values.add(reader.apply(in));
        return values;
    }
}
