package io.kestrel.node.copy;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.ContentCheck;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An index whose files have been copied, and its check. That needs nothing but those files, and may take hours. So it belongs to the
 * node, and goes on while the runtime is replaced to put segments in place. One thread at a time begins or drops it.
 */
public final class IncomingIndex implements AutoCloseable {
    /**
     * @param source the id of where it came from
     * @param witness the voter whose digest it must have
     * @param passed fails with what the check threw
     */
    record Check(String source, String witness, ChainHead end, CompletableFuture<Void> passed) {}

    /** Nothing else is written there while there is a check. */
    final Path folder;

    final CopyThrottle throttle = new CopyThrottle();

    private final NodeSize size;
    private volatile @Nullable Check current;
    private volatile boolean isUnwanted;

    public IncomingIndex(NodeConfig config) {
        folder = config.folder().resolve("index.incoming");
        size = config.size();
    }

    @Nullable
    Check current() {
        return current;
    }

    Check beginCheck(String source, String witness, ChainHead end, long digest) {
        check(current == null, "an index was copied over one that is being checked");
        isUnwanted = false;
        Runnable checking = () -> ContentCheck.requireAndComplete(
                folder, size.index(), size.log().origin(), end, digest, this::onProgress);
        var thread = Thread.ofPlatform().name("kestrel-index-check").daemon();
        var begun = new Check(source, witness, end, CompletableFuture.runAsync(checking, thread::start));
        current = begun;
        return begun;
    }

    private void onProgress() {
        if (isUnwanted) throw new CopyFailedException("it is no longer wanted");
        throttle.rest();
    }

    /** Returns once nothing uses the folder. Its files stay, for a later copy to go on from. */
    public void drop() {
        isUnwanted = true;
        if (current instanceof Check running)
            running.passed.handle((_, _) -> true).join();
        current = null;
    }

    @Override
    public void close() {
        drop();
    }
}
