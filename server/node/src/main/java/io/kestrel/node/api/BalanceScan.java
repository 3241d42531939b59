package io.kestrel.node.api;

import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.node.admission.MemoryAccount;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The balances of one {@link BalanceQuery} as of one head. It holds no resources. */
public interface BalanceScan {
    /**
     * @param message a {@code kestrel.v1.BalancePage}, which other readers may share. It may have no rows.
     * @param searchedTo where the next page begins, or null if this is the last. Its caller may have no right to see that tag.
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(byte[] message, int rows, @Nullable String searchedTo) {}

    Position head();

    /** As it was at the head. */
    Rule rule();

    /** @param forSharing is charged for the pages that the node keeps for other readers, until the last reader has closed */
    Pages open(MemoryAccount.Share forSharing);

    interface Pages extends AutoCloseable {
        /** Does not block. A page is no larger than one of events. */
        CompletableFuture<Page> after(String tag);

        @Override
        void close();
    }
}
