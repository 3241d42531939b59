package io.kestrel.client.flow;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.function.Consumer;

/**
 * A call that the JVM's optimising compiler cannot see through. It throws compiled code away when a branch is first taken, with all
 * that it was inlined into. Code that only a crowd reaches would so take the path of every call with it, just as the crowd arrives.
 * See journal/crowds.md.
 */
final class NotInlined<T> {
    private static final MethodHandle ACCEPT = findAccept();

    /** The compiler inlines only a handle that is a constant, which that of an instance is not. */
    private final MethodHandle accept = ACCEPT;

    private final Consumer<T> step;

    NotInlined(Consumer<T> step) {
        this.step = step;
    }

    void accept(T value) {
        try {
            accept.invokeExact(step, (Object) value);
        } catch (RuntimeException | Error unchecked) {
            throw unchecked;
        } catch (Throwable undeclared) {
            throw new IllegalStateException(undeclared);
        }
    }

    private static MethodHandle findAccept() {
        try {
            return MethodHandles.publicLookup()
                    .findVirtual(Consumer.class, "accept", MethodType.methodType(void.class, Object.class));
        } catch (ReflectiveOperationException impossible) {
            throw new LinkageError("Consumer has no accept", impossible);
        }
    }
}
