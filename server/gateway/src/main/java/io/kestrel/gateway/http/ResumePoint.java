package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.Numbering;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Cursors;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.FromWire;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader of server-sent events has come to. An {@code EventSource} sends back nothing but an event's id, so that is
 * {@code HISTORY:POSITION}. An id with no event, {@code HISTORY.TERM:POSITION}, follows each delivery, and proves to a later
 * history that a vouch has kept it.
 *
 * @param history null if the reader gave only a cursor
 * @param term of an entry that was committed at or after that position, or 0
 */
record ResumePoint(@Nullable UUID history, long term, Position after) {
    static final String LAST_EVENT_ID = "Last-Event-ID";
    private static final char SEPARATOR = ':';
    private static final char BEFORE_TERM = '.';
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    static ResumePoint of(Request request, Numbering numbering) {
        ResumePoint sent = asSent(request);
        return sent.history != null && !Cursors.isBeyondPositions(sent.after.value())
                ? sent
                : new ResumePoint(sent.history, sent.term, numbering.position("after", sent.after));
    }

    /** A client that reconnects repeats its first URL, so the header wins. */
    private static ResumePoint asSent(Request request) {
        var inUrl = parse(
                "history",
                Objects.requireNonNullElse(request.parameter("history"), ""),
                Objects.requireNonNullElse(request.position("after"), Position.START));
        String id = request.header(LAST_EVENT_ID);
        if (id.isEmpty()) return inUrl;
        int separator = id.indexOf(SEPARATOR);
        if (separator == 0)
            throw InvalidRequestException.malformed(LAST_EVENT_ID, "must be an event's id, or a cursor");
        Position after = Position.of(Request.wholeNumber(LAST_EVENT_ID, id.substring(separator + 1)));
        return separator < 0
                ? new ResumePoint(inUrl.history, 0, after)
                : parse(LAST_EVENT_ID, id.substring(0, separator), after);
    }

    private static ResumePoint parse(String field, String history, Position after) {
        int dot = history.indexOf(BEFORE_TERM);
        if (dot <= 0) return new ResumePoint(FromWire.uuid(field, history), 0, after);
        return new ResumePoint(
                FromWire.uuid(field, history.substring(0, dot)),
                Request.wholeNumber(field, history.substring(dot + 1)),
                after);
    }

    String id() {
        return history + (term > 0 ? BEFORE_TERM + Long.toString(term) : "") + SEPARATOR + after;
    }

    /** The start of the id of each event in that history. */
    static String idPrefix(UUID history) {
        return history.toString() + SEPARATOR;
    }

    /** Returns the node's history, if this reader may carry on in it. */
    UUID requireValidAt(Call call) {
        if (!(call.history() instanceof UUID current))
            throw new UnavailableException("this node has not joined a cluster yet", RETRY_AFTER);
        if (history == null || history.equals(current)) return current;
        // One status decides. A second look could find the node ready, and turn a sound reader away for good.
        NodeStatus status = call.status();
        if (!status.ready() || !current.equals(status.history()))
            throw new UnavailableException(
                    "this node is not ready, and its history is " + current + ", not " + history, RETRY_AFTER);
        boolean follows = Ancestor.named(history, status.ancestors())
                .filter(ancestor -> ancestor.allowsReader(after, term))
                .isPresent();
        if (!follows) call.requireHistory(history);
        return current;
    }
}
