package io.kestrel.node.work;

import io.kestrel.log.io.ReadSlots;
import io.kestrel.log.read.DroppedEntries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether one thread is waiting for a disk just now. Its time alone would not: it may be waiting for a core. */
interface DiskWait {
    boolean isOn();

    /** Linux shows that as the state D. A wait for one of the {@link ReadSlots} counts too, as does one for a dropped entry. */
    static DiskWait ofThisThread() {
        Thread thread = Thread.currentThread();
        try {
            Path stat = Path.of("/proc/thread-self").toRealPath().resolve("stat");
            return () -> isParked(thread) || stateIn(stat) == 'D';
        } catch (IOException notLinux) {
            return () -> isParked(thread);
        }
    }

    private static boolean isParked(Thread thread) {
        return ReadSlots.isWaiting(thread) || DroppedEntries.isWaiting(thread);
    }

    /** The file begins {@code 4711 (name) D}, and a name has at most 15 bytes. */
    static char stateIn(Path stat) {
        try (InputStream in = Files.newInputStream(stat)) {
            String start = new String(in.readNBytes(40), StandardCharsets.ISO_8859_1);
            int state = start.lastIndexOf(')') + 2;
            return state < start.length() ? start.charAt(state) : '?';
        } catch (IOException ended) {
            return '?';
        }
    }
}
