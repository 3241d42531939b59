package io.kestrel.axon;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Properties;

/**
 * Refuses any Axon but the one that the engine was built for. Axon changes its storage interface within a minor release. From 5.0.2
 * on, a command's events would be stored, and its commit would then fail on a missing method.
 */
final class SupportedAxon {
    static final String VERSION = "5.0.1";

    private static final List<String> MODULES = List.of("axon-eventsourcing", "axon-messaging");

    private SupportedAxon() {}

    /** @param ours the classes that implement Axon's interfaces */
    static void require(Class<?>... ours) {
        for (Class<?> own : ours) {
            for (String module : MODULES) requireVersion(own.getClassLoader(), module);
            // A jar that was repacked may not say its version.
            for (Method method : own.getMethods()) {
                if (Modifier.isAbstract(method.getModifiers())) throw unsupported("one that needs " + method);
            }
        }
    }

    private static void requireVersion(ClassLoader loader, String module) {
        try (InputStream in =
                loader.getResourceAsStream("META-INF/maven/org.axonframework/" + module + "/pom.properties")) {
            if (in == null) return;
            Properties stated = new Properties();
            stated.load(in);
            String version = stated.getProperty("version");
            if (!VERSION.equals(version)) throw unsupported(module + " " + version);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static IllegalStateException unsupported(String found) {
        return new IllegalStateException("kestrel-axon works only with Axon Framework " + VERSION
                + ", and this application has " + found + ". Set all of Axon's modules to " + VERSION + ".");
    }
}
