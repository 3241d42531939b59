package io.kestrel.axon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.axonframework.messaging.eventhandling.conversion.EventConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test puts files of its own ahead of Axon's, and makes an engine as an application would. */
class SupportedAxonTest {
    @TempDir
    Path ahead;

    @Test
    void anotherVersionIsRefusedByName() throws Exception {
        Path folder = Files.createDirectories(ahead.resolve("META-INF/maven/org.axonframework/axon-eventsourcing"));
        Files.writeString(folder.resolve("pom.properties"), "version=5.0.2\n");

        assertThatThrownBy(this::makeEngine)
                .rootCause()
                .hasMessageContainingAll("axon-eventsourcing 5.0.2", "Set all of Axon's modules to 5.0.1");
    }

    @Test
    void soIsOneThatWouldCallACommitWhichTheEngineLacks() throws Exception {
        Path source = Files.writeString(ahead.resolve("EventStorageEngine.java"), """
                package org.axonframework.eventsourcing.eventstore;

                public interface EventStorageEngine {
                    interface AppendTransaction<R> {
                        java.util.concurrent.CompletableFuture<R> commit();
                    }
                }""");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", ahead.toString(), source.toString()))
                .isZero();

        assertThatThrownBy(this::makeEngine)
                .rootCause()
                .hasMessageContainingAll("only with Axon Framework 5.0.1", "commit()");
    }

    private void makeEngine() throws Exception {
        List<URL> path = new ArrayList<>(List.of(ahead.toUri().toURL()));
        for (String part : System.getProperty("java.class.path").split(File.pathSeparator, -1))
            path.add(Path.of(part).toUri().toURL());
        try (var application = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            application
                    .loadClass(KestrelEventStorageEngine.class.getName())
                    .getConstructor(
                            application.loadClass(KestrelClient.class.getName()),
                            application.loadClass(EventConverter.class.getName()))
                    .newInstance(null, null);
        }
    }
}
