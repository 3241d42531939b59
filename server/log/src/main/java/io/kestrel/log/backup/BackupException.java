package io.kestrel.log.backup;

/** The backup is damaged, unfinished or of another history. The message says what to do. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BackupException(String message) {
        super(message);
    }
}
