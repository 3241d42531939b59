package io.kestrel.lab.torture.machine;

import io.kestrel.lab.torture.load.Patience;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** An order to a node's {@link StallAgent} to hold one thread, until this is closed. The two talk through the machine's folder. */
public final class ThreadStall implements AutoCloseable {
    /** It has a line for each stall: a serial number, the methods and the calls to spare. */
    static final String ORDER = "stall";

    private static final Duration TIME_TO_ARM = Duration.ofSeconds(10);
    private static final AtomicLong SERIALS = new AtomicLong();

    private final Path folder;
    private final String serial = String.valueOf(SERIALS.incrementAndGet());

    private ThreadStall(Path folder) {
        this.folder = folder;
    }

    /** The JVM flag for the agent. Its jar holds only a manifest, since nodes share this class path. */
    static String flagFor(Path folder) {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", StallAgent.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        try {
            Path jar = Files.createDirectories(folder).resolve("stalls.jar");
            new JarOutputStream(Files.newOutputStream(jar), manifest).close();
            write(folder, "");
            return "-javaagent:" + jar + "=" + folder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Returns once the node is ready to stall, or has failed to say so.
     *
     * @param methods how their names begin, from {@code io.kestrel} down: a package, a class, or a class and a method
     * @param callsSpared how many calls of them pass first
     */
    static ThreadStall order(Path folder, String methods, int callsSpared) {
        var stall = new ThreadStall(folder);
        stall.replaceItsLine(stall.serial + " " + methods + " " + callsSpared + "\n");
        Patience.within(TIME_TO_ARM, () -> Files.exists(armedMarker(folder, stall.serial)));
        return stall;
    }

    static Path armedMarker(Path folder, String serial) {
        return folder.resolve("stall-" + serial + "-armed");
    }

    /** It names the thread and the method, as evidence. */
    static Path heldMarker(Path folder, String serial) {
        return folder.resolve("stall-" + serial + "-held");
    }

    public boolean hasHeldAThread() {
        return Files.exists(heldMarker(folder, serial));
    }

    @Override
    public void close() {
        replaceItsLine("");
    }

    private void replaceItsLine(String line) {
        synchronized (ThreadStall.class) {
            try {
                write(
                        folder,
                        Files.readString(folder.resolve(ORDER)).replaceAll("(?m)^" + serial + " .*\n", "") + line);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void write(Path folder, String order) {
        try {
            Path draft = Files.writeString(folder.resolve(ORDER + ".new"), order);
            Files.move(draft, folder.resolve(ORDER), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
