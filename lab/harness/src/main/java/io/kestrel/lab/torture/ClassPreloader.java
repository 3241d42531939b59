package io.kestrel.lab.torture;

import io.kestrel.protocol.Wire;
import java.io.File;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.stream.Stream;

/**
 * Loads the classes that the run's virtual threads use, before there are any. A virtual thread that loads a class keeps its
 * carrier while it waits for the jar's lock. The JDK may hand that lock, or one that its holder needs, to a virtual thread that
 * has no carrier. If all carriers are waiting by then, the process hangs for ever.
 */
final class ClassPreloader {
    private static final ClassLoader LOADER = ClassPreloader.class.getClassLoader();

    private static final List<String> PACKAGES = List.of(
            "io/kestrel/archive",
            "io/kestrel/cli/local",
            "io/kestrel/client",
            "io/kestrel/lab",
            "io/kestrel/log",
            "io/kestrel/model",
            "io/kestrel/protocol",
            "com/fasterxml/jackson",
            "com/google/common",
            "com/google/protobuf",
            "com/google/rpc",
            "io/grpc",
            "io/netty",
            "io/perfmark");

    private static boolean done;

    private ClassPreloader() {}

    static synchronized void run() throws IOException {
        if (done) return;
        for (String prefix : PACKAGES) {
            for (URL place : Collections.list(LOADER.getResources(prefix))) {
                filesIn(place, prefix).stream()
                        .filter(file -> file.endsWith(".class"))
                        .forEach(ClassPreloader::load);
            }
        }
        // Threads that wait for a class to be initialised keep their carriers too, and this one takes long.
        Wire.getDescriptor();
        done = true;
    }

    private static List<String> filesIn(URL place, String prefix) throws IOException {
        if (place.openConnection() instanceof JarURLConnection jar) {
            return jar.getJarFile().stream()
                    .map(JarEntry::getName)
                    .filter(name -> name.startsWith(prefix + "/"))
                    .toList();
        }
        Path folder = Path.of(URI.create(place.toString()));
        try (Stream<Path> files = Files.walk(folder)) {
            return files.map(file ->
                            prefix + "/" + folder.relativize(file).toString().replace(File.separatorChar, '/'))
                    .toList();
        }
    }

    private static void load(String file) {
        try {
            Class.forName(file.substring(0, file.lastIndexOf('.')).replace('/', '.'), false, LOADER);
        } catch (ClassNotFoundException | LinkageError _) {
            // It belongs to an optional library that is absent, so nothing here uses it.
        }
    }
}
