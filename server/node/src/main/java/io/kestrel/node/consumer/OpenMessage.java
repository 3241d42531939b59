package io.kestrel.node.consumer;

/**
 * A message that its {@link Dispatcher} holds in memory.
 *
 * <pre>
 * BLOCKED -> READY      it is the first on each of its order keys
 * READY   -> LEASED     a worker has received it
 * LEASED  -> READY      its time is up, or it was given back. After its time the receipt still holds, until the next is made.
 * LEASED  -> DELAYED    it was given back with a delay, after which it is READY
 * LEASED  -> SETTLING   it was acknowledged or parked. It keeps its order keys until that has committed, and is then forgotten.
 * LEASED  -> HELD       a strict consumer has parked it. It keeps its order keys, and is READY once it is replayed.
 * </pre>
 */
final class OpenMessage {
    enum State {
        BLOCKED,
        READY,
        LEASED,
        DELAYED,
        HELD,
        SETTLING
    }

    static final long NO_RECEIPT = 0;

    /** It lacks its order keys while its {@link MemoryShare} has no room for them. */
    MessageOutline outline;

    final long position;
    State state = State.BLOCKED;
    /** On how many of its order keys another message comes first. */
    int keysAwaited;

    int failures;
    /** It keeps timing out, so it may be what kills its workers. */
    boolean isSuspect;
    /** Of the one receipt that holds for it. */
    long serial = NO_RECEIPT;
    /** While it is LEASED or DELAYED. */
    long dueNanos;

    OpenMessage(MessageOutline outline) {
        this.outline = outline;
        this.position = outline.first();
    }
}
