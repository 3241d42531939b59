package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On one voter the term of a committed entry changes, with a right checksum. The hash chain does not cover that. */
class ChangedEntryTest {
    @TempDir
    Path root;

    @Test
    void anOldSegmentIsReplacedWhereItLies() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            Fingerprint right = restartWithALowerTerm(voters, "n2", 15, 1);

            await(() -> holds(voters, "n2", right));
            assertThat(voters.folder("n2").resolve("log/damaged")).isNotEmptyDirectory();
            assertThat(voters.status("n2").details().toString()).contains("suffixesSetAside=0");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void theLastSegmentIsSetAsideFromThereAndFetchedAgain() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(4);
            Fingerprint right = restartWithALowerTerm(voters, "n2", 4, 0);

            await(() -> holds(voters, "n2", right) && voters.status("n2").ready());
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void twoVotersCannotSayWhoIsRightButTheVerificationFails() throws IOException {
        try (var voters = new InProcessVoters(root, 2)) {
            voters.sell(15);
            restartWithALowerTerm(voters, "n2", 15, 1);

            await(() -> voters.status("n2").ready()
                    && voters.node("n2")
                            .administration()
                            .verify()
                            .join()
                            .problems()
                            .toString()
                            .contains("in a term"));
            assertThat(voters.folder("n1").resolve("log/damaged")).doesNotExist();
            assertThat(voters.folder("n2").resolve("log/damaged")).doesNotExist();
        }
    }

    /** Changes the entry of the second event in that segment, and returns it as it was. */
    private static Fingerprint restartWithALowerTerm(InProcessVoters voters, String id, long head, int number)
            throws IOException {
        await(() -> voters.status(id).head().value() == head
                && voters.node(id).state().log().head().position() == head);
        voters.stop(id);
        Path log = voters.folder(id).resolve("log");
        Segment segment = SegmentCatalog.list(log, ChainHead.EMPTY).get(number);
        byte[] bytes = Files.readAllBytes(segment.file(log));
        int at = 0;
        while (headerAt(bytes, at).chain().position() <= segment.firstPosition())
            at += (int) headerAt(bytes, at).recordBytes();
        RecordHeader old = headerAt(bytes, at);
        var changed = new RecordHeader(
                new Fingerprint(old.index(), old.fingerprint().term() - 1, old.chain()),
                old.kind(),
                old.chained(),
                old.payloadBytes(),
                old.payloadChecksum(),
                old.syncedThrough());
        System.arraycopy(changed.encode(at), 0, bytes, at, RecordHeader.BYTES);
        Files.write(segment.file(log), bytes);
        voters.start(id);
        return old.fingerprint();
    }

    private static RecordHeader headerAt(byte[] segment, int at) {
        return Objects.requireNonNull(RecordHeader.decode(segment, at, at));
    }

    private static boolean holds(InProcessVoters voters, String id, Fingerprint entry) {
        try {
            return voters.node(id).state().log().fingerprintAt(entry.index()).equals(entry);
        } catch (RuntimeException restartingOrRepairing) {
            return false;
        }
    }
}
