package io.kestrel.node.importing;

/** An import cannot go on. The message is for an operator and says what to do. */
public final class ImportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ImportException(String message) {
        super(message);
    }

    public static ImportException damagedLog(String reason) {
        return new ImportException(
                "The imported log is damaged: %s. Check the disk. Then copy the folder again, or import into an empty one."
                        .formatted(reason));
    }
}
