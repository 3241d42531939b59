package io.kestrel.lab.cli.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A step that waited with a lock would block the next that wants it, and so the whole run. The JVM does not say who holds one, but the code does. */
final class HeldLocks {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final ClassValue<Set<String>> LOCKING_METHODS = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
                return ClassFile.of().parse(Objects.requireNonNull(in).readAllBytes()).methods().stream()
                        .filter(HeldLocks::locks)
                        .map(method -> method.methodName().stringValue())
                        .collect(Collectors.toSet());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private HeldLocks() {}

    /** Whether any method on this thread's stack takes a lock anywhere. */
    static boolean mayBeAny() {
        return STACK.walk(frames -> frames.anyMatch(frame -> isOfInterest(frame.getClassName())
                && LOCKING_METHODS.get(frame.getDeclaringClass()).contains(frame.getMethodName())));
    }

    private static boolean isOfInterest(String type) {
        return type.startsWith("io.kestrel.") || type.startsWith("java.util.");
    }

    private static boolean locks(MethodModel method) {
        return method.flags().has(AccessFlag.SYNCHRONIZED)
                || method.code().stream()
                        .flatMap(CodeModel::elementStream)
                        .anyMatch(element -> element instanceof MonitorInstruction
                                || (element instanceof InvokeInstruction call
                                        && call.name().equalsString("unlock")));
    }
}
