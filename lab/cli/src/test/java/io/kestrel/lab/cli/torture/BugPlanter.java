package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.torture.machine.Hardware;
import io.kestrel.node.read.FreshHead;
import io.kestrel.sequencer.FindingsDigest;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Java agent that plants a {@link Bug} in a node as its classes load, so that the server needs no switch for it. */
public final class BugPlanter implements ClassFileTransformer {
    /** Four seconds past the run's usual deadline. */
    private static final Duration STALL = Duration.ofSeconds(6);

    private static final AtomicBoolean STALLED = new AtomicBoolean();

    private static final String MARK_PROPERTY = "kestrel.planted.mark";

    /** No {@link Bug}, since it breaks no promise. */
    private static final Bug.Change GIVES_NO_FILES = new Bug.Replaced("node.copy.FileService", "range", "unreadable");

    private final List<Bug.Change> changes;

    BugPlanter(List<Bug.Change> changes) {
        this.changes = changes;
    }

    /** The JVM flag for a voter that lists its files for a copy, and confirms those of others, but fails to send any. */
    public static String flagForGivingNoFiles(Path folder) throws IOException {
        return agentIn(folder);
    }

    /** The JVM flag that plants it. */
    static String flagFor(Bug bug, Path folder) throws IOException {
        return agentIn(folder) + "=" + bug;
    }

    /** The JVM flag with which a node makes this file whenever it runs the bug's first change. */
    static String flagForMarking(Path mark) {
        return "-D" + MARK_PROPERTY + "=" + mark;
    }

    /** The jar holds only a manifest, since nodes share this class path. */
    private static String agentIn(Path folder) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", BugPlanter.class.getName());
        Path jar = folder.resolve("planter.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return "-javaagent:" + jar;
    }

    /** Fails if the store has changed so that the bug could not be planted, which would look like a blind checker. */
    static void requireSoil(Bug bug) throws ClassNotFoundException {
        requireSoil(bug.changes);
        requireSoil(marked(bug));
    }

    static void requireSoil(List<Bug.Change> changes) throws ClassNotFoundException {
        for (Bug.Change change : changes) {
            var type = Class.forName("io.kestrel." + change.type(), false, BugPlanter.class.getClassLoader());
            assertThat(type.getDeclaredMethods())
                    .as("the methods of %s", type)
                    .anyMatch(method -> method.getName().equals(change.method()));
            assertThat(ClassFile.of().verify(new BugPlanter(changes).plant(type.getName())))
                    .as("what is wrong with %s after %s", type, change)
                    .isEmpty();
        }
    }

    public static void premain(@Nullable String bug, Instrumentation jvm) {
        List<Bug.Change> changes;
        if (bug == null) changes = List.of(GIVES_NO_FILES);
        else if (System.getProperty(MARK_PROPERTY) == null) changes = Bug.valueOf(bug).changes;
        else changes = marked(Bug.valueOf(bug));
        jvm.addTransformer(new BugPlanter(changes));
    }

    private static List<Bug.Change> marked(Bug bug) {
        Bug.Change mistake = bug.changes.getFirst();
        return Stream.concat(bug.changes.stream(), Stream.of(new Bug.Marked(mistake.type(), mistake.method())))
                .toList();
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        return name == null || !name.startsWith("io/kestrel/") ? null : plant(name, bytes);
    }

    /** The class of this name, from the class path, with the bug. */
    byte[] plant(String name) throws ClassNotFoundException {
        String path = name.replace('.', '/');
        try (InputStream in = BugPlanter.class.getResourceAsStream("/" + path + ".class")) {
            if (in == null) throw new ClassNotFoundException(name);
            return plant(path, in.readAllBytes());
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /** @param name with slashes */
    private byte[] plant(String name, byte[] bytes) {
        byte[] planted = bytes;
        for (Bug.Change change : changes) {
            if (name.replace('/', '.').equals("io.kestrel." + change.type())) {
                ClassModel type = ClassFile.of().parse(planted);
                planted = switch (change) {
                    case Bug.Gutted gutted ->
                        rewrite(
                                type,
                                change,
                                (code, result) -> onlyReturn(code, TypeKind.from(result), gutted.result()));
                    case Bug.Replaced replaced ->
                        rewrite(
                                type,
                                change,
                                (code, result) -> code.invokestatic(
                                                ClassDesc.of(BugPlanter.class.getName()),
                                                replaced.by(),
                                                MethodTypeDesc.of(result))
                                        .areturn());
                    case Bug.Preceded preceded ->
                        precede(
                                type,
                                change,
                                code -> code.aload(0)
                                        .invokevirtual(
                                                type.thisClass().asSymbol(), preceded.by(), ConstantDescs.MTD_void));
                    case Bug.Filtered filtered -> filter(type, filtered);
                    case Bug.Repeated _ -> repeat(type, change);
                    case Bug.Stalled _ -> precedeByOwn(type, change, "stallOnce");
                    case Bug.Marked _ -> precedeByOwn(type, change, "mark");
                };
            }
        }
        return planted;
    }

    public static FindingsDigest.Match same() {
        return FindingsDigest.Match.SAME;
    }

    public static CompletableFuture<FreshHead> anyHeadWillDo() {
        return CompletableFuture.completedFuture(new FreshHead(0, 0));
    }

    @SuppressWarnings("DoNotCallSuggester")
    public static byte[] unreadable() throws IOException {
        throw new IOException("its files cannot be read");
    }

    public static boolean unlessTheDiskIsSlow(boolean result) throws IOException {
        return result && !Hardware.hasASlowDisk();
    }

    public static void stallOnce() throws InterruptedException {
        if (!STALLED.getAndSet(true)) Thread.sleep(STALL);
    }

    /** Not through a channel, which an interrupt of the node's thread would close. */
    public static void mark() throws IOException {
        var _ = new File(System.getProperty(MARK_PROPERTY)).createNewFile();
    }

    private static byte[] precedeByOwn(ClassModel type, Bug.Change change, String method) {
        return precede(
                type,
                change,
                code -> code.invokestatic(ClassDesc.of(BugPlanter.class.getName()), method, ConstantDescs.MTD_void));
    }

    private static byte[] rewrite(ClassModel type, Bug.Change change, BiConsumer<CodeBuilder, ClassDesc> body) {
        return ClassFile.of().transformClass(type, (builder, element) -> {
            if (element instanceof MethodModel method && method.methodName().equalsString(change.method())) {
                builder.withMethodBody(
                        method.methodName(),
                        method.methodType(),
                        method.flags().flagsMask(),
                        code -> body.accept(code, method.methodTypeSymbol().returnType()));
            } else {
                builder.with(element);
            }
        });
    }

    private static byte[] filter(ClassModel type, Bug.Filtered change) {
        CodeTransform callBeforeReturning = (code, element) -> {
            if (element instanceof ReturnInstruction)
                code.invokestatic(
                        ClassDesc.of(BugPlanter.class.getName()),
                        change.by(),
                        MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_boolean));
            code.with(element);
        };
        return ClassFile.of()
                .transformClass(
                        type,
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString(change.method()), callBeforeReturning));
    }

    private static byte[] repeat(ClassModel type, Bug.Change change) {
        String once = change.method() + "Once";
        return ClassFile.of().transformClass(type, (builder, element) -> {
            if (!(element instanceof MethodModel method) || !method.methodName().equalsString(change.method())) {
                builder.with(element);
                return;
            }
            MethodTypeDesc shape = method.methodTypeSymbol();
            int flags = method.flags().flagsMask();
            builder.withMethod(once, shape, flags, method::forEach);
            builder.withMethodBody(change.method(), shape, flags, code -> {
                for (int call = 0; call < 2; call++) {
                    for (int argument = 0; argument < shape.parameterCount(); argument++)
                        code.loadLocal(TypeKind.from(shape.parameterType(argument)), code.parameterSlot(argument));
                    code.invokestatic(type.thisClass().asSymbol(), once, shape);
                }
                // The first result is left on the stack, which a return discards.
                code.return_(TypeKind.from(shape.returnType()));
            });
        });
    }

    private static byte[] precede(ClassModel type, Bug.Change change, Consumer<CodeBuilder> first) {
        CodeTransform callFirst = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                first.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of()
                .transformClass(
                        type,
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString(change.method()), callFirst));
    }

    private static void onlyReturn(CodeBuilder code, TypeKind kind, long result) {
        switch (kind) {
            case VOID -> {}
            case REFERENCE -> code.aconst_null();
            case LONG -> code.loadConstant(result);
            default -> code.loadConstant(Math.toIntExact(result));
        }
        code.return_(kind);
    }
}
