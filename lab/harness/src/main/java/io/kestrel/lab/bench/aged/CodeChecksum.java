package io.kestrel.lab.bench.aged;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Tells one build of some classes from another, which a jar's own bytes cannot: they differ in every build. */
final class CodeChecksum {
    private CodeChecksum() {}

    /** Of every class in the packages of these, and below them. */
    static long ofPackages(List<Class<?>> members) throws IOException {
        var sum = new CRC32C();
        for (Class<?> member : members) {
            Path source = Path.of(URI.create(
                    member.getProtectionDomain().getCodeSource().getLocation().toString()));
            String inside = member.getPackageName().replace('.', '/');
            if (Files.isDirectory(source)) {
                add(source.resolve(inside), sum);
                continue;
            }
            try (FileSystem jar = FileSystems.newFileSystem(source)) {
                add(jar.getPath(inside), sum);
            }
        }
        return sum.getValue();
    }

    private static void add(Path folder, CRC32C sum) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) sum.update(Files.readAllBytes(file));
        }
    }
}
