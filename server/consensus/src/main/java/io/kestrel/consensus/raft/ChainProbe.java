package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import java.util.List;
import java.util.function.Function;

/**
 * Raft takes logs that share an index and a term to be the same up to there. But disks that were rolled back can use a term twice.
 * So the probe with which a leader finds a follower's place also carries its hash chains, and a follower with another takes nothing.
 * A batch could not show this by itself, since one that does not chain may be skipped by the leader too.
 */
final class ChainProbe {
    /** JRaft does not use it. */
    private static final int FIELD = 1000;

    sealed interface Outcome {
        record Proceed(AppendEntriesRequest probe) implements Outcome {}

        /** That entry is not on the disk yet. The leader probes further back, and what follows is compared byte by byte. */
        record StepBack(AppendEntriesResponse response) implements Outcome {}

        record Refuse(String reason) implements Outcome {}
    }

    private final SegmentLog log;

    ChainProbe(SegmentLog log) {
        this.log = log;
    }

    /** A probe has empty data and a heartbeat has none. */
    static boolean isOne(AppendEntriesRequest request) {
        return request.hasData() && request.getEntriesCount() == 0;
    }

    /** Makes the leader probe again at once, at {@code lastIndex} or before. */
    static AppendEntriesResponse askForAnother(long term, long lastIndex) {
        return AppendEntriesResponse.newBuilder()
                .setTerm(term)
                .setSuccess(false)
                .setLastLogIndex(lastIndex)
                .build();
    }

    /** On the leader. */
    Outcome withChain(AppendEntriesRequest probe) {
        if (probe.getPrevLogIndex() == 0) return new Outcome.Proceed(probe);
        return withOwnChain(probe, own -> {
            var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(own);
            var fields = UnknownFieldSet.newBuilder().addField(FIELD, field.build());
            return new Outcome.Proceed(
                    probe.toBuilder().setUnknownFields(fields.build()).build());
        });
    }

    /** On a follower that has an entry of the probe's index and term. */
    Outcome compare(AppendEntriesRequest probe) {
        List<ByteString> leaders = probe.getUnknownFields().getField(FIELD).getLengthDelimitedList();
        if (probe.getPrevLogIndex() == 0) return new Outcome.Proceed(probe);
        return withOwnChain(
                probe,
                own -> leaders.contains(own)
                        ? new Outcome.Proceed(probe)
                        : new Outcome.Refuse("this follower holds other entries by entry " + probe.getPrevLogIndex()));
    }

    private Outcome withOwnChain(AppendEntriesRequest probe, Function<ByteString, Outcome> use) {
        long synced = log.lastIndex();
        var stepBack = new Outcome.StepBack(askForAnother(probe.getTerm(), synced));
        if (probe.getPrevLogIndex() > synced) return stepBack;
        if (!(log.repair().readableFingerprint(probe.getPrevLogIndex()).orElse(null) instanceof Fingerprint own))
            return new Outcome.Refuse("the log is damaged here");
        if (own.term() != probe.getPrevLogTerm()) return stepBack;
        // The probe itself has the index and the term.
        return use.apply(ByteString.copyFrom(own.toBytes()).substring(2 * Long.BYTES));
    }
}
