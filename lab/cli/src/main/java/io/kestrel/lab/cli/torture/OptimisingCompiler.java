package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/** Under a light load it takes a third of the run's processor time, which the nodes need, and never pays that back. */
final class OptimisingCompiler {
    private OptimisingCompiler() {}

    /** For the rest of this process. The launcher cannot do it with a flag, since it does not know the load. */
    static void switchOff() throws IOException {
        Path directives = Files.createTempFile("kestrel-compiler", ".json");
        try {
            Files.writeString(directives, "[{match: \"*.*\", c2: {Exclude: true}}]");
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "compilerDirectivesAdd",
                            new Object[] {new String[] {directives.toString()}},
                            new String[] {String[].class.getName()});
        } catch (JMException notHotSpot) {
            // The run is the same, and only costs more.
        } finally {
            Files.delete(directives);
        }
    }
}
