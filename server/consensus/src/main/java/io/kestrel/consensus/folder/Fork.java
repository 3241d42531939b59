package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Ancestor.Followers;
import io.kestrel.model.Position;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a history left an earlier one.
 *
 * @param parentDead whether an operator has declared that the earlier one will never serve again
 * @param base the last entry that was taken over. {@link LogPoint#START} for a restore, which numbers the entries anew.
 * @param head the last batch that was taken over; null if an earlier release did not record it
 * @param sharedThrough the last position that a reader of the parent can only have seen as it is here
 */
public record Fork(
        UUID parent,
        Cause cause,
        boolean parentDead,
        LogPoint base,
        @Nullable ChainHead head,
        long sharedThrough) {
    /**
     * The end of the base's log may never have committed, and the parent may have given its positions to other events. Only
     * an operator's word could rule that out, and it may be false.
     *
     * @param committedPosition as far as the running disks prove
     */
    public static Fork at(
            UUID parent, Cause cause, boolean parentDead, LogPoint base, ChainHead head, long committedPosition) {
        return new Fork(parent, cause, parentDead, base, head, committedPosition);
    }

    /** As earlier releases recorded an accepted loss. */
    public static Fork ofAnEarlierRelease(UUID parent, LogPoint base, @Nullable ChainHead head) {
        return new Fork(parent, Cause.ACCEPTED_LOSS, false, base, head, 0);
    }

    public static Fork restoring(UUID parent, ChainHead head, boolean parentDead) {
        return new Fork(parent, Cause.RESTORE, parentDead, LogPoint.START, head, head.position());
    }

    /** A promotion is a restore that keeps the entries' indexes and terms. */
    public static Fork promoting(UUID parent, Fingerprint last, boolean parentDead) {
        var base = new LogPoint(last.index(), last.term());
        return new Fork(
                parent,
                Cause.RESTORE,
                parentDead,
                base,
                last.chain(),
                last.chain().position());
    }

    public boolean isPromotion() {
        return cause == Cause.RESTORE && base.index() > 0;
    }

    /** Whether the log runs on with the same indexes, terms and voters, so that a voter can cross this fork with its folder. */
    public boolean keepsTheLog() {
        return cause != Cause.RESTORE;
    }

    /** Whether the base's log ranks at least as high as one that ends at {@code last}. */
    public boolean covers(LogPoint last) {
        return !last.isAfter(base);
    }

    /** A leader of old disks may have lacked commits, so a later term does not prove that the base's log has them. */
    public boolean endsBefore(ChainHead other) {
        return head != null && head.isBefore(other);
    }

    /** Where a read replica's log ends without the elections that came too late for this fork. Null if a batch did too. */
    public @Nullable Fingerprint lastKeptOf(SegmentLog log) {
        long kept = log.lastIndex();
        while (!covers(new LogPoint(kept, log.termAt(kept)))) {
            if (!log.chainAt(--kept).equals(log.head())) return null;
        }
        return log.fingerprintAt(kept);
    }

    public Followers followers() {
        if (cause == Cause.VOUCH) return Followers.EVERYONE;
        return parentDead ? Followers.READERS : Followers.NOBODY;
    }

    /** This fork and a later one as one: the parent shares with the last history only what got across both. */
    Fork then(Fork later) {
        boolean headIsLater = later.head == null || (head != null && later.head.isBefore(head));
        return new Fork(
                parent,
                cause.compareTo(later.cause) >= 0 ? cause : later.cause,
                followers() != Followers.NOBODY && later.followers() != Followers.NOBODY,
                base.isAfter(later.base) ? later.base : base,
                headIsLater ? later.head : head,
                Math.min(sharedThrough, later.sharedThrough));
    }

    Ancestor.ForkPoint point() {
        return head == null
                ? new Ancestor.ForkPoint(base.index(), Position.START, "")
                : new Ancestor.ForkPoint(
                        base.index(), Position.of(head.position()), head.hash().toString());
    }

    void writeTo(Encoder out) {
        base.writeTo(out.uuid(parent).choice(cause).flag(parentDead)).flag(head != null);
        if (head != null) writeHead(head, out);
        out.number(sharedThrough);
    }

    static Fork readFrom(Decoder in) {
        return new Fork(
                in.uuid(),
                in.choice(Cause.values()),
                in.flag(),
                LogPoint.readFrom(in),
                in.flag() ? readHead(in) : null,
                in.number());
    }

    public static Encoder writeHead(ChainHead head, Encoder out) {
        return out.number(head.position())
                .number(head.hash().high())
                .number(head.hash().low())
                .number(head.timestampMillis());
    }

    public static ChainHead readHead(Decoder in) {
        return new ChainHead(in.number(), new ChainHash(in.number(), in.number()), in.number());
    }
}
