package io.kestrel.consensus.core;

import io.kestrel.model.Member;

/** A node that offers to take a voter's place, as it last described itself. */
public record Spare(Member member, State state) {
    /** From the best choice to the worst. */
    public enum State {
        /** A read replica that is near the head. */
        READY,
        /** It has been invited, and has a voter's folder. Only a leader that is adding it sends it entries. */
        JOINING,
        /** A read replica that is not ready. It is never chosen. */
        CATCHING_UP
    }

    public String id() {
        return member.id();
    }
}
