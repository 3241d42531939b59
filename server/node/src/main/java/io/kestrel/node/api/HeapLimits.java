package io.kestrel.node.api;

import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import java.time.Duration;

/**
 * How large one piece of work may be in this process. The account bounds how much is in progress, but it must let one piece
 * through, and a piece is held several times over on its way. From 512 MiB of heap on, only the overdraft can bind.
 */
public final class HeapLimits {
    private static final long BYTES = Runtime.getRuntime().maxMemory();

    /**
     * Where a page of events ends; its last one may reach beyond. A reader gets one page for each turn of a busy event
     * loop, and on a large node must still outrun 80 MB of events a second.
     */
    public static final int PAGE_BYTES = Math.clamp(BYTES >> 8, 256 << 10, 2 << 20);

    /** The leader of five holds an append about a dozen times: decoded, encoded, sealed, and twice for each follower. */
    private static final long LARGEST_REQUEST_BYTES = BYTES < 400 << 20 ? BYTES / 40 : Long.MAX_VALUE;

    /** A tag of a few bytes takes about 200 in the sequencer's window and the index, where it outlives its request's charge. */
    public static final long MOST_TAGS = BYTES < 400 << 20 ? BYTES >> 11 : Long.MAX_VALUE;

    /** A gRPC message is held whole before any of it is read. The least leaves room for the largest append. */
    public static final int LARGEST_MESSAGE_BYTES = Math.clamp(BYTES / 6, 10 << 20, Integer.MAX_VALUE);

    /** A batch that goes to a backup is held twice. Even the smallest heap has room for any that can still be committed. */
    public static final long LARGEST_EXPORT_BYTES = BYTES / 4;

    /**
     * Firing one takes three arrays of its size: its batch, that batch unpacked, and its append. Its events are then copied as an
     * append's are. Each array needs one free stretch, and a collection may leave several, so what adds up to the free heap need not fit.
     */
    private static final int HEAP_FOR_A_FOLLOW_UP = 12;

    /** For the progress of appends that ran out of time. It outlives their charges. */
    public static final long UNFINISHED_CHECKS_BYTES = BYTES / 64;

    /** For the pools that picks use. One of 20,000 seats takes 2 MiB. */
    public static final long POOLS_BYTES = BYTES / 10;

    /** An append with the most tags and the most entries of metadata counts up to 200 MiB. */
    private static final long OVERDRAFT_BYTES = Math.max(BYTES / 4, Math.clamp(BYTES * 2 / 5, 11 << 20, 208 << 20));

    private HeapLimits() {}

    /** No one token gets more than half of it. The overdraft has room for the largest message, and the largest request decoded. */
    public static MemoryAccount newAccount() {
        return new MemoryAccount(Math.min(BYTES / 3, 2L << 30), OVERDRAFT_BYTES);
    }

    public static boolean hasRoomFor(long requestBytes) {
        return requestBytes <= LARGEST_REQUEST_BYTES;
    }

    /** No node copies or decodes a stored one without asking this. It is true of any that the same node would accept. */
    public static boolean hasRoomForFollowUp(int bytes) {
        return (long) HEAP_FOR_A_FOLLOW_UP * bytes <= BYTES;
    }

    public static long heapMibForFollowUp(int bytes) {
        return Math.ceilDiv((long) HEAP_FOR_A_FOLLOW_UP * bytes, 1 << 20);
    }

    public static UnavailableException tooSmallForFollowUp() {
        return new UnavailableException(
                "a node with %d MiB of heap has no room for that follow-up; ask a larger node, or raise this one's -Xmx"
                        .formatted(BYTES >> 20),
                Duration.ofSeconds(1));
    }

    public static UnavailableException tooManyTags() {
        return new UnavailableException(
                "a leader with %d MiB of heap takes up to %d tags in a request; split this one, or raise the node's -Xmx"
                        .formatted(BYTES >> 20, MOST_TAGS),
                Duration.ofSeconds(1));
    }

    /** A backup then turns to the next node. */
    public static UnavailableException tooSmallToExport() {
        return new UnavailableException(
                "a node with %d MiB of heap hands out batches of up to %d MiB; ask a larger node, or raise this one's -Xmx"
                        .formatted(BYTES >> 20, LARGEST_EXPORT_BYTES >> 20),
                Duration.ofSeconds(1));
    }

    /** Why a charge could not grow so far. To wait is no remedy for a request that could never fit. */
    public static UnavailableException refusalOf(Charge charge, long moreBytes, UnavailableException ifBusy) {
        if (charge.couldGrow(moreBytes)) return ifBusy;
        return new UnavailableException(
                "a node with %d MiB of heap has no room for a request of so many parts; split it, or raise the node's -Xmx"
                        .formatted(BYTES >> 20),
                Duration.ofSeconds(1));
    }

    public static UnavailableException tooManyClosedKeys() {
        return new UnavailableException(
                "a node with %d MiB of heap has no room for the answers to so many closed keys; split the group, or raise the node's -Xmx"
                        .formatted(BYTES >> 20),
                Duration.ofSeconds(1));
    }

    /** The request is refused and not invalid, since a larger node may take it, or may have taken it already. */
    public static UnavailableException tooSmall() {
        return new UnavailableException(
                "a node with %d MiB of heap takes requests of up to %d KiB; split this one, or raise the node's -Xmx"
                        .formatted(BYTES >> 20, LARGEST_REQUEST_BYTES >> 10),
                Duration.ofSeconds(1));
    }
}
