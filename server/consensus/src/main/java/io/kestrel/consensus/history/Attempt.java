package io.kestrel.consensus.history;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * How far an operator's vouch has come.
 *
 * @param reason what it waits for, or why it was refused
 */
record Attempt(State state, String reason) {
    static final Attempt NEEDLESS = new Attempt(State.NEEDLESS, "");
    static final Attempt BEGUN = new Attempt(State.BEGUN, "its base is restarting into it. No action is needed.");

    /** The status names them, and the command line goes by them. */
    enum State {
        /** It should begin within seconds. */
        UNDER_WAY,
        /** It needs more voters, or another word. */
        WAITING,
        BEGUN,
        NEEDLESS,
        REFUSED
    }

    static Attempt underWay(String reason) {
        return new Attempt(State.UNDER_WAY, reason);
    }

    boolean isOver() {
        return state != State.UNDER_WAY && state != State.WAITING;
    }

    void writeTo(Encoder out) {
        out.choice(state).text(reason);
    }

    static Attempt readFrom(Decoder in) {
        return new Attempt(in.choice(State.values()), in.text());
    }
}
