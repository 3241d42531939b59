package io.kestrel.lab.bench.interfaces;

import java.util.List;

/** A row of the table for each interface. To add one, see lab/harness/README.md. */
interface Operation<C extends Call> {
    String name();

    /** Whether only Kestrel's own API has it, and not UmaDB's protocol. */
    default boolean isNative() {
        return false;
    }

    C next();

    /** Tells the ledger what the log must now hold, and which answers are wrong. There is one for each call. */
    void check(List<C> calls, List<Answer> answers);
}
