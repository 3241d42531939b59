package io.kestrel.lab.bench.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads Linux's {@code /proc}. */
public final class Proc {
    private Proc() {}

    public static Path of(long pid) {
        return Path.of("/proc", Long.toString(pid));
    }

    /** 0 off Linux, and once the process has ended. */
    public static int openFiles(long pid) {
        return of(pid).resolve("fd").toFile().list() instanceof String[] files ? files.length : 0;
    }

    /** From a file with lines such as {@code VmRSS: 812 kB}. NaN off Linux, and once the process or thread has ended. */
    public static double number(Path file, String field) {
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> line.startsWith(field + ":"))
                    .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException | UncheckedIOException e) {
            return Double.NaN;
        }
    }
}
