package io.kestrel.lab.torture.machine;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node's index find no event for some tags when it checks a condition, as after a fault in memory that no checksum sees.
 * The load's own tags are spared, since no second index checks a read.
 */
public final class WrongIndex implements ClassFileTransformer, CodeTransform {
    public static final String TAG_PREFIX = "overlooked:";

    private static final String TYPE = "index.query.LayeredView";
    private static final String NAME = "summarizeAfter";
    /** Its first parameters are those of {@link #lookAfter}. */
    public static final String METHOD = TYPE + "." + NAME;

    private static volatile BooleanSupplier isWrong = () -> false;

    private WrongIndex() {}

    /** Only in a process that has the {@link StallAgent}. */
    static void whenever(BooleanSupplier condition) {
        isWrong = condition;
        try {
            Class<?> view = Class.forName("io.kestrel." + TYPE, false, WrongIndex.class.getClassLoader());
            EntryCalls.retransform(List.of(view), new WrongIndex(), StallAgent.instrumentation());
        } catch (ClassNotFoundException | UnmodifiableClassException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The changed method takes this in place of the position that it was given. */
    public static long lookAfter(long after, byte[] tag, int offset, int length) {
        boolean isMarked = new String(tag, offset, length, StandardCharsets.UTF_8).startsWith(TAG_PREFIX);
        return isMarked && isWrong.getAsBoolean() ? Long.MAX_VALUE : after;
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, @Nullable Class<?> loaded, ProtectionDomain domain, byte[] bytes) {
        if (loaded == null) return null;

        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString(NAME), this));
    }

    @Override
    public void atStart(CodeBuilder code) {
        code.lload(code.parameterSlot(0))
                .aload(code.parameterSlot(1))
                .iload(code.parameterSlot(2))
                .iload(code.parameterSlot(3))
                .invokestatic(
                        ClassDesc.of(WrongIndex.class.getName()),
                        "lookAfter",
                        MethodTypeDesc.of(CD_long, CD_long, CD_byte.arrayType(), CD_int, CD_int))
                .lstore(code.parameterSlot(0));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
    }
}
