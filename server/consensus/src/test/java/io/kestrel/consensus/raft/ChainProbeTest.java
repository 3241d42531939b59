package io.kestrel.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.kestrel.consensus.raft.ChainProbe.Outcome;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader and a follower hold different batches as entry 1 of term 1. */
class ChainProbeTest {
    /** As JRaft makes it. */
    private static final AppendEntriesRequest BARE = AppendEntriesRequest.newBuilder()
            .setGroupId("k")
            .setServerId("n1:1")
            .setPeerId("n2:1")
            .setTerm(1)
            .setPrevLogIndex(1)
            .setPrevLogTerm(1)
            .setCommittedIndex(1)
            .setData(ByteString.EMPTY)
            .build();

    @TempDir
    Path directory;

    @Test
    void theFollowerRefusesTheProbe() {
        try (var leader = logWith("a");
                var follower = logWith("z")) {
            var sent = (Outcome.Proceed) new ChainProbe(leader).withChain(BARE);

            assertThat(new ChainProbe(follower).compare(sent.probe())).isInstanceOf(Outcome.Refuse.class);
        }
    }

    @Test
    void aProbeWithNoChainIsRefused() {
        try (var follower = logWith("z")) {
            assertThat(new ChainProbe(follower).compare(BARE)).isInstanceOf(Outcome.Refuse.class);
        }
    }

    private SegmentLog logWith(String event) {
        var log = SegmentLog.open(directory.resolve(event), LogOptions.tiny());
        Batch batch = Batch.seal(log.head(), 1, 1, List.of(EncodedAppend.of(event, List.of(Event.of(event)))));
        log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.BATCH, batch.bytes())));
        return log;
    }
}
