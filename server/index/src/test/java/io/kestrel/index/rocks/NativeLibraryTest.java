package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NativeLibraryTest {
    @Test
    void aCopyThatIsDeletedBeforeItIsLoadedIsUnpackedAgain() throws IOException {
        List<Path> copies = new ArrayList<>();

        NativeLibrary.loadCopy(folder -> {
            try (var files = Files.list(folder)) {
                copies.add(files.findAny().orElseThrow());
                if (copies.size() > 1) return;
                Files.delete(copies.getFirst());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            System.load(copies.getFirst().toString());
        });

        assertThat(copies).hasSize(2).noneMatch(copy -> Files.exists(copy.resolveSibling(".")));
    }

    /** In a process of its own, since one loads the library only once. */
    @Test
    @Tag("slow")
    @DisabledOnOs(OS.WINDOWS)
    void aStartSurvivesACleanerOfTheTemporaryFolder(@TempDir Path root) throws Exception {
        Path output = root.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + Files.createDirectory(root.resolve("tmp")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Cleaner.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        boolean ended = process.waitFor(2, TimeUnit.MINUTES);
        process.destroyForcibly();

        assertThat(ended && process.exitValue() == 0)
                .as(Files.readString(output))
                .isTrue();
        assertThat(Files.readString(output)).contains("deleted a copy");
    }

    /** Deletes the first copy of the library while it is being unpacked. */
    static final class Cleaner extends URLClassLoader {
        private boolean hasCleaned;

        Cleaner(URL[] classPath) {
            super(classPath, ClassLoader.getPlatformClassLoader());
        }

        static void main() throws Exception {
            List<URL> classPath = new ArrayList<>();
            for (String part : System.getProperty("java.class.path").split(File.pathSeparator, -1))
                classPath.add(Path.of(part).toUri().toURL());
            Method load = new Cleaner(classPath.toArray(URL[]::new))
                    .loadClass(NativeLibrary.class.getName())
                    .getDeclaredMethod("load");
            load.setAccessible(true);
            load.invoke(null);
        }

        @Override
        public @Nullable InputStream getResourceAsStream(String name) {
            InputStream resource = super.getResourceAsStream(name);
            if (resource == null || !name.contains("librocksdbjni")) return resource;
            return new FilterInputStream(resource) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    if (!hasCleaned) clean();
                    return super.read(bytes, offset, length);
                }
            };
        }

        private void clean() throws IOException {
            hasCleaned = true;
            try (var paths = Files.walk(Path.of(System.getProperty("java.io.tmpdir")))) {
                Files.delete(paths.filter(Files::isRegularFile).findAny().orElseThrow());
            }
            System.out.println("deleted a copy");
        }
    }
}
