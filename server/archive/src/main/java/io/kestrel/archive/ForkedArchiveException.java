package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;

/** The archive holds a committed entry, and the log has committed another in its place. So the log has lost that entry. */
public final class ForkedArchiveException extends ArchiveException {
    private static final long serialVersionUID = 1;

    private final transient Fingerprint archived;

    ForkedArchiveException(Fingerprint archived) {
        super("Its events at position %d are not this cluster's, which has gone on after losing data."
                .formatted(archived.chain().position()));
        this.archived = archived;
    }

    public Fingerprint archived() {
        return archived;
    }
}
