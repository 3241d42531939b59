package io.kestrel.suite;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a {@link Fork} tells the suite. It grows a line at a time, so it survives the JVM and shows its progress. */
record Report(Path file) {
    enum Kind {
        /** A class with tests. The detail names its {@link TestClass.Trait}s. */
        FOUND,
        PASSED,
        FAILED,
        SKIPPED,
        /** A class ran to its end. The detail is its {@link Cost}. */
        ENDED
    }

    record Line(Kind kind, String className, String detail) {}

    /** Not through a channel, which a test that leaves its thread interrupted would close. */
    synchronized void add(Kind kind, String className, String detail) {
        String line = kind + "\t" + className + "\t" + detail.replaceAll("\\s+", " ") + "\n";
        try (var out = new FileOutputStream(file.toFile(), true)) {
            out.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Line> read() throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> line.split("\t", 3))
                .map(fields -> new Line(Kind.valueOf(fields[0]), fields[1], fields[2]))
                .toList();
    }
}
