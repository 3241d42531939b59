package io.kestrel.lab.bench.scale;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes the operating system forget a folder's files. That needs GNU dd, but no privileges. */
final class PageCache {
    private PageCache() {}

    /** Returns false if this machine cannot. */
    static boolean evict(Path folder) {
        String eachFile =
                "for file; do [ ! -e \"$file\" ] || dd if=\"$file\" iflag=nocache count=0 || [ ! -e \"$file\" ] || exit 1; done";
        List<String> command = new ArrayList<>(List.of("sh", "-c", eachFile, "sh"));
        try {
            for (String part : List.of("log", "index")) {
                try (Stream<Path> files = Files.list(folder.resolve(part))) {
                    files.forEach(file -> command.add(file.toString()));
                }
            }
            Process dd = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            return dd.onExit().join().exitValue() == 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** Pages that are not yet written can neither be evicted, nor be allowed to slow a measured sync. */
    static void writeBack(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                try (var file = FileChannel.open(path)) {
                    file.force(true);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
