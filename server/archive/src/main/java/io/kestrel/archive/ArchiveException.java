package io.kestrel.archive;

import io.kestrel.archive.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CancellationException;

/** The archive is damaged, or is not the one that was meant. The message says what to do. */
public sealed class ArchiveException extends RuntimeException permits ForkedArchiveException {
    private static final long serialVersionUID = 1;

    public ArchiveException(String message) {
        super(message);
    }

    /** The message of a file's exception is often just its path. */
    public static String explain(Throwable failure) {
        boolean speaks = failure instanceof FileSystemException file
                ? file.getFile() == null
                : failure instanceof ArchiveException
                        || failure instanceof StoreUnavailableException
                        || failure instanceof CancellationException
                        || failure.getClass() == IOException.class;
        String text = speaks ? String.valueOf(failure.getMessage()) : failure.toString();
        return text.endsWith(".") ? text : text + ".";
    }
}
