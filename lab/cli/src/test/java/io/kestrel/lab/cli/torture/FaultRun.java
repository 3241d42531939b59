package io.kestrel.lab.cli.torture;

import io.kestrel.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Collectors;

/** {@code kestrel torture}, in this process. */
final class FaultRun {
    private FaultRun() {}

    /** Returns its output. A failure begins with the seed, the broken promises and their evidence, which the run prints last. */
    static String assertPasses(String command) {
        var output = new StringWriter();
        var out = new PrintWriter(output);
        int exitCode = Main.run(out, out, command.split(" "));
        if (exitCode == 0) return output.toString();
        String gist = output.toString()
                .lines()
                .filter(line -> line.startsWith("Seed ") || line.startsWith("  - ") || line.startsWith("kestrel: "))
                .collect(Collectors.joining("\n"));
        throw new AssertionError("%s%nThe exit code was %d, after:%n%s".formatted(gist, exitCode, output));
    }
}
