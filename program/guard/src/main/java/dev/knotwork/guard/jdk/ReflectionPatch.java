package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.guard.runtime.GuardedLoader;
import java.lang.classfile.ClassTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a program's loader when reflection reads the declarations of one of its classes. */
final class ReflectionPatch implements JdkPatch {
    /** The beginnings of the names of the methods that read fields, annotations and supertypes. */
    private static final List<String> OF_OUTLINE = List.of(
            "getAnnotation(",
            "getAnnotations",
            "getDeclaredAnnotation(",
            "getDeclaredAnnotations",
            "getField(",
            "getFields(",
            "getDeclaredField",
            "getGenericSuperclass(",
            "getGenericInterfaces(",
            "getInterfaces()",
            "getEnumConstants(");

    private static final List<String> OF_WHOLE = List.of(
            "getMethod(",
            "getMethods(",
            "getDeclaredMethod",
            "getConstructor(",
            "getConstructors(",
            "getDeclaredConstructor",
            "getRecordComponents(",
            "getAnnotated",
            "getClasses(",
            "getDeclaredClasses(",
            "getNestMembers(",
            "getPermittedSubclasses(");

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        if (!className.equals("java/lang/Class")) {
            return null;
        }
        ClassDesc loader = ClassDesc.of(GuardedLoader.class.getName());
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, CD_Class, CD_boolean);
        return Stream.concat(OF_OUTLINE.stream(), OF_WHOLE.stream())
                .map(method -> Hooks.atStart(
                        method,
                        code -> code.aload(0)
                                .loadConstant(OF_OUTLINE.contains(method) ? 1 : 0)
                                .invokestatic(loader, "beforeReflecting", type, true)))
                .reduce(ClassTransform::andThen)
                .orElseThrow();
    }
}
