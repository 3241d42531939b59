package io.kestrel.archive;

/** The archive is damaged, or is not the one that was meant. The message says what to do. */
public final class ArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ArchiveException(String message) {
        super(message);
    }
}
