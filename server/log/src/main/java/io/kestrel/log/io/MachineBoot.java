package io.kestrel.log.io;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A moment in one run of the machine.
 *
 * @param uptimeMillis counts the time in which the machine was suspended too
 */
public record MachineBoot(String id, long uptimeMillis) {
    /** Only Linux tells. */
    public static final MachineBoot UNKNOWN = new MachineBoot("", 0);

    public static MachineBoot now() {
        try {
            String uptime = Files.readString(Path.of("/proc/uptime"));
            var seconds = new BigDecimal(uptime.substring(0, uptime.indexOf(' ')));
            return new MachineBoot(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
                    seconds.movePointRight(3).longValue());
        } catch (IOException _) {
            return UNKNOWN;
        }
    }

    /** A container may have an uptime of its own, which begins again under the same id. */
    public boolean continues(MachineBoot earlier) {
        return !equals(UNKNOWN) && id.equals(earlier.id) && uptimeMillis >= earlier.uptimeMillis;
    }
}
