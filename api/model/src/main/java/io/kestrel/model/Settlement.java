package io.kestrel.model;

import java.util.List;

/**
 * What came of retrying or dismissing a declined follow-up.
 *
 * @param duplicate whether an earlier call had settled it, so that this one changed nothing
 * @param explanation a sentence for people
 * @param later if it is {@link Outcome#OVERTAKEN}: the first few of its tags that later events carry, the rarest first
 */
public record Settlement(Outcome outcome, boolean duplicate, String explanation, List<LaterEvents> later) {
    public enum Outcome {
        /** Its events are in the log. */
        COMMITTED,
        /** An event matches its {@code unless}, so the retry has dismissed it. */
        DROPPED,
        /** It will never commit. */
        DISMISSED,
        /** A rule declines it still. It stays listed. */
        DECLINED,
        /** Later events carry its tags, and the retry was not forced. It stays listed. */
        OVERTAKEN
    }

    /**
     * The events with a tag that came after the follow-up's append.
     *
     * @param latest the last few of them, in the log's order
     */
    public record LaterEvents(String tag, long count, List<LaterEvent> latest) {
        public LaterEvents {
            latest = List.copyOf(latest);
        }
    }

    public record LaterEvent(Position position, String type) {}

    public Settlement {
        later = List.copyOf(later);
    }

    public Settlement(Outcome outcome, boolean duplicate, String explanation) {
        this(outcome, duplicate, explanation, List.of());
    }
}
