package dev.knotwork.guard.jdk;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.runtime.CommonPool;
import dev.knotwork.guard.runtime.DefaultZone;
import dev.knotwork.guard.runtime.LateSettings;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lets {@link LateSettings} see when a property changes, and when the JDK comes to need one. */
final class LateSettingsPatch implements JdkPatch {
    private static final String STREAM_TASK = "java/util/stream/AbstractTask";
    private static final ClassDesc ZONE = ClassDesc.of("java.util.TimeZone");
    private static final ClassDesc ZONE_HOOKS = ClassDesc.of(DefaultZone.class.getName());
    private static final ClassDesc POOL_HOOKS = ClassDesc.of(CommonPool.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/util/TimeZone" ->
                MethodHooks.inMethod("getDefaultRef(", LateSettingsPatch::askBeforeSettling)
                        .andThen(MethodHooks.atReturn(
                                "setDefault(", code -> code.invokestatic(ZONE_HOOKS, "replaced", MTD_void)))
                        .andThen(LateSettingsPatch::addZoneMethods);
            case "java/util/concurrent/ForkJoinPool" ->
                usingPool("getParallelism(")
                        .andThen(MethodHooks.atReturn(
                                "setParallelism(",
                                code -> code.aload(0)
                                        .iload(1)
                                        .invokestatic(
                                                POOL_HOOKS, "resized", MethodTypeDesc.of(CD_void, CD_Object, CD_int))))
                        .andThen(usingPool("submissionQueue("))
                        .andThen(usingPool("externalSubmissionQueue("));
            case STREAM_TASK ->
                MethodHooks.inMethod("getLeafTarget(", (code, element) -> {
                    code.with(element);
                    if (element instanceof FieldInstruction) {
                        code.invokestatic(POOL_HOOKS, "streamParts", MethodTypeDesc.of(CD_int, CD_int));
                    }
                });
            case "java/util/Properties" ->
                changing("put(", "putAll(", "putIfAbsent(", "replace", "compute", "merge(")
                        .andThen(reading("getProperty("))
                        .andThen(reading("get("))
                        .andThen(reading("getOrDefault("))
                        .andThen(reading("containsKey("));
            case "java/lang/System" -> changing("setProperties(");
            case "javax/net/ssl/SSLContext" -> calling("beforeTls", "getDefault(", "getInstance(");
            case "java/net/InetAddress" ->
                calling("beforeAddress", "getAllByName(", "getLoopbackAddress(", "anyLocalAddress(")
                        .andThen(calling("beforeLocalHost", "getLocalHost("));
            default -> null;
        };
    }

    @Override
    public Set<String> internalClasses() {
        return Set.of(STREAM_TASK);
    }

    private static ClassTransform calling(String hook, String... methods) {
        return Arrays.stream(methods)
                .map(method -> MethodHooks.atStart(
                        method, code -> code.invokestatic(ClassDesc.of(LateSettings.class.getName()), hook, MTD_void)))
                .reduce(ClassTransform::andThen)
                .orElseThrow();
    }

    private static ClassTransform usingPool(String method) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, ClassDesc.of("java.util.concurrent.ForkJoinPool"));
        return MethodHooks.atStart(method, code -> code.aload(0).invokestatic(POOL_HOOKS, "beforeUsing", type));
    }

    private static ClassTransform reading(String method) {
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
        return MethodHooks.atStart(
                method,
                code -> code.aload(0)
                        .aload(1)
                        .invokestatic(ClassDesc.of(LateSettings.class.getName()), "beforeReading", type));
    }

    private static ClassTransform changing(String... methods) {
        ClassDesc hooks = ClassDesc.of(LateSettings.class.getName());
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, ClassDesc.of("java.util.Properties"));
        return Arrays.stream(methods)
                .map(method ->
                        MethodHooks.atReturn(method, code -> code.aload(0).invokestatic(hooks, "changed", type)))
                .reduce(ClassTransform::andThen)
                .orElseThrow();
    }

    private static void askBeforeSettling(CodeBuilder code, CodeElement element) {
        if (calls(element, "setDefaultZone")) {
            Label settle = code.newLabel();
            code.invokestatic(ZONE_HOOKS, "unlessSettling", MethodTypeDesc.of(ZONE))
                    .dup()
                    .ifnull(settle)
                    .areturn()
                    .labelBinding(settle)
                    .pop();
        }
        code.with(element);
    }

    /** The method that settles the zone is copied without its writes, so that the choice stays the JDK's own. */
    private static void addZoneMethods(ClassBuilder out, ClassElement element) {
        out.with(element);
        if (element instanceof MethodModel method && method.methodName().equalsString("setDefaultZone")) {
            out.withMethodBody(
                    DefaultZone.ZONE_FOR,
                    MethodTypeDesc.of(ZONE, CD_String),
                    ACC_PRIVATE | ACC_STATIC,
                    code -> method.code().orElseThrow().forEach(step -> withoutWrites(code, step)));
            out.withMethodBody(
                    DefaultZone.SETTLED,
                    MethodTypeDesc.of(ZONE),
                    ACC_PRIVATE | ACC_STATIC,
                    code -> code.getstatic(ZONE, "defaultTimeZone", ZONE).areturn());
        }
    }

    private static void withoutWrites(CodeBuilder code, CodeElement step) {
        if (calls(step, "getProperty")) {
            code.pop2().aload(0);
        } else if (calls(step, "setProperty")) {
            code.pop2();
        } else if (step instanceof FieldInstruction write && write.opcode() == Opcode.PUTSTATIC) {
            code.pop();
        } else {
            code.with(step);
        }
    }

    private static boolean calls(CodeElement element, String method) {
        return element instanceof InvokeInstruction call && call.name().equalsString(method);
    }
}
