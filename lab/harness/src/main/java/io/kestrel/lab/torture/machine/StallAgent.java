package io.kestrel.lab.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that holds one thread of a node as it enters a method, as a page fault or a busy core may. Freezing a whole
 * process never shows what one thread does with a state that the others have left behind. It changes a class only when a
 * {@link ThreadStall} first names it, so until then the node starts and runs as any other.
 */
public final class StallAgent implements ClassFileTransformer {
    private static final String ROOT = "io.kestrel.";
    private static final Duration POLL = Duration.ofMillis(10);

    private record Order(String methods, AtomicInteger callsSpared, Path heldMarker) {}

    private static volatile @Nullable Order current;

    private final Instrumentation jvm;
    private final Path folder;
    private final Set<Class<?>> changed = new HashSet<>();

    private StallAgent(Instrumentation jvm, Path folder) {
        this.jvm = jvm;
        this.folder = folder;
    }

    public static void premain(String folder, Instrumentation jvm) {
        Thread.ofPlatform().daemon().name("stalls").start(new StallAgent(jvm, Path.of(folder))::followOrders);
    }

    /** Each method of a changed class begins with this. */
    public static void onEntry(String method) {
        Order order = current;
        if (order == null || !method.startsWith(order.methods) || order.callsSpared.getAndDecrement() != 0) return;
        write(order.heldMarker, Thread.currentThread().getName() + " in " + method);
        boolean interrupted = false;
        while (order.equals(current)) interrupted |= !sleep();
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
        current = null;
        if (text.isEmpty()) return;
        String[] words = text.split(" ", 3);
        String methods = ROOT + words[1];
        addEntryCalls(methods);
        current = new Order(
                methods, new AtomicInteger(Integer.parseInt(words[2])), ThreadStall.heldMarker(folder, words[0]));
        write(ThreadStall.armedMarker(folder, words[0]), "");
    }

    private void addEntryCalls(String methods) throws UnmodifiableClassException {
        Set<Class<?>> named = new HashSet<>();
        for (Class<?> type : jvm.getAllLoadedClasses()) {
            boolean isNamed = type.getName().startsWith(methods) || methods.startsWith(type.getName() + ".");
            if (isNamed && jvm.isModifiableClass(type) && changed.add(type)) named.add(type);
        }
        if (named.isEmpty()) return;
        jvm.addTransformer(this, true);
        jvm.retransformClasses(named.toArray(Class<?>[]::new));
        jvm.removeTransformer(this);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, @Nullable Class<?> loaded, ProtectionDomain domain, byte[] bytes) {
        if (loaded == null) return null;
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver().orElse(ClassHierarchyResolver.ofResourceParsing(loader))));
        return files.transformClass(files.parse(bytes), (type, member) -> {
            if (member instanceof MethodModel method && !method.methodName().equalsString("<clinit>"))
                type.transformMethod(
                        method,
                        MethodTransform.transformingCode(new EntryCall(
                                loaded.getName() + "." + method.methodName().stringValue())));
            else type.with(member);
        });
    }

    private record EntryCall(String method) implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            code.ldc(method)
                    .invokestatic(
                            ClassDesc.of(StallAgent.class.getName()),
                            "onEntry",
                            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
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
