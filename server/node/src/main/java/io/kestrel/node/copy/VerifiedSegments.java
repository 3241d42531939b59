package io.kestrel.node.copy;

import io.kestrel.consensus.CopiedLog;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.log.FinishedSegment;
import io.kestrel.log.SegmentAdoption;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.Incidents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Segments that have been copied and verified, and that a majority of the voters says are committed.
 *
 * @param controlEntries their entries that are no batches, in order
 * @param format the newest entry format that they hold or agree on
 */
public record VerifiedSegments(
        Path staging, List<FinishedSegment> segments, List<LogEntry> controlEntries, int format) {
    private static final Logger LOG = LoggerFactory.getLogger(VerifiedSegments.class);

    /** Nothing may be running on the data folder. May be repeated after a failure. Returns whether the log has them now. */
    public boolean install(NodeConfig config, Incidents incidents) {
        FormatFile.inspect(config.folder(), config.peer().versions().newestFormat())
                .raiseTo(format);
        Path directory = config.folder().resolve("log");
        try {
            boolean adopted = SegmentAdoption.adopt(directory, config.size().log(), staging, segments);
            if (adopted) {
                incidents.segmentsCopied(segments.size());
            } else {
                LOG.warn("The copied segments are not used, because this node's log does not lead up to them.");
            }
            Disk.deleteTree(staging);
            return adopted;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot add the copied segments to " + directory, e);
        }
    }

    /** Once the log has them, and before consensus is opened. */
    public void complete(NodeConfig config, SegmentLog log) {
        if (!config.tree().isReadReplica()) checkpoint(config, log);
        // Only now would a voter that is killed come back with that position.
        LOG.info(
                "The copied segments are in the log. They reach position {}.",
                segments.getLast().last().chain().position());
    }

    /** It spares a voter reading them. */
    private void checkpoint(NodeConfig config, SegmentLog log) {
        var copied = new CopiedLog(
                segments.getFirst().before().index(), segments.getLast().last(), controlEntries);
        try {
            copied.checkpoint(DataFolder.inspect(config.folder(), config.peer().cluster(), config.id()), log);
        } catch (DamagedLogException e) {
            LOG.debug("Raft will read the copied segments itself, once the log has been repaired", e);
        }
    }
}
