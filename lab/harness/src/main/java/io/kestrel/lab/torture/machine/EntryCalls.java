package io.kestrel.lab.torture.machine;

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
import java.security.ProtectionDomain;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Makes each method of some loaded classes begin by giving its name to the static {@code onEntry} of {@code listener}. */
record EntryCalls(Class<?> listener) implements ClassFileTransformer {
    void addTo(Collection<Class<?>> types, Instrumentation jvm) throws UnmodifiableClassException {
        retransform(types, this, jvm);
    }

    static void retransform(Collection<Class<?>> types, ClassFileTransformer change, Instrumentation jvm)
            throws UnmodifiableClassException {
        if (types.isEmpty()) return;
        // A transformer sees every class that is changed while it is registered.
        synchronized (EntryCalls.class) {
            jvm.addTransformer(change, true);
            jvm.retransformClasses(types.toArray(Class<?>[]::new));
            jvm.removeTransformer(change);
        }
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
                                listener,
                                loaded.getName() + "." + method.methodName().stringValue())));
            else type.with(member);
        });
    }

    private record EntryCall(Class<?> listener, String method) implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            code.ldc(method)
                    .invokestatic(
                            ClassDesc.of(listener.getName()),
                            "onEntry",
                            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }
}
