package io.kestrel.consensus.history;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * How far an operator's vouch has come.
 *
 * @param reason what it waits for, or why it was refused
 */
record VouchAttempt(State state, String reason) {
    static final VouchAttempt NEEDLESS = new VouchAttempt(State.NEEDLESS, "");
    static final VouchAttempt BEGUN =
            new VouchAttempt(State.BEGUN, "its base is restarting into it. No action is needed.");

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

    static VouchAttempt underWay(String reason) {
        return new VouchAttempt(State.UNDER_WAY, reason);
    }

    boolean isOver() {
        return state != State.UNDER_WAY && state != State.WAITING;
    }

    void writeTo(Encoder out) {
        out.choice(state).text(reason);
    }

    static VouchAttempt readFrom(Decoder in) {
        return new VouchAttempt(in.choice(State.values()), in.text());
    }
}
