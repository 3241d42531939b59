package io.kestrel.node.oldlog;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeCopies;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.model.Causes;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Another node's {@link OldLogService}. Every call blocks. */
record OldLogPeer(Member member, PeerNetwork network) implements OldLogSources.Source {
    @Override
    public String name() {
        return member.id();
    }

    @Override
    public List<LogEntry> entries(Waypoints.Interval interval) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        LogEntry begun = null;
        int received = 0;
        long bytesLeft = interval.bytes();
        for (long index = interval.before().index() + 1;
                index <= interval.last().index(); ) {
            Decoder in = call(
                    PeerServices.OLD_ENTRIES,
                    new Encoder()
                            .number(index)
                            .number(received)
                            .number(interval.last().index()));
            do {
                long term = in.number();
                LogEntry.Kind kind = in.choice(LogEntry.Kind.values());
                long payloadBytes = in.number();
                if (begun == null) {
                    bytesLeft -= payloadBytes;
                    if (bytesLeft < 0) throw new IOException("its entries are longer than this log's");
                    begun = new LogEntry(index, term, kind, LargeCopies.allocate(Math.toIntExact(payloadBytes)));
                }
                ByteBuffer piece = in.slice();
                piece.get(0, begun.payload(), received, piece.remaining());
                received += piece.remaining();
                if (received < begun.payload().length) continue;
                entries.add(begun);
                begun = null;
                received = 0;
                index++;
            } while (in.hasMore());
        }
        return entries;
    }

    /** The next few on the way to this log's start. None if {@code from} is of another log. */
    List<Waypoint> waypointsAfter(Waypoint from, Fingerprint start) throws IOException {
        Decoder in = call(
                PeerServices.WAYPOINTS,
                new Encoder()
                        .fingerprint(from.entry())
                        .number(from.bytesThrough())
                        .fingerprint(start));
        List<Waypoint> found = new ArrayList<>();
        for (Waypoint last = from; in.hasMore(); last = found.getLast()) {
            var next = new Waypoint(in.fingerprint(), in.number());
            if (next.index() <= last.index()
                    || (next.index() >= start.index() && !next.entry().equals(start)))
                throw new IOException("its waypoints do not lead to this log's start");
            found.add(next);
        }
        return found;
    }

    /**
     * The entry after which a log that ends with {@code tip} would start, had it kept up.
     *
     * @param archived the archive's last entry; null if there is no archive
     */
    Fingerprint startFor(Fingerprint tip, Cut cut, @Nullable Fingerprint archived) throws IOException {
        Encoder request =
                new Encoder().fingerprint(tip).number(cut.olderThanMillis()).number(cut.keptBytes());
        return call(PeerServices.LOG_START, archived == null ? request : request.fingerprint(archived))
                .fingerprint();
    }

    private Decoder call(int service, Encoder request) throws IOException {
        try {
            return new Decoder(network.call(
                            member.peerAddress(),
                            PeerNetwork.Lane.BULK,
                            service,
                            request.toBytes(),
                            OldLogSources.LONGEST_SILENCE)
                    .join());
        } catch (CompletionException failure) {
            throw new IOException(Causes.unwrap(failure).getMessage(), failure);
        }
    }
}
