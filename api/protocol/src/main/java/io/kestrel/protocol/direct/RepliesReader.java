package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code Replies} of one stream. The answers that a purchase gets, in a crowd too, are read here. The rest go to
 * the generated parser.
 */
public final class RepliesReader {
    public interface Handler {
        void onReply(long id, Answer answer);
    }

    // A follower names the leader in every message, so the same news comes again and again.
    private byte[] newsBytes = {};
    private Wire.Replies news = Wire.Replies.getDefaultInstance();

    /** All that the message says about the node and the cluster. The result's own replies are to be ignored. */
    public Wire.Replies news(byte[] message, int length) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        int newsFrom = length;
        int newsTo = length;
        while (in.hasMore()) {
            int from = in.offset();
            int tag = in.tag();
            in.skip(tag);
            if (tag == (Wire.Replies.REPLIES_FIELD_NUMBER << 3 | SIZED)) continue;
            newsFrom = Math.min(newsFrom, from);
            newsTo = in.offset();
        }
        if (!Arrays.equals(message, newsFrom, newsTo, newsBytes, 0, newsBytes.length)) {
            news = Wire.Replies.parser().parseFrom(message, newsFrom, newsTo - newsFrom);
            newsBytes = Arrays.copyOfRange(message, newsFrom, newsTo);
        }
        return news;
    }

    public static void replies(byte[] message, int length, Handler handler) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        while (in.hasMore()) {
            int tag = in.tag();
            if (tag == (Wire.Replies.REPLIES_FIELD_NUMBER << 3 | SIZED)) reply(in, message, handler);
            else in.skip(tag);
        }
    }

    private static void reply(ProtoReader in, byte[] message, Handler handler) throws IOException {
        int outer = in.enter();
        int from = in.offset();
        long id = 0;
        Answer answer = null;
        boolean common = true;
        while (common && in.hasMore()) {
            int tag = in.tag();
            if (tag == (Wire.Reply.ID_FIELD_NUMBER << 3 | VARINT)) {
                id = in.number();
            } else {
                answer = answer == null ? commonAnswer(in, tag) : null;
                common = answer != null;
            }
        }
        in.leave(outer);
        if (answer != null) {
            handler.onReply(id, answer);
        } else {
            Wire.Reply other = Wire.Reply.parser().parseFrom(message, from, in.offset() - from);
            handler.onReply(other.getId(), Answer.of(other));
        }
    }

    private static @Nullable Answer commonAnswer(ProtoReader in, int tag) throws IOException {
        if (tag == (Wire.Reply.READ_FIELD_NUMBER << 3 | SIZED)) return new Answer.ToRead(readResult(in));
        if (tag != (Wire.Reply.APPEND_FIELD_NUMBER << 3 | SIZED)) return null;
        AppendResult result = AppendResultReader.read(in);
        return result == null ? null : new Answer.ToAppend(List.of(result));
    }

    private static ReadResult readResult(ProtoReader in) throws IOException {
        long head = 0;
        List<Matches> matches = new ArrayList<>(4);
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.ReadResult.HEAD_FIELD_NUMBER << 3 | VARINT -> head = in.number();
                case Wire.ReadResult.MATCHES_FIELD_NUMBER << 3 | SIZED -> matches.add(EventReader.matches(in));
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new ReadResult(Position.of(head), matches);
    }
}
