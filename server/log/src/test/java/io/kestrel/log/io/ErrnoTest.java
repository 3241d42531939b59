package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process's language is fixed when it starts, so this takes a second one. It is skipped where there is no German. */
@Tag("slow")
class ErrnoTest {
    @Test
    void aFullDiskIsKnownInGerman(@TempDir Path locales) throws Exception {
        Path said = locales.resolve("said");
        String script =
                "localedef -i de_DE -f UTF-8 \"$0/de_DE.UTF-8\"; LOCPATH=\"$0\" LC_ALL=de_DE.UTF-8 LANGUAGE= exec \"$@\"";
        new ProcessBuilder(
                        "sh",
                        "-c",
                        script,
                        locales.toString(),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDisk.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(said.toFile())
                .start()
                .waitFor();

        assumeTrue(Files.readString(said).contains("Speicherplatz"), "this system words no errors in German");
        assertThat(said).content().contains("full: true");
    }

    static final class FullDisk {
        public static void main(String[] arguments) {
            try (var file = Disk.openForWriting(Path.of("/dev/full"))) {
                Disk.write(file, 0, new byte[1]);
            } catch (IOException e) {
                System.out.println(e.getMessage() + ", full: " + Disk.isFull(e));
            }
        }

        private FullDisk() {}
    }
}
