package io.kestrel.lab.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * What Linux has counted so far of the reads from one disk. It counts requests only for a whole device, and bytes for each
 * process too, so the two together show whether others have been reading. What cannot be known is NaN.
 *
 * @param requests of the device, by anyone
 * @param deviceBytes of the device, by anyone
 * @param bytesByProcess from any disk
 */
public record DiskReads(double requests, double deviceBytes, Map<String, Double> bytesByProcess) {
    private static final int SECTOR_BYTES = 512;
    /** The file system reads a little on its own account. */
    private static final double MOST_SHARE_OF_OTHERS = 0.1;

    /** @param folder on the disk in question */
    public static DiskReads now(Path folder, Map<String, Long> pids) {
        Map<String, Double> bytes = new TreeMap<>();
        pids.forEach((name, pid) -> bytes.put(name, Proc.number(Proc.of(pid).resolve("io"), "read_bytes")));
        try {
            long device = (Long) Files.getAttribute(folder, "unix:dev");
            Path counters = Path.of("/sys/dev/block", major(device) + ":" + minor(device), "stat");
            String[] fields = Files.readString(counters).strip().split("\\s+", -1);
            return new DiskReads(Double.parseDouble(fields[0]), Double.parseDouble(fields[2]) * SECTOR_BYTES, bytes);
        } catch (IOException | UnsupportedOperationException notABlockDeviceOfLinux) {
            return new DiskReads(Double.NaN, Double.NaN, bytes);
        }
    }

    /** What was read between {@code earlier} and this. */
    public DiskReads since(DiskReads earlier) {
        Map<String, Double> bytes = new TreeMap<>(bytesByProcess);
        bytes.replaceAll((name, now) -> now - earlier.bytesByProcess.getOrDefault(name, Double.NaN));
        return new DiskReads(requests - earlier.requests, deviceBytes - earlier.deviceBytes, bytes);
    }

    /** The device's requests, or NaN if other processes made too many of them. */
    public double ownRequests() {
        double own = bytesByProcess.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        if (own == 0) return 0;
        return deviceBytes - own <= MOST_SHARE_OF_OTHERS * deviceBytes ? requests : Double.NaN;
    }

    /** As the C library splits a {@code dev_t}. */
    private static long major(long device) {
        return (device >>> 8) & 0xFFF;
    }

    private static long minor(long device) {
        return (device & 0xFF) | ((device >>> 12) & 0xFFFFFF00L);
    }
}
