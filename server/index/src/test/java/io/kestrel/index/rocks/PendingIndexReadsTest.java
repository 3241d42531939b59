package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.io.PendingReads;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingIndexReadsTest {
    private static final byte[] KEY = {1};

    private RocksStore store;

    @BeforeEach
    void open(@TempDir Path folder) {
        store = new RocksStore(folder, IndexOptions.TINY);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void aLookUpIsNoted() {
        assertIsNoted(() -> store.get(KEY, _ -> true));
    }

    @Test
    void soIsASeek() {
        assertIsNoted(() -> store.scan(KEY, IndexStore.Cache.FILL, _ -> true));
    }

    /** Or a client could unseat a leader with a long query. */
    @Test
    void butNotWhatAQueryDoesInBetween() {
        long duringScan =
                store.scan(KEY, IndexStore.Cache.FILL, _ -> store.pendingReads().oldest());
        long duringDecoding = store.get(KEY, _ -> store.pendingReads().oldest());

        assertThat(new long[] {duringScan, duringDecoding}).containsOnly(PendingReads.NONE);
    }

    /** Nothing here can make RocksDB hang, so it reads again and again until it is caught at it. */
    private void assertIsNoted(Runnable read) {
        var seen = new CompletableFuture<Boolean>().completeOnTimeout(false, 60, TimeUnit.SECONDS);
        Thread.ofPlatform().start(() -> {
            while (!seen.isDone()) {
                if (store.pendingReads().oldest() != PendingReads.NONE) seen.complete(true);
            }
        });
        while (!seen.isDone()) read.run();

        assertThat(seen.join()).isTrue();
        assertThat(store.pendingReads().oldest()).isEqualTo(PendingReads.NONE);
    }
}
