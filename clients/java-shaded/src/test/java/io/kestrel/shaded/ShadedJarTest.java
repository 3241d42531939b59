package io.kestrel.shaded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What is in the jar. The starter's tests and lab/spring-boot3 run it against nodes. */
class ShadedJarTest {
    private static final Path JAR = Path.of("target/kestrel-client-shaded.jar");

    /** So a library that is added to the client, and not relocated, fails here. */
    @Test
    void itHoldsNothingThatAnotherJarCouldHold() throws IOException {
        try (JarFile jar = new JarFile(JAR.toFile())) {
            List<String> files = jar.stream()
                    .filter(entry -> !entry.isDirectory())
                    .map(JarEntry::getName)
                    .toList();

            assertThat(files).contains("io/kestrel/client/KestrelClient.class");
            assertThat(files)
                    .filteredOn(name -> !name.matches("io/kestrel/(client|shaded)/.*"))
                    .filteredOn(name -> !name.matches("META-INF/(services/|native/lib)io.kestrel.shaded.*"))
                    .filteredOn(name -> !name.matches("META-INF/(MANIFEST.MF|[^/]*(LICENSE|NOTICE)[^/]*)"))
                    .isEmpty();
        }
    }

    /** Otherwise the client would ask for no blocks, and say nothing. */
    @Test
    void itsDecoderOfBlocksWorks() throws Exception {
        try (URLClassLoader alone =
                new URLClassLoader(new URL[] {JAR.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
            Class<?> reader = alone.loadClass("io.kestrel.shaded.protocol.direct.BlockReader");

            assertThat(reader.getMethod("isAvailable").invoke(null)).isEqualTo(true);
        }
    }

    /** Otherwise the client would fall back to Java's own sockets, and say nothing. */
    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void itsNettyFindsItsNativeLibrary() throws Exception {
        try (URLClassLoader alone =
                new URLClassLoader(new URL[] {JAR.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
            Class<?> epoll = alone.loadClass("io.kestrel.shaded.io.netty.channel.epoll.Epoll");

            assertThat(epoll.getMethod("unavailabilityCause").invoke(null)).isNull();
        }
    }
}
