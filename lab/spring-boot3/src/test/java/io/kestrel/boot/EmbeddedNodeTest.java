package io.kestrel.boot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.junit.EmbeddedKestrel;
import io.kestrel.junit.WithKestrel;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.boot.test.system.CapturedOutput;
import org.springframework.boot.test.system.OutputCaptureExtension;

/** The JUnit node as users get it, under Spring Boot's JUnit, libraries and logging. */
@Tag("slow")
class EmbeddedNodeTest {
    private static String injectedAddress;

    @Test
    @ExtendWith(OutputCaptureExtension.class)
    void itLogsNothing(CapturedOutput output) {
        try (EmbeddedKestrel node = EmbeddedKestrel.start()) {
            assertThat(node.client().append(Append.of(Event.of("E")))).isInstanceOf(AppendResult.Committed.class);
        }

        // These are the JVM's own, about native code and Unsafe, and only its flags can silence them.
        assertThat(output.getAll().lines().filter(line -> !line.isBlank() && !line.startsWith("WARNING: ")))
                .isEmpty();
    }

    @Test
    @WithKestrel
    void itServesItsPagesAndMetrics(EmbeddedKestrel node) throws IOException {
        injectedAddress = node.httpAddress();

        assertThat(get("/v1/status")).contains("leader");
        assertThat(get("/metrics")).contains("kestrel_");
        assertThat(get("/")).contains("<html");
    }

    @AfterAll
    static void theInjectedNodeWasClosed() {
        if (injectedAddress != null) assertThatThrownBy(() -> get("/v1/status")).isInstanceOf(ConnectException.class);
    }

    @Test
    void itsJarHoldsNoLibraryUnderItsOwnNameButJRaft() throws Exception {
        URI location = EmbeddedKestrel.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI();
        try (JarFile jar = new JarFile(Path.of(location).toFile())) {
            assertThat(jar.stream().filter(entry -> !entry.isDirectory()).map(JarEntry::getName))
                    .filteredOn(name -> !name.matches("(META-INF/(services/|native/lib))?io.kestrel.junit.*"))
                    .filteredOn(name -> !name.matches("META-INF/(MANIFEST.MF|[^/]*(LICENSE|NOTICE)[^/]*)"))
                    .filteredOn(name -> !name.matches("(META-INF/services/)?com.alipay.sofa.jraft.*|raft.desc"))
                    .isEmpty();
        }
    }

    private static String get(String path) throws IOException {
        try (InputStream body =
                URI.create("http://" + injectedAddress + path).toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
