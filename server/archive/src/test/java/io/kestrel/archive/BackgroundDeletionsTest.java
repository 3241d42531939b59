package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundDeletionsTest {
    private final MemoryStore store = new MemoryStore();
    private final MemoryLog log = new MemoryLog("SeatSold");
    private final Semaphore deleted = new Semaphore(0);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @Test
    void uploadsGoOnWhileDeletesHangAndTheArchiveIsTidiedAfterwards() throws IOException {
        var answers = new CompletableFuture<Boolean>();
        store.beforeDelete = answers::join;

        uploadInSteps();

        assertThat(store.keysWith(".partial.")).hasSize(9);
        answers.complete(true);
        while (!store.keysWith(".partial.").isEmpty()) deleted.acquireUninterruptibly();
        assertThat(store.keysWith(".full.")).hasSize(1);
    }

    @Test
    void aDeleteThatFailsIsReportedAndTriedAgainWithNoFurtherUpload() throws IOException {
        store.beforeDelete = () -> {
            throw new IOException("SlowDown");
        };

        uploadInSteps();

        assertThat(failure.join()).hasMessage("SlowDown");
        store.beforeDelete = () -> {};
        while (!store.keysWith(".partial.").isEmpty()) deleted.acquireUninterruptibly();
    }

    private void uploadInSteps() throws IOException {
        ArchivedLog archived = Archive.of(new UUID(1, 1), Archive.Kind.CLUSTER, store, Duration.ZERO)
                .log();
        var deletions = new BackgroundDeletions(deleted::release, failure::complete);
        var uploader = new LogUploader(archived, log, log.grow(100).bytesAfter(0), deletions);
        for (long through = 10; through <= 100; through += 10) {
            uploader.uploadNext(through);
            assertThat(uploader.findEnd().index()).isEqualTo(through);
            uploader.markEnd();
            assertThat(archived.markedEnd()).isEqualTo(through);
        }
    }
}
