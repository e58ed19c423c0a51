package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Set;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.runtime.Effects;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the JDK report its {@link Effects}. */
final class EffectsPatch implements JdkPatch {
    private static final ClassDesc EFFECTS = ClassDesc.of(Effects.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/Thread", "java/lang/VirtualThread", "java/lang/ProcessImpl" -> always("start");
            case "java/util/concurrent/ForkJoinTask" -> always("fork");
            case "java/util/concurrent/ForkJoinPool" -> always("poolSubmit", "externalSubmit");
            case "java/util/concurrent/ThreadPoolExecutor" -> always("execute");
            case "java/util/concurrent/ScheduledThreadPoolExecutor" -> always("delayedExecute");
            case "java/util/Timer" -> always("sched");
            case "java/lang/System" -> always("setProperty", "clearProperty", "setOut", "setErr");
            case "java/util/Locale", "java/util/TimeZone" -> always("setDefault");
            case "java/io/FileOutputStream" -> always("open", "write");
            case "java/io/UnixFileSystem" -> always("createFileExclusively", "createDirectory", "delete", "rename");
            case "java/io/FileInputStream" -> ifLent("read", "skip");
            case "java/io/RandomAccessFile" -> ifLent("read", "seek").andThen(always("write"));
            case "sun/nio/ch/FileChannelImpl" -> ifLent("read", "position").andThen(always("write"));
            case "sun/nio/fs/UnixFileSystemProvider" ->
                ifWriting("newByteChannel", "newFileChannel")
                        .andThen(always("implDelete", "copy", "move", "createDirectory"));
            case "sun/nio/ch/Net" -> always("connect");
            case "jdk/internal/net/http/HttpClientImpl" -> always("sendAsync");
            default -> null;
        };
    }

    private static ClassTransform always(String... methods) {
        return at(code -> code.invokestatic(EFFECTS, "before", MTD_void), methods);
    }

    private static ClassTransform ifLent(String... methods) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, CD_Object);
        return at(code -> code.aload(0).invokestatic(EFFECTS, "beforeUsing", type), methods);
    }

    /** For methods whose second parameter is the set of options. */
    private static ClassTransform ifWriting(String... methods) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, CD_Set);
        return at(code -> code.aload(2).invokestatic(EFFECTS, "beforeOpening", type), methods);
    }

    private static ClassTransform at(Consumer<CodeBuilder> hook, String... methods) {
        return Arrays.stream(methods)
                .map(method -> Hooks.atStart(method + "(", hook))
                .reduce(ClassTransform::andThen)
                .orElseThrow();
    }
}
