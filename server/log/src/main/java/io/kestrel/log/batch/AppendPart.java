package io.kestrel.log.batch;

/** What an append may carry in the {@link PrivateSection} beside its key. The order is part of the format, so add at the end. */
public enum AppendPart {
    /** A {@link FollowUpMessage}. */
    FOLLOW_UP,
    /** A {@link PickedPart}. From format 6. */
    PICKED;

    public interface Visitor {
        /** The positions are those of the append's events. */
        void part(long firstPosition, long lastPosition, byte[] bytes, int offset, int length);
    }

    static final int ALL_FLAGS = (2 << values().length) - 2;

    @SuppressWarnings("EnumOrdinal")
    int flag() {
        return 2 << ordinal();
    }
}
