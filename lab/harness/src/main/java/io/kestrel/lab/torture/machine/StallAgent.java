package io.kestrel.lab.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that holds one thread of a node as it enters a method, as a page fault or a busy core may. Freezing a whole
 * process never shows what one thread does with a state that the others have left behind. It changes a class only when a
 * {@link ThreadStall} first names it, so until then the node starts and runs as any other.
 */
public final class StallAgent {
    private static final String ROOT = "io.kestrel.";
    private static final Duration POLL = Duration.ofMillis(10);

    private record Order(String methods, AtomicInteger callsSpared, Path heldMarker) {}

    /** By their lines. */
    private static final Map<String, Order> ORDERS = new ConcurrentHashMap<>();

    private static volatile @Nullable Instrumentation instrumentation;

    private final Path folder;
    private final Set<Class<?>> changed = new HashSet<>();

    private StallAgent(Path folder) {
        this.folder = folder;
    }

    public static void premain(String folder, Instrumentation jvm) {
        instrumentation = jvm;
        Thread.ofPlatform().daemon().name("stalls").start(new StallAgent(Path.of(folder))::followOrders);
    }

    static Instrumentation instrumentation() {
        return Objects.requireNonNull(instrumentation, "this node runs without the agent");
    }

    /** Each method of a changed class begins with this. */
    public static void onEntry(String method) {
        if (ORDERS.isEmpty()) return;
        for (Order order : ORDERS.values()) {
            if (method.startsWith(order.methods) && order.callsSpared.getAndDecrement() == 0) hold(order, method);
        }
    }

    private static void hold(Order order, String method) {
        write(order.heldMarker, Thread.currentThread().getName() + " in " + method);
        boolean interrupted = false;
        while (ORDERS.containsValue(order)) interrupted |= !sleep();
        if (interrupted) Thread.currentThread().interrupt();
    }

    private void followOrders() {
        for (String known = ""; sleep(); ) {
            try {
                String text = Files.readString(folder.resolve(ThreadStall.ORDER));
                if (!text.equals(known)) obey(text);
                known = text;
            } catch (IOException | UnmodifiableClassException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private void obey(String text) throws UnmodifiableClassException {
        List<String> lines = text.lines().toList();
        ORDERS.keySet().retainAll(lines);
        for (String line : lines) {
            if (!ORDERS.containsKey(line)) arm(line);
        }
    }

    private void arm(String line) throws UnmodifiableClassException {
        String[] words = line.split(" ", 3);
        String methods = ROOT + words[1];
        addEntryCalls(methods);
        ORDERS.put(
                line,
                new Order(
                        methods,
                        new AtomicInteger(Integer.parseInt(words[2])),
                        ThreadStall.heldMarker(folder, words[0])));
        write(ThreadStall.armedMarker(folder, words[0]), "");
    }

    private void addEntryCalls(String methods) throws UnmodifiableClassException {
        Instrumentation jvm = instrumentation();
        Set<Class<?>> named = new HashSet<>();
        for (Class<?> type : jvm.getAllLoadedClasses()) {
            boolean isNamed = type.getName().startsWith(methods) || methods.startsWith(type.getName() + ".");
            if (isNamed && jvm.isModifiableClass(type) && changed.add(type)) named.add(type);
        }
        new EntryCalls(StallAgent.class).addTo(named, jvm);
    }

    /** False if it was interrupted. Parking would swallow a wake-up that is meant for the node's own code. */
    private static boolean sleep() {
        try {
            Thread.sleep(POLL);
            return true;
        } catch (InterruptedException _) {
            return false;
        }
    }

    private static void write(Path marker, String text) {
        try {
            Files.writeString(marker, text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
