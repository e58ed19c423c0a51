package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.guard.runtime.ClassStarts;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the JDK report {@link ClassStarts}. Reflection and method handles all come down to one method of {@code Unsafe}. */
final class ClassStartsPatch implements JdkPatch {
    private static final ClassDesc STARTS = ClassDesc.of(ClassStarts.class.getName());
    private static final ClassDesc LOADER = ClassDesc.of(ClassLoader.class.getName());
    private static final ClassDesc CONSUMER = ClassDesc.of(Consumer.class.getName());
    private static final ClassDesc TARGET = ClassDesc.of(MethodHandleInfo.class.getName());
    private static final ClassDesc FACTORY = ClassDesc.of("java.lang.invoke.AbstractValidatingLambdaMetafactory");
    private static final MethodTypeDesc NAMED = MethodTypeDesc.of(CD_void, CD_String, CD_boolean, LOADER);

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "jdk/internal/misc/Unsafe" ->
                MethodHooks.atStart(
                        "ensureClassInitialized(",
                        code -> code.aload(1).invokestatic(STARTS, "before", MethodTypeDesc.of(CD_void, CD_Class)));
            case "java/lang/Class" ->
                MethodHooks.atStart("forName(Ljava/lang/String;Ljava/lang/Class;)", ClassStartsPatch::forCaller)
                        .andThen(MethodHooks.atStart(
                                "forName(Ljava/lang/String;ZLjava/lang/ClassLoader;)",
                                code -> code.aload(0).iload(1).aload(2).invokestatic(STARTS, "beforeNamed", NAMED)));
            case "java/lang/invoke/InnerClassLambdaMetafactory" ->
                MethodHooks.atReturn(
                        "forwardingMethod(",
                        code -> code.aload(0)
                                .getfield(FACTORY, "implInfo", TARGET)
                                .aload(0)
                                .getfield(FACTORY, "targetClass", CD_Class)
                                .invokestatic(
                                        STARTS, "forwarding", MethodTypeDesc.of(CONSUMER, CONSUMER, TARGET, CD_Class)));
            default -> null;
        };
    }

    private static void forCaller(CodeBuilder code) {
        code.aload(0)
                .iconst_1()
                .aload(1)
                .invokestatic(LOADER, "getClassLoader", MethodTypeDesc.of(LOADER, CD_Class))
                .invokestatic(STARTS, "beforeNamed", NAMED);
    }
}
