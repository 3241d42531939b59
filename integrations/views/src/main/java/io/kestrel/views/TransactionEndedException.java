package io.kestrel.views;

import java.sql.SQLException;

/**
 * A transaction was rolled back or committed while its handler ran. No event is to blame, and the view tries again. But nothing about it may look transient, or a
 * handler that repeats a statement after a deadlock would do so for ever.
 */
final class TransactionEndedException extends SQLException {
    private static final long serialVersionUID = 1;

    TransactionEndedException() {
        super("the transaction has ended under its handler", "25000");
    }
}
