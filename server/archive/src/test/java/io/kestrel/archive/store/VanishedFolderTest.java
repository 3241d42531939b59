package io.kestrel.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A share goes away between two calls, and leaves its bare mount point. */
class VanishedFolderTest {
    private static final ByteSource NOTHING = ByteSource.of(new byte[0]);

    @ParameterizedTest
    @CsvSource({"'', true", "'', false", "tickets, true", "tickets, false"})
    void anArchiveThatWasSeenIsBegunAgainOnlyOnRequest(String within, boolean onlyListed, @TempDir Path dir)
            throws IOException {
        Path share = dir.resolve("share");
        var store = new FolderStore(share.resolve(within));
        (onlyListed ? new FolderStore(share.resolve(within)) : store).put("history/log/1", NOTHING, 0);
        if (onlyListed) store.list("history/log/", "");
        Files.move(share, dir.resolve("away"));
        Files.createDirectory(share);

        assertThat(store.list("history/log/", "").names()).isEmpty();
        assertThatThrownBy(() -> store.put("history/ends/1", NOTHING, 0)).hasMessageContaining("is gone");
        assertThat(share).isEmptyDirectory();

        store.allowANewBeginning();
        store.put("history/log/1", NOTHING, 0);
    }

    /** Each of the many folders is synced, so the share goes while they are being made. */
    @Test
    void norByAPutThatWasMakingItsFolders(@TempDir Path dir) throws IOException {
        Path share = dir.resolve("share");
        var store = new FolderStore(share);
        store.put("history/log/1", NOTHING, 0);
        var put = CompletableFuture.supplyAsync(() ->
                catchIOException(() -> store.put("history/" + "a/".repeat(500) + "1", NOTHING, 0)));
        while (!put.isDone() && !Files.exists(share.resolve("history/a"))) Thread.onSpinWait();

        Files.move(share, dir.resolve("away"));
        put.join();

        assertThat(share).doesNotExist();
    }
}
