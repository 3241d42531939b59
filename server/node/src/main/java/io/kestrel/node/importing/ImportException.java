package io.kestrel.node.importing;

import java.nio.file.Path;

/** An import cannot go on. The message is for an operator and says what to do. */
public final class ImportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ImportException(String message) {
        super(message);
    }

    public static ImportException alreadyFounded(Path path) {
        return new ImportException(
                "A cluster has run on %s, so events can only be appended through it. Nothing was changed. To start again, import into another folder."
                        .formatted(path));
    }

    public static ImportException damagedLog(String reason) {
        return new ImportException(
                "The imported log is damaged: %s. Check the disk. Then copy the folder again, or import into an empty one."
                        .formatted(reason));
    }
}
