package io.kestrel.node.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.WatchedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveSourceTest {
    /** A virtual thread keeps its carrier while it waits for a file, and a share may never answer. */
    @Test
    void theArchiveIsNotCalledOnAVirtualThread(@TempDir Path share) {
        var caller = new CompletableFuture<Thread>();
        var store = new WatchedStore(
                new ArchiveLocation.Folder(share).open(), () -> caller.complete(Thread.currentThread()));

        var _ = new ArchiveSource(store, new UUID(1, 1), new OtherVoters(List.of(), 1), 1).listIndex(1);

        assertThat(caller.join().isVirtual()).isFalse();
    }
}
