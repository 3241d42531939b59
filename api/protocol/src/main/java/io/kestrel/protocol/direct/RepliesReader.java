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
 * Reads the {@code Replies} of one stream. Only the two commonest answers, Committed and a read's result, are read here.
 * Everything else goes to the generated parser.
 */
public final class RepliesReader {
    public record Reply(long id, Answer answer) {}

    /** @param news all that the message says about the node and the cluster; its own replies are to be ignored */
    public record Message(List<Reply> replies, Wire.Replies news) {}

    // A follower names the leader in every message, so the same news comes again and again.
    private byte[] newsBytes = {};
    private Wire.Replies news = Wire.Replies.getDefaultInstance();

    public Message read(byte[] message) throws IOException {
        ProtoReader in = new ProtoReader(message);
        List<Reply> replies = new ArrayList<>(2);
        int newsFrom = message.length;
        int newsTo = message.length;
        while (in.hasMore()) {
            int from = in.offset();
            int tag = in.tag();
            if (tag == (Wire.Replies.REPLIES_FIELD_NUMBER << 3 | SIZED)) {
                replies.add(reply(in, message));
            } else {
                in.skip(tag);
                newsFrom = Math.min(newsFrom, from);
                newsTo = in.offset();
            }
        }
        if (!Arrays.equals(message, newsFrom, newsTo, newsBytes, 0, newsBytes.length)) {
            news = Wire.Replies.parser().parseFrom(message, newsFrom, newsTo - newsFrom);
            newsBytes = Arrays.copyOfRange(message, newsFrom, newsTo);
        }
        return new Message(replies, news);
    }

    private static Reply reply(ProtoReader in, byte[] message) throws IOException {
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
        if (answer != null) return new Reply(id, answer);
        Wire.Reply other = Wire.Reply.parser().parseFrom(message, from, in.offset() - from);
        return new Reply(other.getId(), Answer.of(other));
    }

    private static @Nullable Answer commonAnswer(ProtoReader in, int tag) throws IOException {
        if (tag == (Wire.Reply.READ_FIELD_NUMBER << 3 | SIZED)) return new Answer.ToRead(readResult(in));
        if (tag != (Wire.Reply.APPEND_FIELD_NUMBER << 3 | SIZED)) return null;
        int outer = in.enter();
        boolean isCommitted = in.hasMore() && in.tag() == (Wire.AppendResult.COMMITTED_FIELD_NUMBER << 3 | SIZED);
        AppendResult committed = isCommitted ? committed(in) : null;
        boolean alone = !in.hasMore();
        in.leave(outer);
        return committed != null && alone ? new Answer.ToAppend(List.of(committed)) : null;
    }

    private static AppendResult committed(ProtoReader in) throws IOException {
        long first = 0;
        long last = 0;
        boolean duplicate = false;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Committed.FIRST_FIELD_NUMBER << 3 | VARINT -> first = in.number();
                case Wire.Committed.LAST_FIELD_NUMBER << 3 | VARINT -> last = in.number();
                case Wire.Committed.DUPLICATE_FIELD_NUMBER << 3 | VARINT -> duplicate = in.number() != 0;
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new AppendResult.Committed(Position.of(first), Position.of(last), duplicate);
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
