package io.kestrel.node.consumer;

/**
 * A message that its {@link Dispatcher} holds in memory.
 *
 * <pre>
 * BLOCKED -> READY      it is the first on each of its order keys
 * READY   -> LEASED     a node has taken it for a worker
 * LEASED  -> READY      its time is up, or it was given back. After its time the receipt still holds, until the next is made.
 * LEASED  -> DELAYED    it was given back with a delay, after which it is READY
 * LEASED  -> SETTLING   it was acknowledged or parked. It keeps its order keys until that has committed, and is then forgotten.
 * LEASED  -> HELD       a strict consumer has parked it. It keeps its order keys, and is READY once it is replayed.
 * HELD    -> gone       it is {@linkplain HeldMessages evicted}. Once it is replayed, a refill brings it in again.
 * any     -> SPENT      in place of READY or DELAYED, if maxAttempts has been lowered to its failures. It is about to be parked.
 * </pre>
 */
final class OpenMessage {
    enum State {
        BLOCKED,
        READY,
        LEASED,
        DELAYED,
        SPENT,
        HELD,
        SETTLING
    }

    /** How far the newest delivery has come. Only one that has reached a worker is an attempt. */
    enum Delivery {
        /** Neither its node nor its worker has confirmed it. */
        OFFERED,
        HANDED_OVER,
        /** It has been counted as a failed attempt. */
        TIMED_OUT
    }

    static final long NO_RECEIPT = 0;

    /** It lacks its order keys while its {@link MemoryShare} has no room for them. */
    MessageOutline outline;

    final long position;
    State state = State.BLOCKED;
    /** On how many of its order keys another message comes first. */
    int keysAwaited;

    Delivery delivery = Delivery.OFFERED;
    int failures;
    /** How many of its offers have run out. */
    int lostOffers;
    /** It keeps timing out, so it may be what kills its workers. */
    boolean isSuspect;
    /** A named worker has confirmed its newest delivery, so that worker's silence would show a crash. */
    boolean hasNamedWorker;
    /** See {@link LoneAttempts}. */
    boolean mustRunAlone;
    /** Of the one receipt that holds for it. */
    long serial = NO_RECEIPT;
    /** It may not go out before it is due. After a change of leader, such a message can be BLOCKED by a replayed one. */
    boolean hasDelay;
    /** While it is LEASED or has a delay. */
    long dueNanos;

    OpenMessage(MessageOutline outline) {
        this.outline = outline;
        this.position = outline.first();
    }

    Lease lease() {
        return new Lease(position, serial);
    }
}
