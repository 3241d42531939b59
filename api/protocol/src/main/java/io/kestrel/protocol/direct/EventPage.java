package io.kestrel.protocol.direct;

import io.kestrel.model.Matches;
import io.kestrel.model.Position;

/**
 * A {@code Delivery} or a {@code Page}: one message of a stream of events.
 *
 * @param reach a delivery's {@code through}, or a page's {@code head}
 * @param history may be empty, except in a stream's first message
 * @param searchedTo a page's {@code searched_to}, or 0
 * @param unpackedBytes what the blocks of a message that was received were unpacked to
 */
public record EventPage(Matches matches, Position reach, String history, long searchedTo, long unpackedBytes) {
    public EventPage(Matches matches, Position reach, String history, long searchedTo) {
        this(matches, reach, history, searchedTo, 0);
    }

    public EventPage(Matches matches, Position reach, String history) {
        this(matches, reach, history, 0);
    }
}
