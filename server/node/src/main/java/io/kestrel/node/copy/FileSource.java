package io.kestrel.node.copy;

import java.util.concurrent.CompletableFuture;

/** Somewhere that holds files which never change, and gives ranges of them. */
interface FileSource {
    /** Fails, or gives fewer bytes, if the source no longer has them. Several calls may be under way. */
    CompletableFuture<byte[]> read(String name, long offset, int length);
}
