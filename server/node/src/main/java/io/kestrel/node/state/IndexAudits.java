package io.kestrel.node.state;

import java.util.concurrent.CompletableFuture;

/** Takes this node's index out of use until it has been held against the log. */
public interface IndexAudits {
    /**
     * From now on the index answers nothing, even after a restart, until it has been opened again and has passed an audit. Opening it
     * again drops what it holds in memory, which no audit covers. Completes once the disk has that.
     */
    CompletableFuture<Boolean> dispute();

    boolean isDisputed();

    /** Whether the index answers nothing because it has yet to pass its {@link FirstAudit}. */
    boolean isAuditing();
}
