package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.io.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaRecordTest {
    /** Or a rehearsal would make a replica that has long been silent pass for a current one. */
    @Test
    void aPromotionThatReplacesItIsNoNewsOfTheCluster(@TempDir Path folder) throws IOException {
        Path file = folder.resolve(ReplicaRecord.NAME);
        new CheckedFile(file, ReplicaRecord.FORMAT_VERSION)
                .write(inANewHistory().toBytes());
        Instant longAgo = Instant.parse("2020-01-01T00:00:00Z");
        Files.setLastModifiedTime(file, FileTime.from(longAgo));
        ReplicaRecord later = inANewHistory();

        later.replaceIn(folder);

        assertThat(ReplicaRecord.toPromote(folder)).isEqualTo(later);
        assertThat(ReplicaRecord.lastFollowedIn(folder)).isEqualTo(longAgo);
    }

    private static ReplicaRecord inANewHistory() {
        return new ReplicaRecord("test", "r2", UUID.randomUUID(), List.of(), null);
    }
}
