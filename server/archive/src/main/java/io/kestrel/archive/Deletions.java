package io.kestrel.archive;

import io.kestrel.log.io.Disk;
import java.io.IOException;

/** Runs deletions that only tidy an archive. One may be put off or left out, since a later listing shows the object again. */
public interface Deletions {
    Deletions AT_ONCE = (_, deletion) -> deletion.run();

    /** @param name the same each time that this deletion is asked for */
    void submit(String name, Disk.Action deletion) throws IOException;
}
