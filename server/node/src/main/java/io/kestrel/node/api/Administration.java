package io.kestrel.node.api;

import io.kestrel.model.BatchPage;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.TopReport;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Verification;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.FileStore;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of a node. Futures fail with a message that says what to do. */
public interface Administration {
    record DiskSpace(long freeBytes, long totalBytes) {
        public static DiskSpace of(FileStore volume) throws IOException {
            return of(volume.getUsableSpace(), volume.getUnallocatedSpace(), volume.getTotalSpace());
        }

        /** As {@code df} counts: blocks that are reserved for others are neither free nor part of the total. */
        public static DiskSpace of(long usableBytes, long unallocatedBytes, long volumeBytes) {
            return new DiskSpace(usableBytes, volumeBytes - unallocatedBytes + usableBytes);
        }
    }

    /** Founds a new cluster of this node and its configured peers, all of which must be running on empty disks. */
    CompletableFuture<UUID> found();

    /** Completes once the new voter has caught up and counts. */
    CompletableFuture<Void> addVoter(String id, String peerAddress);

    /** The same, and {@code replaced} leaves in the same change. */
    CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress);

    CompletableFuture<Void> removeVoter(String id);

    /** The operator's word that the disk of this former voter has been emptied or destroyed. */
    CompletableFuture<Void> declareEmptied(String id);

    /** Hands leadership to {@code id}, or to the best-placed voter if it is null. */
    CompletableFuture<Void> transferLeadership(@Nullable String id);

    /** The operator's word that a large step forward of the voters' clocks is right. */
    CompletableFuture<Void> confirmClock();

    /**
     * Completes once the word is taken, and does not wait for the new history. If a seal, a mark or the archive shows a loss,
     * a plain vouch is refused, and says what is at stake.
     */
    CompletableFuture<Void> vouch(Vouch vouch);

    /**
     * Gives the position after which the change holds. After an {@link UnavailableException} it may or may not take effect,
     * and sending the same change again settles that.
     */
    CompletableFuture<Position> changeRule(RuleChange change, Caller caller);

    /** As {@link #changeRule}. A large pool keeps this thread busy for a moment. */
    CompletableFuture<Position> changePool(PoolChange change, Caller caller);

    CompletableFuture<PoolLookup> pool(String name, Consistency consistency, Caller caller);

    /** Checks the next few of the rule's tags, those after {@code afterTag}, as of a fresh head. The rule need not be in force. */
    CompletableFuture<RuleViolations> checkRule(Rule rule, String afterTag, Caller caller);

    FollowUps followUps();

    /** Reads all of this node's data now, repairs what it can, and compares its hash chain with the other voters'. */
    CompletableFuture<Verification> verify();

    /**
     * About a megabyte of committed batches as the log holds them, after this encoded head. Blocks.
     *
     * @throws UnavailableException if this node is not ready, has not come so far, or finds its copy damaged
     */
    BatchPage batchesAfter(byte[] head);

    /** This node's status, and then that of each other member that answers within a moment. It never fails. */
    CompletableFuture<List<NodeStatus>> survey();

    /** Samples the calls to each member that {@link #survey} would ask, which takes up to a second. It never fails. */
    CompletableFuture<TopReport> top();

    /**
     * Histograms, each with {@code boundsMicros}, {@code counts} and {@code sumMicros}, as in a status.
     *
     * @param stages of appends, by name
     */
    record Timings(
            Map<String, Map<String, Object>> stages,
            Map<String, Object> logSyncs,
            Map<String, Object> peerRoundTrips) {}

    /** They are too large for every status. Each begins again when the node's store does, as after a repair. */
    Timings timings();

    /** Of the volume that holds the data folder; zeros if it will not say. Blocks. */
    DiskSpace diskSpace();
}
