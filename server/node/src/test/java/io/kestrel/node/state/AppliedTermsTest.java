package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppliedTermsTest {
    @Test
    void aPositionIsConfirmedOnlyByATermThatReachesItInTheKeptLog(@TempDir Path directory) {
        try (var log = SegmentLog.open(directory, LogOptions.tiny())) {
            // One event an entry. The last is of the new history.
            for (long term : new long[] {1, 2, 2, 3, 3, 5, 6}) {
                Batch batch =
                        Batch.seal(log.head(), term, 1, List.of(EncodedAppend.of("key", List.of(Event.of("Sold")))));
                log.append(List.of(new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.BATCH, batch.bytes())));
            }
            Fork fork = Fork.at(new UUID(0, 1), Ancestor.Cause.VOUCH, false, new LogPoint(6, 5), log.chainAt(6), 2);
            Lineage lineage = Lineage.of(new UUID(0, 2), fork, null, Set.of());
            var durableIndex = new AtomicLong(5);
            var terms = new AppliedTerms(log, durableIndex::get);
            assertThat(terms.latest()).isEqualTo(3);
            assertThat(terms.hasOnDisk(lineage)).isFalse();
            assertThat(terms.ancestorsOf(lineage).getFirst().terms()).hasSize(1);

            durableIndex.set(7);
            Ancestor parent = terms.ancestorsOf(lineage).getFirst();

            assertThat(terms.hasOnDisk(lineage)).isTrue();
            assertThat(parent.confirms(Position.of(2), 9)).isTrue();
            assertThat(parent.confirms(Position.of(3), 2)).isTrue();
            assertThat(parent.confirms(Position.of(3), 3)).isTrue();
            assertThat(parent.confirms(Position.of(6), 5)).isTrue();
            assertThat(parent.confirms(Position.of(4), 2)).isFalse();
            for (long absent : new long[] {0, 4, 6})
                assertThat(parent.confirms(Position.of(3), absent)).isFalse();
        }
    }
}
