package io.kestrel.node.admission;

import org.jspecify.annotations.Nullable;

/**
 * What one thing holds of the {@link MemoryAccount}. It counts references, because an answer does not free a request: one
 * that timed out may still sit in a queue. Whoever keeps the request beyond the call that handed it over retains its charge.
 */
public final class Charge {
    /** For the node's own calls, and for callers in the same process. */
    public static final Charge NONE = new Charge(null);

    /** A request exists three times over: as it arrived, decoded, and encoded for the log. */
    private static final int COPIES = 3;
    /** Two bytes on the wire can decode to a string or a list, with its header and its slot. */
    private static final int FIELD_BYTES = 64;
    /** Futures, queue entries and a short answer. */
    private static final int REQUEST_BYTES = 768;

    private final MemoryAccount.@Nullable Share share;
    private volatile long bytes;
    private volatile boolean abandoned;
    private int references = 1;
    private long reservedBytes;
    private boolean overdrawn;

    Charge(MemoryAccount.@Nullable Share share) {
        this.share = share;
    }

    /** What a request holds once it is decoded, the bytes that it arrived as included. */
    public static long ofRequest(long wireBytes, long fields) {
        return REQUEST_BYTES + COPIES * wireBytes + ofFields(fields);
    }

    public static long ofFields(long fields) {
        return FIELD_BYTES * fields;
    }

    public long bytes() {
        return bytes;
    }

    /** Asks for room before it is taken. After the last release there is none. */
    public boolean tryGrow(long moreBytes) {
        if (share == null || moreBytes <= 0) return true;
        synchronized (this) {
            if (references == 0) return false;
            if (overdrawn) {
                if (!share.fitsOverdraft(bytes + moreBytes)) return false;
            } else if (!share.hasRoomFor(moreBytes)) {
                if (!share.tryOverdraw(this, moreBytes)) return false;
                share.add(-bytes);
                overdrawn = true;
            }
            resize(bytes + moreBytes);
            return true;
        }
    }

    /** Takes room ahead of time, for what cannot be refused by the time that it exists. */
    public boolean tryReserve(long moreBytes) {
        if (share == null || moreBytes <= 0) return true;
        synchronized (this) {
            if (!tryGrow(moreBytes)) return false;
            reservedBytes += moreBytes;
            return true;
        }
    }

    /** Like {@link #tryGrow}, but it first uses up what was reserved. */
    public boolean tryGrowIntoReserve(long moreBytes) {
        if (share == null || moreBytes <= 0) return true;
        synchronized (this) {
            if (!tryGrow(moreBytes - reservedBytes)) return false;
            reservedBytes = Math.max(0, reservedBytes - moreBytes);
            return true;
        }
    }

    /** Whether a writer's charge could grow so far if the node had nothing else to do. */
    public boolean couldGrow(long moreBytes) {
        return share == null || share.fitsOverdraft(bytes + moreBytes);
    }

    /** The most for which {@link #couldGrow} holds. */
    public long mostGrowth() {
        return share == null ? Long.MAX_VALUE : Math.max(0, share.largestOverdraft() - bytes);
    }

    /** Records what is held already, with or without room. What then asks for room is refused the sooner. */
    public void resize(long newBytes) {
        if (share == null || newBytes == bytes) return;
        synchronized (this) {
            if (references == 0) return;
            if (!overdrawn) {
                share.add(newBytes - bytes);
            } else if (newBytes == 0) {
                share.repayOverdraft();
                overdrawn = false;
            }
            bytes = newBytes;
        }
    }

    /** Does nothing after the last release. */
    public Charge retain() {
        if (share == null) return this;
        synchronized (this) {
            if (references > 0) references++;
            return this;
        }
    }

    public void release() {
        if (share == null) return;
        synchronized (this) {
            if (references == 1) resize(0);
            if (references > 0) references--;
        }
    }

    /** For a request whose connection is another node's. */
    public void abandon() {
        if (share != null) abandoned = true;
    }

    /** Whether its connection has gone, so that nobody is left to take an answer. */
    public boolean isAbandoned() {
        return abandoned || (share != null && share.isClosed());
    }
}
