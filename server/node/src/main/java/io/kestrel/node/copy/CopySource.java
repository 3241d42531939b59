package io.kestrel.node.copy;

import io.kestrel.log.batch.Fingerprint;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Somewhere to copy segments and an index from. Nothing that it says is believed: {@link OtherVoters} confirm all of it. No
 * call blocks.
 */
interface CopySource {
    /** Its name in messages. A voter's is its id, so that it is not asked to confirm its own index. */
    String id();

    /** Fails unless it has that entry. Null if no finished segment follows it. */
    CompletableFuture<@Nullable SegmentListing> listSegmentsAfter(Fingerprint tip);

    /** Fails unless its files reach that position. */
    CompletableFuture<IndexListing> listIndex(long leastPosition);

    /** @param folder as a listing names it */
    FileSource filesIn(String folder);

    /** Releases what an attempt has held. The source may be used again afterwards. */
    void hangUp();
}
