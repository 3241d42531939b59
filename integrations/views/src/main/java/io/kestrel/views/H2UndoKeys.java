package io.kestrel.views;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.h2.mvstore.WriteBuffer;
import org.h2.mvstore.tx.Transaction;
import org.h2.mvstore.tx.TransactionStore;
import org.h2.mvstore.type.BasicDataType;
import org.h2.mvstore.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the type of an undo log's keys, and changes nothing. Each step of a rollback searches its log, so this learns which
 * thread is rolling back. H2 keeps no note of that when one thread closes the session of another, as for {@code ABORT_SESSION}.
 */
final class H2UndoKeys extends BasicDataType<Long> {
    /** {@code Transaction.STATUS_ROLLED_BACK}, which lasts from the start of a whole rollback to its end. */
    private static final int ROLLING_ALL_BACK = 5;

    /** A transaction is wholly rolled back only once, and by one thread, so this cannot go stale. */
    private record Rollback(Transaction transaction, Thread thread) {}

    private final DataType<Long> keys;
    private final TransactionStore transactions;
    private final BooleanSupplier isWanted;
    private volatile @Nullable Rollback last;

    H2UndoKeys(DataType<Long> keys, TransactionStore transactions, BooleanSupplier isWanted) {
        this.keys = keys;
        this.transactions = transactions;
        this.isWanted = isWanted;
    }

    boolean isRolledBackByThisThread(Transaction transaction) {
        return new Rollback(transaction, Thread.currentThread()).equals(last);
    }

    @Override
    public int binarySearch(Long operation, Object storage, int size, int initialGuess) {
        if (isWanted.getAsBoolean()) noteARollback(operation);
        return keys.binarySearch(operation, storage, size, initialGuess);
    }

    private void noteARollback(long operation) {
        for (Transaction transaction : transactions.getOpenTransactions()) {
            if (transaction.getId() != operation >>> H2Saves.LOG_ID_BITS) continue;
            if (transaction.getStatus() != ROLLING_ALL_BACK || isRolledBackByThisThread(transaction)) return;
            if (isSearchedByARollback()) last = new Rollback(transaction, Thread.currentThread());
        }
    }

    /** A rollback may save, and so search the logs of others, but that is further from {@code rollbackTo}. */
    private static boolean isSearchedByARollback() {
        return StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> frame.getClassName().equals(H2UndoKeys.class.getName()))
                        .limit(4)
                        .anyMatch(frame -> frame.getMethodName().equals("rollbackTo")));
    }

    @Override
    public int compare(Long one, Long other) {
        return keys.compare(one, other);
    }

    @Override
    public int getMemory(Long key) {
        return keys.getMemory(key);
    }

    @Override
    public void write(WriteBuffer buffer, Long key) {
        keys.write(buffer, key);
    }

    @Override
    public Long read(ByteBuffer buffer) {
        return keys.read(buffer);
    }

    @Override
    public Long[] createStorage(int size) {
        return keys.createStorage(size);
    }
}
