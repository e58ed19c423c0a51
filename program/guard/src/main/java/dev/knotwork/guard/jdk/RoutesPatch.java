package dev.knotwork.guard.jdk;

import static dev.knotwork.guard.jdk.MethodHooks.atReturn;
import static dev.knotwork.guard.jdk.MethodHooks.atStart;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.GeneratedClasses;
import dev.knotwork.guard.runtime.Permits;
import dev.knotwork.guard.runtime.ScopedReads;
import dev.knotwork.guard.runtime.Setters;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.text.Format;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Hooks the ways of writing that are not store instructions: thread-locals, direct buffers, memory segments, method handles that set, and generated classes. It also spares shared generators and formats a needless refusal. */
final class RoutesPatch implements JdkPatch {
    private static final ClassDesc BARRIER = ClassDesc.of(Barrier.class.getName());
    private static final ClassDesc GENERATED = ClassDesc.of(GeneratedClasses.class.getName());
    private static final ClassDesc LOADER = ClassDesc.of(ClassLoader.class.getName());
    private static final ClassDesc BUFFER = ClassDesc.of("java.nio.ByteBuffer");
    private static final ClassDesc BYTES = ClassDesc.ofDescriptor("[B");
    private static final ClassDesc SETTERS = ClassDesc.of(Setters.class.getName());
    private static final ClassDesc PERMITS = ClassDesc.of(Permits.class.getName());
    private static final ClassDesc SYNCHRONIZER = ClassDesc.of("java.util.concurrent.locks.AbstractQueuedSynchronizer");
    private static final ClassDesc LOCAL = ClassDesc.of(ThreadLocal.class.getName());
    private static final ClassDesc FORMAT = ClassDesc.of(Format.class.getName());
    private static final ClassDesc DIRECT = ClassDesc.of("sun.nio.ch.DirectBuffer");
    private static final Pattern BUFFERS =
            Pattern.compile("java/nio/(Direct)?(Byte|Char|Short|Int|Long|Float|Double)Buffer[SU]?");
    private static final String SEGMENT_NAME = "jdk/internal/foreign/AbstractMemorySegmentImpl";
    private static final ClassDesc SEGMENT = ClassDesc.ofInternalName(SEGMENT_NAME);

    /** The field that is added to a segment, for the one that it is a slice of. */
    private static final String WHOLE = "knotwork$whole";

    private static final ClassDesc MEMBER = ClassDesc.of("java.lang.invoke.MemberName");

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/ThreadLocal" ->
                atStart(
                                "set(Ljava/lang/Object;)V",
                                code -> code.aload(0)
                                        .invokestatic(BARRIER, "threadLocalSet", MethodTypeDesc.of(CD_void, LOCAL)))
                        .andThen(atReturn(
                                "setInitialValue(",
                                code -> code.dup()
                                        .aload(0)
                                        .invokestatic(
                                                BARRIER,
                                                "threadLocalStarts",
                                                MethodTypeDesc.of(CD_void, CD_Object, LOCAL))));
            case "java/lang/ClassValue" ->
                atReturn(
                                "get(Ljava/lang/Class;)",
                                code -> code.dup()
                                        .aload(0)
                                        .invokestatic(
                                                BARRIER,
                                                "classValue",
                                                MethodTypeDesc.of(
                                                        CD_void, CD_Object, ClassDesc.ofInternalName(className))))
                        .andThen(atStart(
                                "getFromHashMap(",
                                code -> code.aload(0)
                                        .invokestatic(
                                                BARRIER, "classValueMisses", MethodTypeDesc.of(CD_void, CD_Object))));
            case "java/lang/ClassLoader" ->
                atStart("defineClass(Ljava/lang/String;[BIILjava/security/", RoutesPatch::checkClass)
                        .andThen(atStart(
                                "defineClass(Ljava/lang/String;Ljava/nio/",
                                code -> code.aload(0)
                                        .aload(2)
                                        .invokestatic(GENERATED, "checked", MethodTypeDesc.of(BUFFER, LOADER, BUFFER))
                                        .astore(2)));
            case "java/lang/invoke/MutableCallSite", "java/lang/invoke/VolatileCallSite" ->
                atStart(
                        "setTarget(",
                        code -> code.aload(0)
                                .invokestatic(BARRIER, "retargeting", MethodTypeDesc.of(CD_void, CD_Object)));
            case "java/lang/invoke/MethodHandles$Lookup" ->
                atReturn(
                                "getDirectFieldCommon(",
                                code -> code.iload(1)
                                        .aload(3)
                                        .invokevirtual(MEMBER, "getDeclaringClass", MethodTypeDesc.of(CD_Class))
                                        .aload(3)
                                        .invokevirtual(MEMBER, "getName", MethodTypeDesc.of(CD_String))
                                        .invokestatic(
                                                SETTERS,
                                                "ofField",
                                                MethodTypeDesc.of(
                                                        CD_MethodHandle, CD_MethodHandle, CD_int, CD_Class, CD_String)))
                        .andThen(atStart(
                                "define",
                                code -> code.aload(1)
                                        .invokestatic(GENERATED, "checked", MethodTypeDesc.of(BYTES, BYTES))
                                        .astore(1)));
            case "java/lang/invoke/MethodHandles" ->
                atReturn(
                        "arrayElementSetter(",
                        code -> code.invokestatic(
                                SETTERS, "ofElement", MethodTypeDesc.of(CD_MethodHandle, CD_MethodHandle)));
            case "java/util/ResourceBundle" ->
                atReturn(
                        "getObject(",
                        code -> code.dup()
                                .aload(0)
                                .invokestatic(
                                        BARRIER, "bundleValue", MethodTypeDesc.of(CD_void, CD_Object, CD_Object)));
            case "java/util/concurrent/ThreadPoolExecutor" -> {
                Consumer<CodeBuilder> look =
                        code -> code.aload(0).invokestatic(BARRIER, "poolLook", MethodTypeDesc.of(CD_void, CD_Object));
                yield atStart("getQueue(", look)
                        .andThen(atStart("getThreadFactory(", look))
                        .andThen(atStart("getTaskCount(", look))
                        .andThen(atStart("getCompletedTaskCount(", look))
                        .andThen(closing("shutdown"));
            }
            case "java/util/concurrent/ForkJoinPool", "jdk/internal/net/http/HttpClientFacade" ->
                closing("shutdown").andThen(closing("close("));
            case "java/util/concurrent/Executors$DelegatedExecutorService" -> closing("shutdown");
            case "java/util/concurrent/ThreadPerTaskExecutor" -> closing("tryShutdownAndTerminate(");
            case "java/util/Timer" -> closing("cancel(");
            case "java/lang/ScopedValue" ->
                scoped("get(", "reading").andThen(scoped("isBound(", "reading")).andThen(scoped("orElse", "reading"));
            case "java/lang/ScopedValue$Carrier" ->
                scoped("where(Ljava/lang/ScopedValue;Ljava/lang/Object;Ljava/", "binding");
            case "java/util/Random" ->
                atReturn("<init>()V", code -> unseeded(withSeed(code), className))
                        .andThen(atStart(
                                "setSeed(",
                                code -> withSeed(code)
                                        .invokestatic(
                                                BARRIER, "seeding", MethodTypeDesc.of(CD_void, CD_Object, CD_Object))));
            case "java/util/SplittableRandom", "java/security/SecureRandom" ->
                atReturn("<init>()V", code -> unseeded(code.aload(0).dup(), className));
            case "java/text/NumberFormat",
                    "java/text/DecimalFormat",
                    "java/text/DateFormat",
                    "java/text/SimpleDateFormat" -> {
                Consumer<CodeBuilder> copy = code -> code.aload(0)
                        .invokestatic(BARRIER, "ownFormat", MethodTypeDesc.of(FORMAT, FORMAT))
                        .checkcast(ClassDesc.ofInternalName(className))
                        .astore(0);
                ClassTransform formats = atStart("format(", copy);
                yield switch (className) {
                    case "java/text/DateFormat" -> formats;
                    case "java/text/SimpleDateFormat" -> formats.andThen(atStart("parse(", RoutesPatch::parseShared));
                    default -> formats.andThen(atStart("parse(", copy));
                };
            }
            case "java/util/concurrent/Semaphore$FairSync" -> atReturn("tryAcquireShared(", RoutesPatch::countPermits);
            case "java/util/concurrent/Semaphore$Sync" ->
                atReturn("nonfairTryAcquireShared(", RoutesPatch::countPermits)
                        .andThen(atStart(
                                "tryReleaseShared(",
                                code -> code.aload(0)
                                        .iload(1)
                                        .invokestatic(
                                                PERMITS, "giving", MethodTypeDesc.of(CD_void, SYNCHRONIZER, CD_int))));
            case "sun/nio/ch/IOUtil" ->
                atStart("read(Ljava/io/FileDescriptor;Ljava/nio/ByteBuffer;", RoutesPatch::filling)
                        .andThen(atStart("read(Ljava/io/FileDescriptor;[", RoutesPatch::filling));
            case "sun/nio/ch/DatagramChannelImpl" -> atStart("receive(Ljava/nio/ByteBuffer;", RoutesPatch::filling);
            case "java/util/zip/Inflater" -> atStart("inflate(Ljava/nio/ByteBuffer;", RoutesPatch::filling);
            case "java/util/zip/Deflater" -> atStart("deflate(Ljava/nio/ByteBuffer;", RoutesPatch::filling);
            case SEGMENT_NAME ->
                ClassTransform.endHandler(type -> type.withField(WHOLE, CD_Object, ClassFile.ACC_PRIVATE))
                        .andThen(atReturn("asSliceNoCheck(", RoutesPatch::noteWhole))
                        .andThen(atStart("checkReadOnly(", RoutesPatch::checkSegment));
            default -> BUFFERS.matcher(className).matches() ? atStart("put", RoutesPatch::checkBuffer) : null;
        };
    }

    private static ClassTransform closing(String method) {
        return atStart(
                method, code -> code.aload(0).invokestatic(BARRIER, "closing", MethodTypeDesc.of(CD_void, CD_Object)));
    }

    /** For a method that has the scoped value in its first variable. */
    private static ClassTransform scoped(String method, String hook) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, ClassDesc.of(ScopedValue.class.getName()));
        return atStart(
                method, code -> code.aload(0).invokestatic(ClassDesc.of(ScopedReads.class.getName()), hook, type));
    }

    private static void checkClass(CodeBuilder code) {
        code.aload(0)
                .aload(2)
                .iload(3)
                .iload(4)
                .invokestatic(GENERATED, "checked", MethodTypeDesc.of(BYTES, LOADER, BYTES, CD_int, CD_int))
                .astore(2);
        code.iconst_0().istore(3).aload(2).arraylength().istore(4);
    }

    /** Native code is about to fill the buffer, or the buffers, in the second variable. */
    private static void filling(CodeBuilder code) {
        code.aload(1).invokestatic(BARRIER, "filling", MethodTypeDesc.of(CD_void, CD_Object));
    }

    private static void countPermits(CodeBuilder code) {
        code.dup()
                .aload(0)
                .iload(1)
                .invokestatic(PERMITS, "took", MethodTypeDesc.of(CD_void, CD_int, SYNCHRONIZER, CD_int));
    }

    private static void parseShared(CodeBuilder code) {
        MethodTypeDesc parse = MethodTypeDesc.of(
                ClassDesc.of("java.util.Date"),
                ClassDesc.of("java.text.DateFormat"),
                CD_String,
                ClassDesc.of("java.text.ParsePosition"));
        code.aload(0)
                .invokestatic(BARRIER, "markOf", MethodTypeDesc.of(CD_int, CD_Object))
                .ifThen(shared -> shared.aload(0)
                        .aload(1)
                        .aload(2)
                        .invokestatic(BARRIER, "parseShared", parse)
                        .areturn());
    }

    /** A slice is on the stack, and stays there. */
    private static void noteWhole(CodeBuilder code) {
        code.dup()
                .aload(0)
                .getfield(SEGMENT, WHOLE, CD_Object)
                .aload(0)
                .invokestatic(
                        ClassDesc.of("java.util.Objects"),
                        "requireNonNullElse",
                        MethodTypeDesc.of(CD_Object, CD_Object, CD_Object))
                .putfield(SEGMENT, WHOLE, CD_Object);
    }

    /** Every access to a segment says here whether it only reads. The segment stands for its content, as a buffer does. */
    private static void checkSegment(CodeBuilder code) {
        MethodTypeDesc check = MethodTypeDesc.of(CD_void, CD_Object);
        code.iload(1)
                .ifThen(
                        Opcode.IFEQ,
                        write -> write.aload(0)
                                .invokestatic(BARRIER, "array", check)
                                .aload(0)
                                .getfield(SEGMENT, WHOLE, CD_Object)
                                .invokestatic(BARRIER, "array", check));
    }

    /** Loads a {@code Random}, and the object that holds its state. */
    private static CodeBuilder withSeed(CodeBuilder code) {
        return code.aload(0)
                .dup()
                .getfield(ClassDesc.of(Random.class.getName()), "seed", ClassDesc.of(AtomicLong.class.getName()));
    }

    private static void unseeded(CodeBuilder code, String className) {
        code.ldc(ClassDesc.ofInternalName(className))
                .invokestatic(BARRIER, "unseeded", MethodTypeDesc.of(CD_void, CD_Object, CD_Object, CD_Class));
    }

    /** A direct buffer's content has no header to mark, so the buffer stands for it, and so does the one that it is a view of. */
    private static void checkBuffer(CodeBuilder code) {
        MethodTypeDesc check = MethodTypeDesc.of(CD_void, CD_Object);
        code.aload(0)
                .instanceOf(DIRECT)
                .ifThen(direct -> direct.aload(0)
                        .invokestatic(BARRIER, "array", check)
                        .aload(0)
                        .checkcast(DIRECT)
                        .invokeinterface(DIRECT, "attachment", MethodTypeDesc.of(CD_Object))
                        .invokestatic(BARRIER, "array", check)
                        .aload(0)
                        .getfield(
                                ClassDesc.of("java.nio.Buffer"),
                                "segment",
                                ClassDesc.of("java.lang.foreign.MemorySegment"))
                        .dup()
                        .ifThenElse(
                                Opcode.IFNONNULL,
                                view -> view.checkcast(SEGMENT)
                                        .iconst_0()
                                        .invokevirtual(SEGMENT, "checkReadOnly", MethodTypeDesc.ofDescriptor("(Z)V")),
                                CodeBuilder::pop));
    }
}
