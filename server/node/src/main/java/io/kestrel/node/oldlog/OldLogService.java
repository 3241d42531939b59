package io.kestrel.node.oldlog;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Unavailable;
import java.io.IOException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;

/** Answers the small replicas' {@link OldLogPeer}. Every node does, and one that is small itself fetches what it lacks. */
public final class OldLogService implements AutoCloseable {
    /** However many replicas ask, they get no more of a voter's cores and disk than this. */
    private static final int THREADS = 4;

    private static final int MOST_QUEUED = 256;
    private static final int ANSWER_BYTES = 2 * Waypoint.SPACING_BYTES;

    /** Each may take a read of the disk, and the asker gives up on an answer that takes seconds. */
    private static final int WAYPOINTS_PER_ANSWER = 128;

    private interface Answer {
        void write(Decoder request, Encoder out) throws IOException;
    }

    private final SegmentLog log;
    private final Consensus consensus;
    private final BooleanSupplier hasSoundLog;
    private final ThreadPoolExecutor threads = OldLogSources.newPool("kestrel-old-log-service-", THREADS, MOST_QUEUED);

    public OldLogService(SegmentLog log, Consensus consensus, BooleanSupplier hasSoundLog, PeerNetwork network) {
        this.log = log;
        this.consensus = consensus;
        this.hasSoundLog = hasSoundLog;
        serve(network, PeerServices.OLD_ENTRIES, this::entries);
        serve(network, PeerServices.WAYPOINTS, this::waypoints);
        serve(network, PeerServices.LOG_START, this::start);
    }

    @Override
    public void close() {
        threads.shutdown();
    }

    private void serve(PeerNetwork network, int service, Answer answer) {
        network.serve(
                service,
                request -> OldLogSources.submit(threads, () -> {
                    var out = new Encoder();
                    answer.write(new Decoder(request), out);
                    return out.toBytes();
                }));
    }

    private void entries(Decoder request, Encoder out) {
        long index = request.number();
        int offset = Math.toIntExact(request.number());
        long last = request.number();
        for (long bytes = 0; index <= last && bytes < ANSWER_BYTES; index++) {
            if (!(log.entry(index, ANSWER_BYTES) instanceof LogEntry entry)) {
                EntryPiece piece = log.piece(index, offset, ANSWER_BYTES);
                out.number(piece.term())
                        .choice(LogEntry.Kind.BATCH)
                        .number(piece.payloadBytes())
                        .bytes(piece.toArray());
                return;
            }
            out.number(entry.term())
                    .choice(entry.kind())
                    .number(entry.payload().length)
                    .bytes(entry.payload());
            bytes += RecordHeader.BYTES + entry.payload().length;
        }
    }

    /** The asker's start is committed, so a log that has it is the cluster's up to there. */
    private void waypoints(Decoder request, Encoder out) throws IOException {
        var from = new Waypoint(request.fingerprint(), request.number());
        Fingerprint start = request.fingerprint();
        if (!holds(start)) throw new IOException("its log lacks entry " + start.index() + ", or has another");
        if (!holds(from.entry())) return;
        for (Waypoint next : log.prefix().waypointsAfter(from, start.index(), WAYPOINTS_PER_ANSWER))
            out.fingerprint(next.entry()).number(next.bytesThrough());
    }

    private void start(Decoder request, Encoder out) throws IOException {
        Fingerprint tip = request.fingerprint();
        var cut = new Cut(request.number(), request.number());
        Fingerprint archived = request.hasMore() ? request.fingerprint() : null;
        long committed = consensus.durableIndex();
        if (!hasSoundLog.getAsBoolean() || (archived != null && archived.index() > committed))
            throw Unavailable.notReady();
        boolean maySkip =
                consensus.writableFormat() >= Cut.LEAST_FORMAT && holds(tip) && (archived == null || holds(archived));
        long limit = archived == null ? committed : archived.index();
        Fingerprint start = maySkip ? cut.lastToGo(log, limit) : tip;
        out.fingerprint(start.index() <= limit ? start : tip);
    }

    private boolean holds(Fingerprint entry) {
        return entry.index() <= log.lastIndex()
                && log.fingerprintAt(entry.index()).equals(entry);
    }
}
