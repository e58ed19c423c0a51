package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Set;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Effects;
import java.io.FileDescriptor;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JDK report those {@link Effects} that {@link NativesPatch} would see too late or not at all: where a buffer
 * comes first, where the state is in an object that is never marked, and where another thread does the work.
 */
final class EffectsPatch implements JdkPatch {
    static final ClassDesc EFFECTS = ClassDesc.of(Effects.class.getName());
    private static final ClassDesc DESCRIPTOR = ClassDesc.of(FileDescriptor.class.getName());
    private static final MethodTypeDesc OF_OBJECT = MethodTypeDesc.of(CD_void, CD_Object);

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/Thread" -> handingOver("start").andThen(always("interrupt", "setName"));
            case "java/lang/VirtualThread" -> handingOver("start").andThen(always("interrupt"));
            case "java/lang/ProcessImpl" -> handingOver("start");
            case "java/lang/Runtime" -> always("addShutdownHook", "removeShutdownHook");
            case "java/util/concurrent/ForkJoinTask" -> handingOver("fork");
            case "java/util/concurrent/ForkJoinPool" ->
                handingOver("poolSubmit", "externalSubmit", "scheduleDelayedTask");
            case "java/util/concurrent/ThreadPoolExecutor" ->
                handingOver("execute").andThen(always("shutdown", "shutdownNow"));
            case "java/util/concurrent/ScheduledThreadPoolExecutor" -> handingOver("delayedExecute");
            case "java/util/Timer" -> handingOver("sched").andThen(always("cancel"));
            case "java/lang/System" ->
                always("setProperty", "clearProperty", "setProperties", "setIn", "setOut", "setErr");
            case "java/util/Locale", "java/util/TimeZone" -> always("setDefault");
            case "java/util/logging/Logger" -> always("doLog", "setLevel", "addHandler", "removeHandler");
            case "java/lang/Throwable" ->
                made().andThen(with("beforeUsing", "addSuppressed", "initCause", "setStackTrace"));
            case "java/io/PrintStream" ->
                made().andThen(with("beforePrinting", "write", "writeln", "newLine", "format", "flush", "close"));
            case "java/io/OutputStreamWriter" -> with("beforeWriting", "write", "append", "flush", "close");
            case "java/io/BufferedOutputStream" -> made().andThen(with("beforeUsing", "write", "flush"));
            case "java/util/zip/Inflater" ->
                made().andThen(with("beforeUsing", "inflate", "setDictionary", "reset", "end"));
            case "java/util/zip/Deflater" ->
                made().andThen(with("beforeUsing", "deflate", "setDictionary", "reset", "end"));
            case "java/io/FileDescriptor" -> made();
            case "java/io/FileOutputStream" -> always("close");
            case "java/io/FileInputStream" -> ofFile(className, "read", "readAllBytes", "readNBytes", "skip", "close");
            case "java/io/RandomAccessFile" ->
                ofFile(className, "read", "readBytes", "seek", "close").andThen(always("open"));
            case "sun/nio/ch/FileChannelImpl" ->
                ofFile(className, "read", "position", "transferTo")
                        .andThen(always("lock", "tryLock"))
                        .andThen(made());
            case "java/nio/channels/spi/AbstractInterruptibleChannel" -> with("beforeUsing", "close");
            case "java/util/concurrent/locks/ReentrantLock",
                    "java/util/concurrent/locks/ReentrantReadWriteLock$ReadLock",
                    "java/util/concurrent/locks/ReentrantReadWriteLock$WriteLock" ->
                locking("lock", "lockInterruptibly", "tryLock", "unlock");
            case "java/util/concurrent/locks/StampedLock" ->
                locking(
                        "writeLock",
                        "readLock",
                        "tryWriteLock",
                        "tryReadLock",
                        "writeLockInterruptibly",
                        "readLockInterruptibly",
                        "unlock",
                        "unlockWrite",
                        "unlockRead");
            case "sun/nio/fs/UnixFileSystemProvider" ->
                ifWriting("newByteChannel", "newFileChannel", "newAsynchronousFileChannel")
                        .andThen(always("copy"));
            case "jdk/internal/net/http/HttpClientImpl" -> handingOver("sendAsync");
            case "jdk/internal/foreign/abi/AbstractLinker" ->
                MethodHooks.atReturn(
                        "downcallHandle0(",
                        code -> code.loadConstant(Source.NATIVE_CALL.ordinal())
                                .invokestatic(
                                        EFFECTS,
                                        "reporting",
                                        MethodTypeDesc.of(CD_MethodHandle, CD_MethodHandle, CD_int)));
            default -> null;
        };
    }

    private static ClassTransform always(String... methods) {
        return at(code -> code.invokestatic(EFFECTS, "before", MTD_void), methods);
    }

    private static ClassTransform handingOver(String... methods) {
        return at(code -> code.invokestatic(EFFECTS, "beforeHandingOver", MTD_void), methods);
    }

    private static ClassTransform locking(String... methods) {
        return at(code -> code.invokestatic(EFFECTS, "beforeLocking", MTD_void), methods);
    }

    private static ClassTransform made() {
        return MethodHooks.atReturn("<init>(", code -> code.aload(0).invokestatic(EFFECTS, "made", OF_OBJECT));
    }

    /** Gives a hook the object whose method it is. */
    private static ClassTransform with(String hook, String... methods) {
        return at(code -> code.aload(0).invokestatic(EFFECTS, hook, OF_OBJECT), methods);
    }

    /** An open file's position belongs to its descriptor. */
    private static ClassTransform ofFile(String className, String... methods) {
        return at(
                code -> code.aload(0)
                        .getfield(ClassDesc.ofInternalName(className), "fd", DESCRIPTOR)
                        .invokestatic(EFFECTS, "beforeUsing", OF_OBJECT),
                methods);
    }

    /** For methods whose second parameter is the set of options. */
    private static ClassTransform ifWriting(String... methods) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, CD_Set);
        return at(code -> code.aload(2).invokestatic(EFFECTS, "beforeOpening", type), methods);
    }

    private static ClassTransform at(Consumer<CodeBuilder> hook, String... methods) {
        return Arrays.stream(methods)
                .map(method -> MethodHooks.atStart(method + "(", hook))
                .reduce(ClassTransform::andThen)
                .orElseThrow();
    }
}
