package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.inputs.Emit;
import dev.knotwork.guard.inputs.Source;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JDK report each call of one of its native methods as an effect, unless the method is known to be harmless,
 * and as an input from the machine, unless it is known to be none or has a {@link Source} of its own.
 */
final class NativesPatch implements JdkPatch {
    private static final Pattern HARMLESS = Pattern.compile(String.join(
            "|",
            // These work on the JVM itself, or only compute.
            "java/lang/(?!ProcessImpl|ProcessHandleImpl\\.destroy|Shutdown).*",
            "jdk/internal/(misc/(?!Signal)|reflect/|vm/|loader/|jimage/|perf/|platform/|util/|foreign/).*",
            "java/(io/ObjectStreamClass|util/TimeZone|util/zip/(CRC32|Adler32))\\..*",
            "sun/nio/ch/(NativeThread\\.current0|IOUtil\\.fdVal|FileKey\\.init)",
            // These ask about files. Whatever would write to one first has been stopped.
            "java/io/UnixFileSystem\\.(canonicalize|checkAccess|get|list).*",
            "sun/nio/fs/UnixNativeDispatcher\\.(access|[fl]?stat|get|opendir|fdopendir|closedir|read|realpath|strerror).*",
            // EffectsPatch lets a lambda use these only on what it made, and opened for reading.
            "java/util/zip/(Inflater|Deflater)\\..*",
            "java/io/(FileInputStream\\..*|FileDescriptor\\.(close0|getAppend|getHandle))",
            "java/io/RandomAccessFile\\.(getFilePointer|length|read|seek).*",
            "sun/nio/ch/UnixFileDispatcherImpl\\.(available|isOther|p?read|seek|size).*",
            "sun/nio/fs/UnixNativeDispatcher\\.(open|close|dup).*"));

    private static final Pattern NO_INPUT = Pattern.compile(String.join(
            "|",
            // These work on the JVM itself, or only compute.
            "java/lang/(?!ProcessHandleImpl).*|java/util/(zip/|concurrent/|TimeZone).*",
            "jdk/internal/(misc|reflect|vm|loader|jimage|perf|util|foreign)/.*",
            "(java/awt|sun/(awt|java2d|font)|com/sun/imageio)/.*",
            // A process id and a stopwatch have no one value in plain Java either.
            "java/lang/ProcessHandleImpl\\.(getCurrentPid|parent|isAlive|waitFor|destroy).*",
            "sun/management/(ThreadImpl\\..*(Time|Allocated)|VMManagementImpl\\.is).*",
            // Files and sockets are judged as they are opened.
            "(?!.*\\.(getSpace|statvfs))(java/io|java/nio/Mapped|sun/nio/(fs|ch)|java/net/Inet|jdk/net/|sun/net/).*"));

    /** The effects that work on a file, a socket or a process, which an earlier call or an initializer may have opened. */
    private static final Pattern OUTSIDE = Pattern.compile("(java|jdk|sun)/(n?io/|net/|lang/Process).*");

    private final Map<String, byte[]> classes;
    private final Set<String> effects;
    private final Set<String> inputs;

    /** @param classes the JDK's, by name */
    NativesPatch(Map<String, byte[]> classes) {
        this.classes = classes;
        List<String> natives = classes.values().parallelStream()
                .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
                .filter(method -> method.flags().has(AccessFlag.NATIVE))
                .map(NativesPatch::nameOf)
                .toList();
        effects = unlisted(natives, HARMLESS);
        inputs = unlisted(natives, NO_INPUT);
    }

    private static Set<String> unlisted(List<String> natives, Pattern list) {
        return natives.stream()
                .filter(name ->
                        !list.matcher(name.substring(0, name.indexOf('('))).matches())
                .collect(Collectors.toUnmodifiableSet());
    }

    private static String nameOf(MethodModel method) {
        return method.parent().orElseThrow().thisClass().asInternalName() + "." + method.methodName()
                + method.methodType();
    }

    private static boolean isAmong(Set<String> natives, PoolEntry entry) {
        return entry instanceof MethodRefEntry method
                && natives.contains(method.owner().asInternalName() + "." + method.name() + method.type());
    }

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        ClassModel model = ClassFile.of().parse(classes.get(className));
        for (PoolEntry entry : model.constantPool()) {
            if (isAmong(effects, entry) || isAmong(inputs, entry)) {
                return ClassTransform.transformingMethodBodies((code, element) -> {
                    if (element instanceof InvokeInstruction call && isAmong(effects, call.method())) {
                        code.invokestatic(EffectsPatch.EFFECTS, "before", MTD_void);
                        if (OUTSIDE.matcher(call.owner().asInternalName()).matches()) {
                            Emit.report(code, Source.OUTSIDE);
                        }
                    }
                    if (element instanceof InvokeInstruction call && isAmong(inputs, call.method())) {
                        Emit.report(code, Source.UNLISTED);
                    }
                    code.with(element);
                });
            }
        }
        return null;
    }
}
