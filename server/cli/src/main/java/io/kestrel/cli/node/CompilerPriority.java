package io.kestrel.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.kestrel.cli.local.JvmFlags;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the quick compiler go ahead of the optimising one. On full cores each thread gets the same share, and with one thread the
 * quick compiler leaves a request's code in the interpreter for half a minute after a start. The JVM gives it more only together
 * with twice as many for the other, and a process may lower a thread's priority but not raise it. See journal/starved-cores.md.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final int PRIO_PROCESS = 0;
    /** About a fifth of the usual share, so that eight threads weigh as much as two. */
    private static final int NICER_BY = 7;

    private CompilerPriority() {}

    /** Only Linux has a priority for each thread. */
    static void lowerIfAsked() {
        if (!Boolean.getBoolean(JvmFlags.NICE_COMPILER)) return;
        try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            MethodHandle get = link("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
            MethodHandle set = link("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
            for (Path thread : threads) {
                try {
                    if (!Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) continue;
                } catch (NoSuchFileException ended) {
                    continue;
                }
                int id = Integer.parseInt(thread.getFileName().toString());
                int _ = (int) set.invokeExact(PRIO_PROCESS, id, (int) get.invokeExact(PRIO_PROCESS, id) + NICER_BY);
            }
        } catch (Throwable e) {
            LOG.debug("The compiler's threads keep their priority", e);
        }
    }

    private static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
